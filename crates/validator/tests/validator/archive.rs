//! What a validator writes, deletes and serves, depending on what it can read back from the archive.

use std::sync::{Arc, Mutex};

use mojave_crypto::Digest;
use mojave_types::archive::{ArchiveError, ArchiveReader, ConfirmedBlocks};
use mojave_types::testing::derive_key;
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::*;

use crate::committee::Committee;

/// One segment from height 1.
struct Contents {
    blocks: Vec<Vec<u8>>,
    archiver: AuthenticatedClient,
    is_down: bool,
}

struct MockArchive(Mutex<Contents>);

impl ArchiveReader for MockArchive {
    fn read_segment(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        self.read_blocks(shard, first_height)
    }

    fn read_blocks(&self, _: ShardId, first_height: Height) -> Result<Option<ConfirmedBlocks>, ArchiveError> {
        let Contents { blocks, archiver, is_down } = &*self.0.lock().unwrap();
        if *is_down {
            return Err(ArchiveError("down".into()));
        }
        let blocks = blocks.get(first_height.0 as usize - 1..).filter(|blocks| !blocks.is_empty());
        Ok(blocks.map(|blocks| ConfirmedBlocks { blocks: blocks.to_vec(), archiver: *archiver }))
    }

    fn find_next_segment(&self, _: ShardId, _: Height) -> Result<Option<Height>, ArchiveError> {
        Ok(None)
    }

    fn check_volume(&self, _: &Digest, _: bool) -> Result<Option<AuthenticatedClient>, ArchiveError> {
        Ok(None)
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
    fn start(expires_at_ms: u64) -> Self {
        let mut committee = Committee::start(ProtocolVersion::LATEST, [ProtocolVersion::LATEST; 4]);
        let (network_id, client_key) = (committee.network.id, derive_key("archiver").public_key());
        let signed =
            Credential { network_id, name: "test".into(), client_key, expires_at_ms, is_archiver: true }
                .sign(&derive_key("operator"));
        let archiver =
            AuthenticatedClient::authenticate(&committee.network, Some(client_key), Some(&signed)).unwrap();
        let archive =
            Arc::new(MockArchive(Mutex::new(Contents { blocks: Vec::new(), archiver, is_down: false })));
        committee.members[0].validator.as_mut().unwrap().attach_archive(archive.clone());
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
        self.committee.run_for_ms(3000);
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
fn confirmed_entries_are_not_written_and_an_outage_of_the_archive_is_no_gap() {
    let mut fixture = Fixture::start(u64::MAX);
    (0..6).for_each(|_| fixture.extend_chain(store_all));
    let height = fixture.blocks.len();
    assert_eq!(fixture.committee.get_status(0).archived_height.0, height as u64);
    assert_eq!(fixture.fetch_blocks(height).unwrap(), fixture.blocks[height - 1..]);
    fixture.archive.0.lock().unwrap().is_down = true;
    assert_eq!(fixture.fetch_blocks(height), None);
    // The flush wrote its own block, which was not confirmed yet, and the restart recomputes the one after it.
    assert_eq!(fixture.count_local_blocks(), 2);
}

#[test]
fn blocks_with_a_late_confirmation_are_deleted_and_unconfirmed_ones_stay() {
    let mut fixture = Fixture::start(u64::MAX);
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
        let mut fixture = Fixture::start(expires_at_ms);
        (0..25).for_each(|_| fixture.extend_chain(archive_blocks));
        assert_eq!(fixture.committee.get_status(0).archived_height, Height(0));
        assert_eq!(fixture.count_local_blocks(), fixture.blocks.len());
    }
}
