//! Schedules the promoters' draws, and gives the load generator their queues once the seeds exist.

use std::fs::File;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use mojave_client::Client;
use mojave_network::Clock;
use mojave_types::{Answer, Draw, DrawSchedule, EventId, Micros, Operation, Query};

use super::run_options::RunOptions;
use super::sale_rules::settle_issuer_operations;
use super::to_micros;
use crate::load::{CLIENT_TIMEOUT, DrawQueue, TrafficModel};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns them in the order of their closes.
fn list_schedules(model: &TrafficModel, started_at: Micros) -> Vec<(EventId, DrawSchedule)> {
    let build_schedule = |(event, closes_at_s, duration_s): (EventId, f64, f64)| {
        let [closes_at_ms, ends_at_ms] =
            [closes_at_s, closes_at_s + duration_s].map(|time_s| (started_at + to_micros(time_s)) / 1000);
        (event, DrawSchedule { closes_at_ms, starts_at_ms: closes_at_ms, ends_at_ms })
    };
    let mut schedules: Vec<_> = model.workload.list_draws(&model.population).map(build_schedule).collect();
    schedules.sort_by_key(|(_, schedule)| schedule.closes_at_ms);
    schedules
}

fn wait_for_seed(client: &Client, event: EventId, closes_at: Micros, clock: Clock) -> Result<Draw> {
    std::thread::sleep(Duration::from_micros(closes_at.saturating_sub(clock.now())));
    loop {
        let result = client.read(Query::Draw { event, account: event.issuer }).wait();
        if let Ok(Answer::Draw { draw: Some(draw), .. }) = result.map(|result| result.answer)
            && let Some(seed) = &draw.seed
        {
            ensure!(seed.verify(client.network(), event), "the seed of {event:?} is invalid");
            return Ok(*draw);
        }
        ensure!(clock.now() < closes_at + CLIENT_TIMEOUT, "{event:?} has no seed 60 s after its draw_at_s");
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Starts a thread that ends with the last seed, unless the workload has no draw. Only part 0 schedules them.
pub fn start_draws(
    run: &RunOptions,
    model: &Arc<TrafficModel>,
    clock: Clock,
    started_at: Micros,
) -> Option<JoinHandle<Result<()>>> {
    let schedules = Some(list_schedules(model, started_at)).filter(|schedules| !schedules.is_empty())?;
    let (network, model, link) = (run.network.clone(), model.clone(), run.load.links.get_link(0));
    let (part, clock_error) = ((run.load.part_index, run.load.part_count), run.load.clock_error);
    let history_path = run.load.output_directory.join("0-draws.history");
    Some(std::thread::spawn(move || {
        let client = Client::connect(network, Default::default(), link)?;
        if part.0 == 0 {
            let build_operation = |&(event, schedule): &(EventId, _)| {
                (event.issuer, Operation::ScheduleDraw { event_number: event.number, schedule })
            };
            let operations: Vec<_> = schedules.iter().map(build_operation).collect();
            settle_issuer_operations(&client, &model, &operations, clock, clock_error)
                .context("cannot schedule the draw of draw_at_s, which needs protocol 5")?
                .drain_to(&mut File::create(history_path)?)?;
        }
        for (event, schedule) in &schedules {
            let draw = wait_for_seed(&client, *event, schedule.closes_at_ms * 1000, clock)?;
            model.draw_queues[event]
                .get_or_init(|| DrawQueue::new(&model, (&draw, schedules.len()), started_at, part));
        }
        Ok(())
    }))
}

pub fn finish_draws(thread: Option<JoinHandle<Result<()>>>) -> Result<()> {
    thread.map_or(Ok(()), |thread| thread.join().expect("the thread of the draws has panicked"))
}
