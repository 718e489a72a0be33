//! What a validator writes, deletes and serves, depending on what it can read back from the archive.

use std::sync::{Arc, Mutex};

use mojave_crypto::Digest;
use mojave_types::archive::{
    Announcement, ArchiveError, ArchiveReader, ArchiveReply, ArchiveRequest, ConfirmedBlocks, SegmentId,
};
use mojave_types::storage::BlockArchive;
use mojave_types::testing::derive_key;
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::*;
use mojave_validator::{PeerMessage, Tuning};

use crate::committee::Committee;

const DELETION_DELAY_MS: u64 = 70_000;

/// One segment from height 1.
struct Contents {
    blocks: Vec<Vec<u8>>,
    archiver: AuthenticatedClient,
    is_down: bool,
    /// The store has lost these heights, which divides the segment.
    lost_heights: std::ops::Range<u64>,
    listing_count: usize,
}

struct MockArchive(Mutex<Contents>);

impl MockArchive {
    fn read_from(&self, first_height: Height) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        let Contents { blocks, archiver, is_down, lost_heights, .. } = &*self.0.lock().unwrap();
        if *is_down {
            return Err(ArchiveError::Unreachable("down".into()));
        }
        let end =
            if first_height.0 < lost_heights.end { lost_heights.start as usize - 1 } else { blocks.len() };
        let blocks = blocks.get(first_height.0 as usize - 1..end).filter(|blocks| !blocks.is_empty());
        Ok(blocks.map(|blocks| ConfirmedBlocks { blocks: blocks.to_vec(), archiver: *archiver }))
    }
}

impl ArchiveReader for MockArchive {
    fn read_segment(&self, _: ShardId, id: &SegmentId) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        let lost_end = Height(self.0.lock().unwrap().lost_heights.end);
        self.read_from(id.first_height.max(lost_end))
    }

    fn find_blocks(
        &self,
        _: ShardId,
        first_height: Height,
        is_accepted: &dyn Fn(&AuthenticatedClient) -> bool,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        self.0.lock().unwrap().listing_count += 1;
        Ok(self.read_from(first_height)?.filter(|segment| is_accepted(&segment.archiver)))
    }

    fn find_next_segment(&self, _: ShardId, height: Height) -> Result<Option<Height>, ArchiveError> {
        Ok(Some(Height(self.0.lock().unwrap().lost_heights.end)).filter(|start| *start > height))
    }

    fn read_nodes(&self, _: &Digest, _: VolumeKey) -> Result<Vec<ProvenPages>, ArchiveError> {
        Ok(Vec::new())
    }
}

struct Fixture {
    committee: Committee,
    archive: Arc<MockArchive>,
    /// Every block so far.
    blocks: Vec<Vec<u8>>,
}

impl Fixture {
    fn start(expires_at_ms: u64, deletion_delay_ms: u64) -> Self {
        // The retention must not apply while there is an archive.
        let tuning = Tuning { deletion_delay_ms, archive_retention_ms: 1000, ..Tuning::default() };
        let mut committee =
            Committee::start_with_tuning(ProtocolVersion::LATEST, [ProtocolVersion::LATEST; 4], tuning);
        committee.tuning = Tuning::default();
        let (network_id, client_key) = (committee.network.id, derive_key("archiver").public_key());
        let signed =
            Credential { network_id, name: "test".into(), client_key, expires_at_ms, is_archiver: true }
                .sign(&derive_key("operator"));
        let archiver =
            AuthenticatedClient::authenticate(&committee.network, Some(client_key), Some(&signed)).unwrap();
        let archive = Arc::new(MockArchive(Mutex::new(Contents {
            blocks: Vec::new(),
            archiver,
            is_down: false,
            lost_heights: 0..0,
            listing_count: 0,
        })));
        for member in &mut committee.members {
            member.validator.as_mut().unwrap().attach_archive(archive.clone());
        }
        Self { committee, archive, blocks: Vec::new() }
    }

