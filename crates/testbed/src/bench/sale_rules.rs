//! Sets the promoters' sale rules before the load, since genesis has none.

use anyhow::{Context, Result, ensure};
use mojave_checker::History;
use mojave_client::Client;
use mojave_network::Clock;
use mojave_types::{Micros, Operation, SaleRules, Status};

use crate::load::TrafficModel;

const MAX_REQUESTS_IN_FLIGHT: usize = 4096;

/// Returns the requests as a history, in which each starts `clock_error` earlier than it did.
pub fn set_sale_rules(
    client: &Client,
    model: &TrafficModel,
    clock: Clock,
    clock_error: Micros,
) -> Result<History> {
    let (workload, population, mut history) = (&model.workload, &model.population, History::default());
    let mut sales = Vec::new();
    for (index, promoter) in workload.promoters.iter().enumerate() {
        let (hold_ms, max_tickets_per_account) = (promoter.hold_ms, promoter.max_tickets_per_account);
        let rules = SaleRules { hold_ms, max_tickets_per_account, ..SaleRules::default() };
        let events =
            workload.get_account_range(index).filter_map(|index| population.get_promoter_event(index));
        sales.extend(events.filter(|_| rules != SaleRules::default()).map(|(event, _)| (event, rules)));
    }
    for group in sales.chunks(MAX_REQUESTS_IN_FLIGHT) {
        let mut calls = Vec::new();
        for &(event, rules) in group {
            let operation = Operation::SetSaleRules { event_number: event.number, rules };
            let request = client.sign(event.issuer, &population.derive_secret_key(event.issuer), operation);
            let tag = history.record_request(clock.now().saturating_sub(clock_error), &request);
            calls.push((tag, client.submit(request)));
        }
        for (tag, call) in calls {
            let outcome = call
                .wait()
                .context("cannot set hold_ms and max_tickets_per_account, which need protocol 3")?;
            ensure!(outcome.status() == Status::Settled, "the sale rules are {:?}", outcome.status());
            history.record_outcome(
                clock.now(),
                tag,
                outcome.header(),
                outcome.entry_index(),
                outcome.entry(),
            );
        }
    }
    Ok(history)
}
