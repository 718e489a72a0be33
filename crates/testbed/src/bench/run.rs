//! The steps of one run against a network that is up: connect, generate the load, drain, read the final state.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use mojave_client::{Client, ClientConfig};
use mojave_network::{Clock, LinkEmulation};
use mojave_types::{Micros, Network};

use super::chain::Chain;
use super::end_markers::EndMarkers;
use super::follower::Follower;
use super::operator::Operator;
use super::recording::Recording;
use super::remote_drain::wait_until_quiet;
use super::run_options::RunOptions;
use super::supervisor::{LiveSecond, Supervisor};
use super::{draws, faults, final_state, sale_rules, seats, to_micros};
use crate::LocalNetwork;
use crate::load::{Load, LoadResult, TrafficModel};

/// The time from the last connection to the first arrival, in which every thread learns the start.
const START_DELAY: Micros = 200_000;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Without `local`, the validators run elsewhere: no fault is injected and no process is measured.
pub fn record_run(
    run: &RunOptions,
    mut local: Option<&mut LocalNetwork>,
    on_second: &mut dyn FnMut(&LiveSecond),
) -> Result<Recording> {
    let RunOptions { workload, network, console, .. } = run;
    ensure!(local.is_some() || workload.reconfigurations.is_empty(), "reconfigurations need a local network");
    console.progress.show_stage("Connecting the clients");
    let directory: &PathBuf = &run.load.output_directory;
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let model = TrafficModel::new(workload);
    let (model, clock) = (Arc::new(model), Clock::new());
    if let Some(local) = &mut local {
        faults::back_up_disks(&workload.faults, local)?;
    }
    let mut load = Load::connect(network, &model, clock, &run.load)?;
    let part_index = run.load.part_index;
    if part_index >= run.observer_count {
        let started_at = start_load(run, &mut load, clock)?;
        let draws = draws::start_draws(run, &model, clock, started_at);
        wait_until(run, &mut load, |load| load.poll_finished())?;
        draws::finish_draws(draws)?;
        let client = &connect_client(network, run.load.links.get_link(0))?;
        let ends_at = started_at + to_micros(workload.get_duration_s());
        EndMarkers { run, model: &model, client, clock, ends_at }.submit_marker()?;
        return Ok(Recording::new(started_at, load.take_result(), Chain::new(network.shard_count())));
    }
    // A local network has an archive, from which the check reads the blocks.
    let copy_path = local.is_none().then(|| directory.join(format!("{part_index}.blocks")));
    let shards = (0..workload.count_shards_at(f64::MAX) as u16)
        .map(mojave_types::ShardId)
        .skip(part_index)
        .step_by(run.observer_count)
        .collect();
    let mut follower =
        Follower::start(network, shards, clock, copy_path.as_deref(), &run.load.cpus, local.is_none())?;
    let client = connect_client(network, run.load.links.get_link(0))?;
    if part_index == 0 {
        let mut history = sale_rules::set_sale_rules(&client, &model, clock, run.load.clock_error)?;
        history.drain_to(&mut File::create(directory.join("0-rules.history"))?)?;
    }
    let started_at = start_load(run, &mut load, clock)?;
    let draws = draws::start_draws(run, &model, clock, started_at);
    let ends_at = started_at + to_micros(workload.get_duration_s());
    let end_markers = EndMarkers { run, model: &model, client: &client, clock, ends_at };
    // The figures of a run whose end could not be observed still help to find the cause.
    let record_final_state = |follower: &mut Follower, load: &LoadResult| {
        let final_state =
            final_state::read_final_state(&client, &model, &load.ticket_holders, follower, clock, *console);
        let result = final_state.and_then(|(mut history, heights)| {
            history.drain_to(&mut File::create(directory.join(format!("{part_index}-final.history")))?)?;
            follower.wait_for_heights(&heights, *console)
        });
        console.interrupt.require_unset().map(|()| result.err().map(|error| format!("{error:#}")))
    };
    if part_index > 0 {
        wait_until(run, &mut load, |load| Ok(load.poll_finished()? && clock.now() >= ends_at))?;
        draws::finish_draws(draws)?;
        end_markers.submit_marker()?;
        end_markers.wait_for_markers(|| follower.require_running())?;
        wait_until_quiet(&client, &mut follower, *console)?;
        let load = load.take_result();
        let error = record_final_state(&mut follower, &load)?;
        follower.stop()?;
        return Ok(Recording { error, ..Recording::new(started_at, load, follower.lock_chain().clone()) });
    }
    let operator = Operator::new(client.clone(), run.operator_key.clone());
    let mut supervisor = Supervisor::new(run, local, &model, follower, operator, clock, started_at)?;
    supervisor.run_load(&mut load, on_second)?;
    draws::finish_draws(draws)?;
    end_markers.submit_marker()?;
    end_markers.wait_for_markers(|| supervisor.tick(true))?;
    match run.observer_count {
        1 => supervisor.drain()?,
        _ => {
            supervisor.wait_for_sites()?;
            wait_until_quiet(&client, &mut supervisor.follower, *console)?;
        }
    }
    let load = load.take_result();
    let error = record_final_state(&mut supervisor.follower, &load)?;
    let mut recording = Recording { error, ..supervisor.into_recording(load)? };
    if recording.error.is_none() {
        match console.run_interruptibly(move || seats::read_unsold_seats(&client, &model), || ())? {
            Ok(seats) => recording.seats = seats,
            Err(error) => recording.error = Some(format!("{error:#}")),
        }
    }
    Ok(recording)
}

fn wait_until(run: &RunOptions, load: &mut Load, is_done: impl Fn(&mut Load) -> Result<bool>) -> Result<()> {
    while !is_done(load)? {
        run.console.interrupt.require_unset()?;
        load.take_live_counts();
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn start_load(run: &RunOptions, load: &mut Load, clock: Clock) -> Result<Micros> {
    wait_until(run, load, |load| Ok(load.poll_finished()? || load.is_connected()))?;
    let now = clock.now();
    let started_at = run.start_at.unwrap_or(now + START_DELAY);
    ensure!(
        started_at > now,
        "the clients were ready {:.1} s after the start time; choose a later one",
        (now - started_at) as f64 / 1e6
    );
    load.start_at(started_at);
    let (name, duration_s) = (&run.workload.name, run.workload.get_duration_s());
    run.console.progress.show_stage(&format!("Running {name} for {duration_s} s"));
    Ok(started_at)
}

fn connect_client(network: &Arc<Network>, emulation: Option<LinkEmulation>) -> Result<Client> {
    Ok(Client::connect(network.clone(), ClientConfig::default(), emulation)?)
}