    /// Returns `None` if validator 0 does not reply, and no blocks if it calls them unavailable.
    fn fetch_blocks(&mut self, first_height: usize) -> Option<Vec<Vec<u8>>> {
        self.committee.replies.clear();
        self.committee
            .send_message(1, ClientMessage::GetBlocks { id: 0, first_height: Height(first_height as u64) });
        self.committee.run_for_ms(20);
        match self.committee.replies.pop()?.1 {
            ServerMessage::Blocks { blocks, .. } => Some(blocks),
            ServerMessage::BlocksUnavailable { .. } => Some(Vec::new()),
            reply => panic!("expected blocks, got {reply:?}"),
        }
    }

    /// Makes a few blocks, and lets `archive_blocks` store all so far. It takes 4 s.
    fn extend_chain(&mut self, archive_blocks: impl Fn(&mut Contents, &[Vec<u8>])) {
        let number = self.blocks.len() as u128;
        self.committee.open_accounts(number..number + 1);
        let new_blocks = self.fetch_blocks(self.blocks.len() + 1).unwrap();
        self.blocks.extend(new_blocks);
        archive_blocks(&mut self.archive.0.lock().unwrap(), &self.blocks);
        let last_height = Height(self.archive.0.lock().unwrap().blocks.len() as u64);
        let id = SegmentId { first_height: Height(1), last_height, size_bytes: 0, digest: Digest::default() };
        self.announce(Announcement::Segment(id));
        self.committee.run_for_ms(3000);
    }

    fn announce(&mut self, announcement: Announcement) {
        for member in &mut self.committee.members {
            member.validator.as_mut().unwrap().handle_announcement(announcement);
        }
    }

    fn restart_member(&mut self, index: usize) {
        self.committee.restart_member(index, ProtocolVersion::LATEST);
        self.committee.members[index].validator.as_mut().unwrap().attach_archive(self.archive.clone());
    }

    fn replace_disk(&mut self, index: usize) {
        self.committee.members[index].validator = None;
        self.committee.members[index].disk.wipe();
        self.restart_member(index);
    }

    fn lacks_unarchived_blocks(&self, index: usize) -> bool {
        self.committee.members[index].validator.as_ref().unwrap().lacks_unarchived_blocks()
    }

    fn get_archived_height(&self) -> usize {
        self.committee.get_status(0).archived_height.0 as usize
    }

    /// Crashes every validator, restarts it without the archive, and returns how many blocks validator 0 then has.
    fn count_local_blocks(&mut self) -> usize {
        (0..4).for_each(|index| self.committee.restart_member(index, ProtocolVersion::LATEST));
        self.committee.run_for_ms(3000);
        (1..=self.blocks.len()).filter(|height| !self.fetch_blocks(*height).unwrap().is_empty()).count()
    }
}

fn store_all(contents: &mut Contents, blocks: &[Vec<u8>]) {
    contents.blocks = blocks.to_vec();
}

#[test]
fn confirmed_blocks_are_deleted_and_an_outage_of_the_archive_is_no_gap() {
    let mut fixture = Fixture::start(u64::MAX, 0);
    (0..6).for_each(|_| fixture.extend_chain(store_all));
    let height = fixture.blocks.len();
    assert_eq!(fixture.committee.get_status(0).archived_height.0, height as u64);
    (0..25).for_each(|_| fixture.extend_chain(|_, _| {}));
    fixture.restart_member(0);
    fixture.committee.run_for_ms(3000);
    assert!(!fixture.lacks_unarchived_blocks(0));
    assert_eq!(fixture.fetch_blocks(height).unwrap(), fixture.blocks[height - 1..height]);
    fixture.archive.0.lock().unwrap().is_down = true;
    assert_eq!(fixture.fetch_blocks(height), None);
    assert_eq!(fixture.count_local_blocks(), fixture.blocks.len() - height);
}

