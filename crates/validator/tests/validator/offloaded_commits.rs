//! A validator whose executor is in a job.

use mojave_sync::{Message, Subject};
use mojave_types::{ClientMessage, MoveId, Operation, ProtocolVersion, ServerMessage};
use mojave_validator::{PeerMessage, Tuning};

use crate::committee::{ACCOUNT, Committee};

/// Returns a committee whose quorums all need member 0, which has a commit in a job that does not run.
fn stall_execution() -> Committee {
    let tuning = Tuning { min_offloaded_commit_bytes: 0, ..Tuning::default() };
    let mut committee =
        Committee::start_with_tuning(ProtocolVersion::LATEST, [ProtocolVersion::LATEST; 4], tuning);
    committee.members[3].validator = None;
    committee.members[0].stalled_executions = Some(Vec::new());
    committee.submit_operation(Operation::Transfer { to: ACCOUNT, amount: 0 });
    committee.run_for_ms(1000);
    assert_eq!(committee.members[0].stalled_executions.as_ref().map(Vec::len), Some(1));
    committee
}

fn resume_execution(committee: &mut Committee) {
    let member = &mut committee.members[0];
    for job in member.stalled_executions.take().unwrap() {
        member.validator.as_mut().unwrap().handle_completion(job(), committee.now);
    }
    committee.run_for_ms(1000);
}

fn count_proven_entries(committee: &Committee) -> usize {
    let count_entries = |(_, reply): &(_, ServerMessage)| match reply {
        ServerMessage::Entries { entries, .. } => entries.len(),
        _ => 0,
    };
    committee.replies.iter().map(count_entries).sum()
}

#[test]
fn validator_votes_during_execution_and_answers_its_clients_afterwards() {
    let mut committee = stall_execution();
    let height = committee.get_status(1).executed_height;
    committee.submit_operation(Operation::Transfer { to: ACCOUNT, amount: 0 });
    let tick = ClientMessage::RequestTick { min_time_ms: committee.now / 1000 };
    let peer = committee.members[1].validator.as_mut().unwrap();
    peer.handle_client_message(mojave_types::ClientId(0), tick, committee.now);
    committee.run_for_ms(1000);
    assert!(committee.get_status(1).executed_height > height, "its peers have decided no further commit");
    assert_eq!(count_proven_entries(&committee), 0);
    let deadline = committee.members[0].validator.as_ref().unwrap().next_deadline();
    assert!(deadline.is_none_or(|deadline| deadline > committee.now), "its shell would spin");

    resume_execution(&mut committee);
    assert_eq!(count_proven_entries(&committee), 2);
}

#[test]
fn validator_answers_the_requests_of_a_move_during_execution() {
    let mut committee = stall_execution();
    let subject = Subject::Move(MoveId(0));
    let requests =
        [Message::Probe { sent_at: 7 }, Message::GetManifest { subject, first_index: 0, sections: None }];
    committee.in_flight.extend(requests.map(|request| (1, 0, PeerMessage::Sync(request))));
    committee.run_for_ms(1);
    let replies = committee.in_flight.drain(..).filter_map(|sent| match sent {
        (0, 1, PeerMessage::Sync(reply)) => Some(reply),
        _ => None,
    });
    let expected = [Message::ProbeReply { sent_at: 7 }, Message::Unavailable { subject, index: None }];
    assert_eq!(Vec::from_iter(replies), expected);
}

#[test]
fn flood_of_deferred_messages_makes_the_protocol_thread_finish_the_commit() {
    let mut committee = stall_execution();
    (0..500_000).for_each(|_| committee.send_message(0, ClientMessage::EnableTentativeEntries));
    committee.run_for_ms(1000);
    assert_eq!(count_proven_entries(&committee), 1);

    // The late end of that job does not end the next one.
    committee.submit_operation(Operation::Transfer { to: ACCOUNT, amount: 0 });
    committee.run_for_ms(1000);
    let member = &mut committee.members[0];
    let first_job = member.stalled_executions.as_mut().unwrap().remove(0);
    member.validator.as_mut().unwrap().handle_completion(first_job(), committee.now);
    committee.run_for_ms(1000);
    assert_eq!(count_proven_entries(&committee), 1);
    resume_execution(&mut committee);
    assert_eq!(count_proven_entries(&committee), 2);
}
