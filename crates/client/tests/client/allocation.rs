//! The seats of a purchase, ahead of its final outcome.

use mojave_client::ClientEvent;
use mojave_types::{EventId, Micros, Operation, SeatChoice, Status};

use crate::world::{BLOCK_INTERVAL, Behavior, World, build_account};

/// Returns the name and the time of each event of a purchase from the seller in `seller_bucket`.
fn list_stages(world: &mut World, seller_bucket: u16, seats: SeatChoice) -> Vec<(&'static str, Micros)> {
    let seller = build_account(2, seller_bucket);
    let event = EventId { issuer: seller, number: 1 };
    let request = world.sign(build_account(1, 0), Operation::Purchase { seller, event, seats, max_total: 5 });
    world.core.submit_with_allocation(request, world.now).unwrap();
    world.run_until_idle();
    let name_stage = |(time, event)| match event {
        ClientEvent::Saved { .. } => ("saved", time),
        ClientEvent::Allocated { outcome, .. } => {
            assert_eq!((outcome.status(), &outcome.entry().seats[..]), (Status::Saved, &[7, 8][..]));
            ("allocated", time)
        }
        ClientEvent::Finished { result: Ok(_), .. } => ("finished", time),
        event => panic!("unexpected {event:?}"),
    };
    world.events.drain(..).map(name_stage).collect()
}

fn list_names(stages: &[(&'static str, Micros)]) -> Vec<&'static str> {
    stages.iter().map(|(name, _)| *name).collect()
}

#[test]
fn seats_are_reported_once_and_a_hop_early_despite_a_silent_validator() {
    let mut world = World::new();
    world.set_behavior(1, Behavior::Silent);
    for _ in 0..20 {
        let stages = list_stages(&mut world, 1, SeatChoice::Named(vec![7, 8]));
        assert_eq!(list_names(&stages), ["saved", "allocated", "finished"]);
        assert!(stages[1].1 + BLOCK_INTERVAL <= stages[2].1, "{stages:?}");
    }
}

#[test]
fn order_without_seats_and_local_sale_have_no_allocation() {
    let mut world = World::new();
    assert_eq!(list_names(&list_stages(&mut world, 1, SeatChoice::Any(1))), ["saved", "finished"]);
    assert_eq!(list_names(&list_stages(&mut world, 2, SeatChoice::Named(vec![7, 8]))), ["finished"]);
}