#[test]
fn blocks_with_a_late_confirmation_are_deleted_and_unconfirmed_ones_stay() {
    let mut fixture = Fixture::start(u64::MAX, DELETION_DELAY_MS);
    (0..5).for_each(|_| fixture.extend_chain(|_, _| {}));
    fixture.extend_chain(store_all);
    let archived_count = fixture.blocks.len();
    (0..35).for_each(|_| fixture.extend_chain(|_, _| {}));
    assert_eq!(fixture.count_local_blocks(), fixture.blocks.len() - archived_count);
    assert_eq!(fixture.fetch_blocks(archived_count), Some(Vec::new()));
}

#[test]
fn nothing_is_deleted_for_an_expired_archiver_another_chain_or_an_unreadable_archive() {
    let store_other_chain = |contents: &mut Contents, blocks: &[Vec<u8>]| {
        store_all(contents, blocks);
        contents.blocks.iter_mut().for_each(|block| block[20] ^= 1);
    };
    let store_unreadably = |contents: &mut Contents, blocks: &[Vec<u8>]| {
        store_all(contents, blocks);
        contents.is_down = true;
    };
    for (expires_at_ms, archive_blocks) in
        [1, u64::MAX, u64::MAX].into_iter().zip([store_all, store_other_chain, store_unreadably])
    {
        let mut fixture = Fixture::start(expires_at_ms, 0);
        (0..25).for_each(|_| fixture.extend_chain(archive_blocks));
        assert_eq!(fixture.committee.get_status(0).archived_height, Height(0));
        assert_eq!(fixture.count_local_blocks(), fixture.blocks.len());
    }
}

#[test]
fn blocks_that_the_archive_loses_during_the_deletion_delay_stay_and_are_reported() {
    let lose_blocks = |contents: &mut Contents| contents.blocks.clear();
    for (break_archive, is_reported) in
        [(lose_blocks as fn(&mut Contents), true), (|contents| contents.is_down = true, false)]
    {
        let mut fixture = Fixture::start(u64::MAX, DELETION_DELAY_MS);
        (0..15).for_each(|_| fixture.extend_chain(store_all));
        assert_eq!(fixture.get_archived_height(), fixture.blocks.len());
        break_archive(&mut fixture.archive.0.lock().unwrap());
        (0..35).for_each(|_| fixture.extend_chain(|_, _| {}));
        assert_eq!(fixture.get_archived_height() == 0, is_reported);
        assert_eq!(fixture.count_local_blocks(), fixture.blocks.len());
    }
}

#[test]
fn confirmed_block_is_on_the_disk_of_every_validator_that_stores_entries() {
    let mut fixture = Fixture::start(u64::MAX, DELETION_DELAY_MS);
    fixture.committee.tuning.archives_entries = false;
    (1..3).for_each(|index| fixture.restart_member(index));
    fixture.committee.run_for_ms(3000);
    (0..6).for_each(|_| fixture.extend_chain(store_all));
    let has_block = |member: &crate::committee::Member| {
        member
            .disk
            .open()
            .archive
            .read(Height(1))
            .is_some_and(|bytes| decode::<CertifiedBlock>(&bytes).is_ok())
    };
    assert_eq!(Vec::from_iter(fixture.committee.members.iter().map(has_block)), [true, false, false, true]);
}

#[test]
fn restarted_survivor_serves_its_newest_blocks_without_a_quorum() {
    let mut fixture = Fixture::start(u64::MAX, DELETION_DELAY_MS);
    fixture.extend_chain(|_, _| {});
    // Its log loses the end, and its archive has had the time to sync.
    let earlier_disk = fixture.committee.members[0].disk.clone();
    fixture.extend_chain(|_, _| {});
    fixture.committee.members.iter_mut().for_each(|member| member.validator = None);
    let stored = std::mem::replace(&mut fixture.committee.members[0].disk, earlier_disk).open().archive;
    let mut archive = fixture.committee.members[0].disk.open().archive;
    for height in (1..=fixture.blocks.len() as u64).map(Height) {
        archive.append(height, 0, &[&stored.read(height).expect("a certified block is written at once")]);
    }
    archive.prepare_sync(0)();
    fixture.restart_member(0);
    fixture.committee.run_for_ms(3000);
    for height in 1..=fixture.blocks.len() {
        let blocks = fixture.fetch_blocks(height).unwrap_or_default();
        assert!(blocks.first() == Some(&fixture.blocks[height - 1]), "block {height} is not served");
    }
}

