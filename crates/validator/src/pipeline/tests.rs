//! Certification against peers that send invalid signatures and long certificates.

use mojave_crypto::{MerkleTree, Work};
use mojave_execution::{EntryList, ExecutedBlock};
use mojave_storage::memory::MemoryDisk;
use mojave_types::storage::LogPosition;
use mojave_types::testing::{certify_header, derive_validator_key};
use mojave_types::{
    BlockHeader, Certificate, Height, MAX_CERTIFICATE_DESCENDANTS, ValidatorIndex, ValidatorSet,
};

use super::*;
use crate::chain::{CertifiedTip, RecentBlock};
use crate::disk_reads::{FileResult, ReadResult};
use crate::effect::Effect;
use crate::message::{BlockSignature, PeerMessage};
use crate::test_support::{START, create_config, create_rng, get_validator_id, take_peer_messages};

struct Test {
    config: Arc<Config>,
    certification: Certification,
    outbox: Outbox,
    /// Indexed by height.
    headers: Vec<BlockHeader>,
}

impl Test {
    /// Starts with `executed_count` uncertified blocks of a chain of 400.
    fn new(executed_count: usize) -> Self {
        let config = create_config();
        let mut headers = vec![BlockHeader::default()];
        for height in 1..=400 {
            let parent = headers[height - 1].compute_hash();
            headers.push(BlockHeader { height: Height(height as u64), parent, ..BlockHeader::default() });
        }
        let certification = Certification::new(config.clone(), Height(0), create_rng());
        let mut test = Self { outbox: Outbox::new(&config), config, headers, certification };
        test.execute_blocks(1..=executed_count);
        test
    }

    fn execute_blocks(&mut self, heights: std::ops::RangeInclusive<usize>) {
        for header in &self.headers[heights] {
            let block = ExecutedBlock {
                header: header.clone(),
                entries: EntryList::default(),
                entry_tree: MerkleTree::new(Vec::new()),
                events: Vec::new(),
                channel_states: Vec::new(),
                channel_tree: MerkleTree::new(Vec::new()),
                sent: Vec::new(),
                refusals: Vec::new(),
            };
            self.certification.push_block(
                PendingBlock {
                    block,
                    snapshot: None,
                    durable_after: LogPosition(0),
                    tentative_signature: None,
                    tentative_prepare_signature: None,
                    is_pushed: false,
                },
                START,
            );
        }
    }

    fn create_certificate(&self, height: usize, signed_height: usize) -> Certificate {
        Certificate {
            header: self.headers[height].clone(),
            descendants: self.headers[height + 1..=signed_height].to_vec(),
            ..certify_header(&self.config.network, self.headers[signed_height].clone())
        }
    }

    /// Sends a signature on block 1 from `sender`, made with the key of `signer`.
    fn send_signature(&mut self, sender: u8, signer: u8) {
        let header_hash = self.headers[1].compute_hash();
        let signature = derive_validator_key(get_validator_id(0, signer))
            .sign(self.config.network.get_block_domain(self.config.id.shard), &header_hash);
        self.certification.handle_signature(
            ValidatorIndex(sender),
            BlockSignature { height: Height(1), header_hash, signature },
        );
    }

    fn send_certificate(&mut self, certificate: Certificate) {
        self.certification.handle_certificate(ValidatorIndex(0), certificate, &mut self.outbox, START);
    }

    fn take_certificates(&mut self) -> Vec<Certificate> {
        let certified =
            self.certification.poll(&mut MemoryDisk::new(Vec::new()).open().log, &mut self.outbox, START);
        let certificates: Vec<_> = certified.into_iter().map(|(certificate, _)| certificate).collect();
        for certificate in &certificates {
            assert_eq!(certificate.verify(&self.config.network, &mut create_rng()), Ok(()));
            assert!(certificate.descendants.len() <= MAX_CERTIFICATE_DESCENDANTS);
        }
        certificates
    }
}

#[test]
fn repeated_invalid_signature_is_verified_once() {
    let mut test = Test::new(1);
    test.send_signature(2, 2);
    let count_verifications = || Work::SingleVerification.get_count() + Work::BatchedVerification.get_count();
    let initial_count = count_verifications();
    for _ in 0..100 {
        test.send_signature(0, 3);
        assert_eq!(test.take_certificates(), []);
    }
    assert!(count_verifications() - initial_count <= 4);
    test.send_signature(3, 3);
    assert_eq!(test.take_certificates().len(), 1);
    assert_eq!(test.certification.misbehaving, ValidatorSet::from_iter([ValidatorIndex(0)]));
}

