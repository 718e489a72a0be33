//! Sets the promoters' sale rules before the load, since genesis has none.

use anyhow::{Context, Result, ensure};
use mojave_checker::History;
use mojave_client::Client;
use mojave_network::Clock;
use mojave_types::{AccountId, EventId, Micros, Operation, SaleRules, Status};

use crate::load::TrafficModel;

const MAX_REQUESTS_IN_FLIGHT: usize = 4096;

/// Returns the requests as a history, in which each starts `clock_error` earlier than it did.
pub fn set_sale_rules(
    client: &Client,
    model: &TrafficModel,
    clock: Clock,
    clock_error: Micros,
) -> Result<History> {
    let (workload, population) = (&model.workload, &model.population);
    let mut sales = Vec::new();
    for (index, promoter) in workload.promoters.iter().enumerate() {
        let (hold_ms, max_tickets_per_account) = (promoter.hold_ms, promoter.max_tickets_per_account);
        let rules = SaleRules { hold_ms, max_tickets_per_account, ..SaleRules::default() };
        let events =
            workload.get_account_range(index).filter_map(|index| population.get_promoter_event(index));
        let build_operation = |(event, _): (EventId, _)| {
            (event.issuer, Operation::SetSaleRules { event_number: event.number, rules })
        };
        sales.extend(events.filter(|_| rules != SaleRules::default()).map(build_operation));
    }
    settle_issuer_operations(client, model, &sales, clock, clock_error)
        .context("cannot set hold_ms and max_tickets_per_account, which need protocol 3")
}

/// Sends each operation from its issuer, and returns the history as [`set_sale_rules`] does.
pub fn settle_issuer_operations(
    client: &Client,
    model: &TrafficModel,
    operations: &[(AccountId, Operation)],
    clock: Clock,
    clock_error: Micros,
) -> Result<History> {
    let mut history = History::default();
    for group in operations.chunks(MAX_REQUESTS_IN_FLIGHT) {
        let mut calls = Vec::new();
        for (issuer, operation) in group {
            let request =
                client.sign(*issuer, &model.population.derive_secret_key(*issuer), operation.clone());
            let tag = history.record_request(clock.now().saturating_sub(clock_error), &request);
            calls.push((tag, client.submit(request)));
        }
        for (tag, call) in calls {
            let outcome = call.wait()?;
            ensure!(outcome.status() == Status::Settled, "the request is {:?}", outcome.status());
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