#[test]
fn block_is_written_once_it_has_a_certificate_even_before_its_decision() {
    let Fixture { mut committee, .. } = Fixture::start(u64::MAX, DELETION_DELAY_MS);
    committee.submit_operation(Operation::Transfer { to: AccountId([2; 16]), amount: 1 });
    let is_signature = |message: &PeerMessage| matches!(message, PeerMessage::TentativeSignature(_));
    let mut has_signed = false;
    for _ in 0..100 {
        committee.run_for_ms(1);
        has_signed |=
            committee.in_flight.iter().any(|(from, _, message)| *from == 0 && is_signature(message));
        committee.in_flight.retain(|(_, to, message)| !has_signed || *to != 0 || is_signature(message));
    }
    assert_eq!([0, 1].map(|index| committee.get_status(index).certified_height.0), [0, 1]);
    let bytes = committee.members[0].disk.open().archive.read(Height(1)).expect("the block is written");
    let block: CertifiedBlock = decode(&bytes).unwrap();
    block.verify(&committee.network, &mut rand::rng()).unwrap();
}

#[test]
fn validator_is_not_intact_while_it_lacks_blocks_that_the_archive_lacks() {
    let mut fixture = Fixture::start(u64::MAX, DELETION_DELAY_MS);
    fixture.extend_chain(store_all);
    let archived_height = Height(fixture.blocks.len() as u64);
    (0..40).for_each(|_| fixture.extend_chain(|_, _| {}));
    fixture.committee.members[3].validator = None;
    fixture.committee.members[3].disk.wipe();
    // A second restart must find the gap again, and one without a gap must find none.
    for index in [3, 3, 2] {
        fixture.restart_member(index);
        (0..5).for_each(|_| fixture.extend_chain(|_, _| {}));
        let statuses = [2, 3].map(|index| fixture.committee.get_status(index));
        assert!(statuses.iter().all(|status| status.is_ready && status.archived_height <= archived_height));
        assert_eq!([2, 3].map(|index| fixture.lacks_unarchived_blocks(index)), [false, true]);
    }
    fixture.extend_chain(store_all);
    let status = fixture.committee.get_status(3);
    assert_eq!(
        (fixture.lacks_unarchived_blocks(3), status.archived_height),
        (false, status.certified_height)
    );
}

#[test]
fn validator_that_keeps_only_certificates_serves_new_blocks_without_the_archive() {
    let mut fixture = Fixture::start(u64::MAX, DELETION_DELAY_MS);
    fixture.committee.tuning.archives_entries = false;
    (0..4).for_each(|index| fixture.restart_member(index));
    fixture.committee.run_for_ms(3000);
    fixture.archive.0.lock().unwrap().listing_count = 0;
    (0..5).for_each(|_| fixture.extend_chain(|_, _| {}));
    assert_eq!(fixture.archive.0.lock().unwrap().listing_count, 0);
    assert_eq!(fixture.blocks.len() as u64, fixture.committee.get_status(0).certified_height.0);
}