#[test]
fn certificate_is_ignored_if_an_ancestor_would_get_too_many_descendants() {
    let mut test = Test::new(10);
    test.send_certificate(test.create_certificate(10, MAX_CERTIFICATE_DESCENDANTS + 2));
    assert_eq!(test.take_certificates(), []);
    test.send_certificate(test.create_certificate(10, MAX_CERTIFICATE_DESCENDANTS + 1));
    assert_eq!(test.take_certificates().len(), 10);
}

#[test]
fn peer_with_the_longest_certificates_still_sends_an_acceptable_one() {
    let mut test = Test::new(64);
    let mut chain = Chain::new(Box::new(MemoryDisk::new(Vec::new()).open().archive), false);
    for height in 1..=200 {
        let certificate =
            test.create_certificate(height, if height <= 20 { 20 } else { 21 + MAX_CERTIFICATE_DESCENDANTS });
        let tip = CertifiedTip::new(certificate.clone(), Vec::new());
        chain.append(
            tip,
            RecentBlock {
                certificate,
                entries: EntryList::default(),
                entry_tree: MerkleTree::new(Vec::new()),
            },
            &[],
        );
    }
    for (certified, expected_count) in [(0, 20), (20, 44)] {
        test.outbox.take_effects();
        test.certification.handle_request(
            get_validator_id(0, 0),
            (Height(certified), Height(64)),
            &chain,
            &mut test.outbox,
            START,
        );
        let job = test.outbox.disk_reads.start_job(START).expect("the request needs the disk");
        let ReadResult::File(FileResult::PeerReply(PeerMessage::Certificate(certificate), _), _) =
            job().remove(0).result
        else {
            panic!("the request above height {certified} got no certificate")
        };
        test.send_certificate(*certificate);
        assert_eq!(test.take_certificates().len(), expected_count);
    }
}

#[test]
fn certificate_of_another_header_halts_the_validator() {
    let mut test = Test::new(1);
    let header = BlockHeader { ledger_time_ms: 1, ..test.headers[1].clone() };
    test.send_certificate(certify_header(&test.config.network, header));
    assert!(matches!(test.outbox.take_effects()[..], [Effect::Halt { .. }]));
    assert_eq!(test.take_certificates(), []);
}

#[test]
fn certificates_that_were_fetched_during_a_download_certify_the_replay() {
    let mut test = Test::new(0);
    test.certification.prefetcher.start(Height(100));
    for expected_height in [132, 164, 196] {
        test.take_certificates();
        let requests = take_peer_messages(&mut test.outbox);
        assert!(
            matches!(requests[..], [PeerMessage::GetCertificate { executed, .. }] if executed == Height(expected_height as u64))
        );
        test.send_certificate(test.create_certificate(expected_height, expected_height));
    }
    test.certification.restart(Height(100));
    for (heights, expected_count) in [(101..=164, 64), (165..=228, 32)] {
        test.execute_blocks(heights);
        assert_eq!(test.take_certificates().len(), expected_count);
    }
    assert_eq!(test.certification.prefetcher.next_deadline(), None);
}

#[test]
fn stored_certificate_after_a_gap_gives_no_ancestor_too_many_descendants() {
    let mut test = Test::new(10);
    for (signed_height, expected_count) in [(10 + MAX_CERTIFICATE_DESCENDANTS, 0), (10, 10)] {
        let certificate = test.create_certificate(10, signed_height);
        test.certification.apply_certificate(certificate, &mut test.outbox, START);
        assert_eq!(test.take_certificates().len(), expected_count);
    }
}

#[test]
fn backlog_has_a_bounded_number_of_open_certificate_requests() {
    let mut test = Test::new(64);
    test.certification.observe_backlog(1_000_000);
    let (mut log, mut heights) = (MemoryDisk::new(Vec::new()).open().log, std::collections::BTreeSet::new());
    for now in (START..START + 10_000_000).step_by(10_000) {
        test.certification.poll(&mut log, &mut test.outbox, now);
        test.certification.observe_backlog(1_000_000);
        heights.extend(take_peer_messages(&mut test.outbox).into_iter().filter_map(
            |message| match message {
                PeerMessage::GetCertificate { executed, .. } => {
                    Some(executed.0).filter(|height| *height > 64)
                }
                _ => None,
            },
        ));
    }
    assert!(heights.into_iter().eq((3..3 + 128).map(|index| index * 32)));
    // The replies arrive in any order.
    for height in [128, 96] {
        test.send_certificate(test.create_certificate(height, height));
    }
    test.send_certificate(test.create_certificate(64, 64));
    test.execute_blocks(65..=128);
    assert_eq!(test.take_certificates().len(), 128);
}
