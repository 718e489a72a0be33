//! Old blocks and certificates are read by jobs, never by the protocol thread.

use mojave_storage::memory::ReadCounts;
use mojave_types::{ClientId, ClientMessage, Height, Operation, ProtocolVersion, ServerMessage};
use mojave_validator::{Effect, PeerMessage};

use crate::committee::{ACCOUNT, Committee, get_validator_id};

#[test]
fn requests_for_old_heights_read_no_file_on_the_protocol_thread() {
    let mut committee = Committee::start(ProtocolVersion::LATEST, [ProtocolVersion::LATEST; 4]);
    while committee.get_status(0).certified_height < Height(100) {
        committee.submit_operation(Operation::Transfer { to: ACCOUNT, amount: 0 });
        committee.run_for_ms(10);
    }
    committee.run_for_ms(1000);
    let (now, validator) = (committee.now, committee.members[0].validator.as_mut().unwrap());

    let initial_counts = ReadCounts::get_total();
    for peer in [1, 1, 1, 2] {
        let request = PeerMessage::GetCertificate { certified: Height(0), executed: Height(20) };
        validator.handle_peer_message(get_validator_id(peer), request, now);
    }
    let request = ClientMessage::GetBlocks { id: 0, first_height: Height(1) };
    validator.handle_client_message(ClientId(1), request, now);
    validator.poll(now);
    assert_eq!((ReadCounts::get_total() - initial_counts).file_call_count, 0);

    for effect in validator.take_effects() {
        if let Effect::Run { job, .. } = effect {
            validator.handle_completion(job(), now);
        }
    }
    validator.poll(now);
    let (mut certificates, mut block_count) = (Vec::new(), 0);
    for effect in validator.take_effects() {
        match effect {
            Effect::SendPeer { to, message: PeerMessage::Certificate(certificate), .. } => {
                certificates.extend(to.iter().map(|peer| (peer.0, certificate.header.height)))
            }
            Effect::SendClient { message: ServerMessage::Blocks { blocks, .. }, .. } => {
                block_count += blocks.len()
            }
            _ => {}
        }
    }
    assert_eq!(certificates, [(1, Height(20)), (2, Height(20))]);
    assert_eq!(block_count as u64, validator.get_status(now).certified_height.0);
}