#[test]
fn validator_lists_only_after_a_missed_announcement_or_a_new_archive() {
    let mut fixture = Fixture::start(u64::MAX, 3_600_000);
    let take_listing_count =
        |fixture: &Fixture| std::mem::take(&mut fixture.archive.0.lock().unwrap().listing_count);
    fixture.extend_chain(store_all);
    take_listing_count(&fixture);
    (0..10).for_each(|_| fixture.extend_chain(store_all));
    assert_eq!((fixture.get_archived_height(), take_listing_count(&fixture)), (fixture.blocks.len(), 0));

    fixture.extend_chain(|_, _| {});
    store_all(&mut fixture.archive.0.lock().unwrap(), &fixture.blocks);
    fixture.committee.run_for_ms(10_000);
    assert_eq!((fixture.get_archived_height(), take_listing_count(&fixture)), (fixture.blocks.len(), 4));

    fixture.archive.0.lock().unwrap().blocks.clear();
    fixture.announce(Announcement::NewArchive);
    fixture.committee.run_for_ms(300_000);
    assert_eq!(fixture.get_archived_height(), 0);
    // After 0, 10, 30, 70, 150 and 230 s, and at most once more per validator.
    assert!(take_listing_count(&fixture) <= 4 * 7);
}

#[test]
fn validator_that_keeps_only_certificates_reports_no_block_and_stops_listing() {
    let mut fixture = Fixture::start(u64::MAX, DELETION_DELAY_MS);
    fixture.committee.tuning.archives_entries = false;
    for index in 0..4 {
        fixture.restart_member(index);
    }
    fixture.committee.run_for_ms(3000);
    fixture.archive.0.lock().unwrap().listing_count = 0;
    (0..30).for_each(|number| fixture.committee.open_accounts(number..number + 1));
    let status = fixture.committee.get_status(0);
    assert_eq!(
        (status.archived_height, fixture.archive.0.lock().unwrap().listing_count),
        (status.certified_height, 0)
    );
}

/// Returns a fixture whose member 3 has a new disk, after the archive has lost two blocks that the others still have.
fn replace_disk_after_lost_segment() -> Fixture {
    let mut fixture = Fixture::start(u64::MAX, 300_000);
    fixture.committee.tuning.deletion_delay_ms = 300_000;
    (0..40).for_each(|_| fixture.extend_chain(store_all));
    fixture.archive.0.lock().unwrap().lost_heights = 3..5;
    fixture.replace_disk(3);
    (0..10).for_each(|_| fixture.extend_chain(store_all));
    assert!(fixture.committee.get_status(3).is_ready);
    assert_eq!([2, 3].map(|index| fixture.lacks_unarchived_blocks(index)), [false, true]);
    fixture
}

#[test]
fn new_disk_is_not_intact_until_the_archive_has_a_lost_segment_of_its_gap_again() {
    let mut fixture = replace_disk_after_lost_segment();
    fixture.committee.replies.clear();
    let (now, request) = (fixture.committee.now, ClientMessage::Archive(ArchiveRequest::GetBacklog));
    fixture.committee.members[3].validator.as_mut().unwrap().handle_client_message(ClientId(1), request, now);
    fixture.committee.run_for_ms(20);
    let Some((_, ServerMessage::Archive(ArchiveReply::Backlog(backlog)))) = fixture.committee.replies.pop()
    else {
        panic!("expected a backlog")
    };
    assert_eq!(backlog.first_height, Some(Height(3)));
    fixture.archive.0.lock().unwrap().lost_heights = 0..0;
    fixture.extend_chain(store_all);
    assert!(!fixture.lacks_unarchived_blocks(3));
}

#[test]
fn new_disk_is_not_intact_while_a_peer_has_a_lost_segment_from_an_outage_longer_than_the_deletion_delay() {
    for replaced_indexes in [&[3][..], &[1, 2, 3]] {
        let mut fixture = Fixture::start(u64::MAX, DELETION_DELAY_MS);
        fixture.committee.tuning.deletion_delay_ms = DELETION_DELAY_MS;
        (0..40).for_each(|_| fixture.extend_chain(|_, _| {}));
        for &index in replaced_indexes {
            fixture.replace_disk(index);
            (0..10).for_each(|_| fixture.extend_chain(|_, _| {}));
            assert!(fixture.committee.get_status(index).is_ready);
        }
        fixture.archive.0.lock().unwrap().lost_heights = 3..5;
        (0..10).for_each(|_| fixture.extend_chain(store_all));
        assert!(fixture.lacks_unarchived_blocks(3), "only peers have blocks 3 and 4");
        fixture.archive.0.lock().unwrap().lost_heights = 0..0;
        fixture.extend_chain(store_all);
        assert!(!fixture.lacks_unarchived_blocks(3));
    }
}

#[test]
fn new_disk_is_intact_if_no_peer_has_a_lost_segment_older_than_the_deletion_delay() {
    let mut fixture = Fixture::start(u64::MAX, DELETION_DELAY_MS);
    fixture.committee.tuning.deletion_delay_ms = DELETION_DELAY_MS;
    (0..60).for_each(|_| fixture.extend_chain(store_all));
    // A restart drops the deleted blocks from memory too.
    (0..3).for_each(|index| fixture.restart_member(index));
    fixture.committee.run_for_ms(3000);
    fixture.archive.0.lock().unwrap().lost_heights = 3..5;
    fixture.replace_disk(3);
    (0..10).for_each(|_| fixture.extend_chain(store_all));
    assert!(fixture.committee.get_status(3).is_ready);
    assert!(!fixture.lacks_unarchived_blocks(3));
}

#[test]
fn segment_that_a_running_archiver_does_not_repair_ends_the_wait_after_the_deletion_delay() {
    let mut fixture = replace_disk_after_lost_segment();
    for _ in 0..10 {
        fixture.committee.now += 100_000_000;
        fixture.committee.run_for_ms(100);
    }
    assert!(fixture.lacks_unarchived_blocks(3), "no archiver has run");
    for (wait_ms, expected) in [(0, true), (600_000, false)] {
        fixture.committee.now += wait_ms * 1000;
        (0..2).for_each(|_| fixture.extend_chain(store_all));
        assert_eq!(fixture.lacks_unarchived_blocks(3), expected);
    }
}

#[test]
fn validator_with_only_the_certificates_of_unarchived_blocks_is_not_intact() {
    let mut fixture = Fixture::start(u64::MAX, DELETION_DELAY_MS);
    fixture.committee.tuning.archives_entries = false;
    fixture.restart_member(3);
    (0..10).for_each(|_| fixture.extend_chain(|_, _| {}));
    fixture.committee.tuning.archives_entries = true;
    fixture.restart_member(3);
    (0..5).for_each(|_| fixture.extend_chain(|_, _| {}));
    assert!(fixture.lacks_unarchived_blocks(3));
    assert_eq!(fixture.committee.get_status(3).archived_height, Height(0));
    fixture.extend_chain(store_all);
    assert!(!fixture.lacks_unarchived_blocks(3));
}

#[test]
fn new_disk_without_an_archive_is_not_intact_until_the_blocks_that_it_lacks_have_expired() {
    let tuning = Tuning { archive_retention_ms: 200_000, ..Tuning::default() };
    let mut committee =
        Committee::start_with_tuning(ProtocolVersion::LATEST, [ProtocolVersion::LATEST; 4], tuning);
    let mut numbers = 0..;
    let mut extend_chain = |committee: &mut Committee, step_count| {
        for number in numbers.by_ref().take(step_count) {
            committee.open_accounts(number..number + 1);
            committee.run_for_ms(3000);
        }
        [2, 3].map(|index| committee.members[index].validator.as_ref().unwrap().lacks_unarchived_blocks())
    };
    extend_chain(&mut committee, 40);
    committee.members[3].validator = None;
    committee.members[3].disk.wipe();
    for index in [3, 3, 2] {
        committee.restart_member(index, ProtocolVersion::LATEST);
        assert_eq!(extend_chain(&mut committee, 5), [false, true]);
    }
    assert_eq!(extend_chain(&mut committee, 40), [false, false]);
    committee.restart_member(2, ProtocolVersion::LATEST);
    assert_eq!(extend_chain(&mut committee, 1), [false, false]);
}
