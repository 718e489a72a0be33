//! Which of the stored blocks without a certificate a restore and other readers see.

use mojave_crypto::Domain;
use mojave_types::testing::derive_validator_key;

use super::*;

impl Fixture {
    /// Stores a child of `parent` with the signatures of the first `signer_count` validators, and returns its header.
    fn store_uncertified_child(
        &self,
        parent: &BlockHeader,
        ledger_time_ms: u64,
        signer_count: usize,
    ) -> BlockHeader {
        self.store_child_in_domains(
            parent,
            ledger_time_ms,
            &vec![&self.network.uncertified_block_domain; signer_count],
        )
    }

    /// The same, with one signature in each of `domains`.
    fn store_child_in_domains(
        &self,
        parent: &BlockHeader,
        ledger_time_ms: u64,
        domains: &[&Domain],
    ) -> BlockHeader {
        let header = BlockHeader {
            height: parent.height + 1,
            parent: parent.compute_hash(),
            ledger_time_ms,
            ..parent.clone()
        };
        let signers: ValidatorSet = (0..domains.len() as u8).map(ValidatorIndex).collect();
        let sign = |index| {
            let key = derive_validator_key(ValidatorId { shard: SHARD, index });
            key.sign(domains[index.index()], &header.compute_hash())
        };
        let signatures = signers.iter().map(sign).collect();
        let certificate =
            Certificate { header: header.clone(), descendants: Vec::new(), signers, signatures };
        let block = CertifiedBlock { certificate, events: Vec::new(), entries: Vec::new() };
        let credential = create_credential(&self.network, "operator", true);
        self.archive.get_segments(SHARD).store_uncertified_block(&credential, &block).unwrap();
        header
    }

    fn list_uncertified_ids(&self) -> Vec<BlockId> {
        let archive = Archive::open(&self.archive.location, self.network.clone()).unwrap();
        archive.with_uncertified_blocks(&[]).unwrap().iter_uncertified_ids().collect()
    }
}

#[test]
fn restore_reads_the_last_stored_uncertified_chain_that_f_plus_1_have_signed() {
    let fixture = Fixture::new();
    let (segments, credential) =
        (fixture.archive.get_segments(SHARD), create_credential(&fixture.network, "operator", true));
    fixture.archive.create_marker().unwrap();
    let blocks = fixture.build_blocks(1..4);
    segments.store_segment(&credential, Height(1), &blocks[..2]).unwrap();
    let parent = decode::<CertifiedBlock>(&blocks[1]).unwrap().certificate.header;

    let rolled_back = fixture.store_uncertified_child(&parent, 10, 2);
    let child = fixture.store_uncertified_child(&rolled_back, 10, 2);
    assert_eq!(fixture.list_uncertified_ids(), [rolled_back.compute_id(), child.compute_id()]);
    let kept = fixture.store_uncertified_child(&parent, 9, 2);
    fixture.store_uncertified_child(&parent, 11, 1);
    fixture.store_uncertified_child(&kept, 11, 1);
    assert_eq!(fixture.list_uncertified_ids(), [kept.compute_id()]);
    assert_eq!(fixture.archive.find_last_height(SHARD).unwrap(), Height(2));
    assert!(fixture.archive.read_verified_blocks(SHARD, Height(3)).unwrap().is_empty());

    let (heights, uncertified_blocks) = (vec![Height(3), Height(0)], vec![kept.compute_id()]);
    let restores = vec![Restore { heights, uncertified_blocks, ..Restore::default() }];
    let network = Network::new(Genesis { restores, ..fixture.network.genesis.clone() }).unwrap();
    let restored = Archive::open(&fixture.archive.location, Arc::new(network)).unwrap();
    assert_eq!(restored.read_verified_blocks(SHARD, Height(1)).unwrap()[2].certificate.header, kept);
    assert_eq!(restored.find_last_height(SHARD).unwrap(), Height(3));

    segments.store_segment(&credential, Height(3), &blocks[2..]).unwrap();
    assert_eq!(fixture.list_uncertified_ids(), []);
}

#[test]
fn restore_reads_a_block_with_2f_plus_1_prepare_signatures_and_its_ancestors() {
    let fixture = Fixture::new();
    let credential = create_credential(&fixture.network, "operator", true);
    fixture.archive.create_marker().unwrap();
    let blocks = fixture.build_blocks(1..2);
    fixture.archive.get_segments(SHARD).store_segment(&credential, Height(1), &blocks).unwrap();
    let parent = decode::<CertifiedBlock>(&blocks[0]).unwrap().certificate.header;
    let (prepare, block) = (&fixture.network.prepare_domain, fixture.network.get_block_domain(SHARD));

    let ancestor = fixture.store_child_in_domains(&parent, 10, &[]);
    fixture.store_child_in_domains(&ancestor, 10, &[prepare, prepare]);
    assert_eq!(fixture.list_uncertified_ids(), []);
    let prepared = fixture.store_child_in_domains(&ancestor, 11, &[prepare, block, prepare]);
    fixture.store_child_in_domains(&prepared, 11, &[]);
    assert_eq!(fixture.list_uncertified_ids(), [ancestor.compute_id(), prepared.compute_id()]);
    let signed_later = fixture.store_uncertified_child(&prepared, 11, 2);
    assert_eq!(fixture.list_uncertified_ids().last(), Some(&signed_later.compute_id()));
}

#[test]
fn damaged_or_missing_block_ends_the_chain_and_leaves_its_branch_unlinked() {
    let fixture = Fixture::new();
    fixture.archive.create_marker().unwrap();
    let blocks = fixture.build_blocks(1..2);
    let segment_path = fixture.get_segment_path(fixture.store_blocks(1, &blocks));
    let parent = decode::<CertifiedBlock>(&blocks[0]).unwrap().certificate.header;
    let find_path = |header: &BlockHeader| {
        let mut paths =
            std::fs::read_dir(segment_path.parent().unwrap()).unwrap().map(|entry| entry.unwrap().path());
        paths.find(|path| path.to_str().unwrap().ends_with(&header.compute_hash().to_string())).unwrap()
    };
    // Returns the length of the chain, and each unlinked height with whether its block is intact.
    let read_blocks = || {
        let archive = Archive::open(&fixture.archive.location, fixture.network.clone()).unwrap();
        let unlinked = archive.with_uncertified_blocks(&[]).unwrap().read_unlinked_blocks(SHARD).unwrap();
        let heights: Vec<_> = unlinked.iter().map(|(height, block)| (height.0, block.is_some())).collect();
        (fixture.list_uncertified_ids().len(), heights)
    };
    // This branch of the heights 2 to 5 is rolled back.
    (2..=5).fold(parent.clone(), |parent, _| fixture.store_uncertified_child(&parent, 10, 2));
    let first = fixture.store_uncertified_child(&parent, 11, 2);
    let second = fixture.store_uncertified_child(&first, 11, 2);
    assert_eq!(read_blocks(), (2, vec![]));

    let first_path = find_path(&first);
    std::fs::write(&first_path, vec![0; std::fs::read(&first_path).unwrap().len()]).unwrap();
    assert_eq!(read_blocks(), (0, vec![(2, false), (3, true)]));
    std::fs::write(&first_path, "").unwrap();
    assert_eq!(read_blocks(), (0, vec![(2, false), (3, true)]));
    fixture.store_uncertified_child(&parent, 11, 2);
    assert_eq!(read_blocks(), (2, vec![]));

    fixture.store_uncertified_child(&second, 11, 2);
    std::fs::remove_file(find_path(&second)).unwrap();
    assert_eq!(read_blocks(), (1, vec![(4, true)]));
}

#[test]
fn chain_continues_a_snapshot_whose_last_segment_is_lost() {
    let fixture = Fixture::new();
    fixture.archive.create_marker().unwrap();
    let blocks = fixture.build_blocks(1..3);
    let [first, second] =
        [0, 1].map(|index| decode::<CertifiedBlock>(&blocks[index]).unwrap().certificate.header);
    fixture.store_blocks(1, &blocks[..1]);
    // The certified block 2 has replaced this one.
    fixture.store_uncertified_child(&first, 10, 2);
    let segment_path = fixture.get_segment_path(fixture.store_blocks(2, &blocks[1..]));
    let expected = [fixture.store_uncertified_child(&second, 11, 2).compute_id()];
    let list_ids = || {
        let archive = Archive::open(&fixture.archive.location, fixture.network.clone()).unwrap();
        let archive = archive.with_uncertified_blocks(std::slice::from_ref(&second)).unwrap();
        Vec::from_iter(archive.iter_uncertified_ids())
    };
    assert_eq!(list_ids(), expected);
    std::fs::write(&segment_path, "damaged").unwrap();
    assert_eq!(list_ids(), expected);
    std::fs::remove_file(&segment_path).unwrap();
    assert_eq!(list_ids(), expected);
}

#[test]
fn chain_is_the_same_from_a_snapshot_that_contains_its_blocks() {
    let fixture = Fixture::new();
    fixture.archive.create_marker().unwrap();
    let blocks = fixture.build_blocks(1..3);
    // The segment of block 2 is lost.
    fixture.store_blocks(1, &blocks[..1]);
    let certified = decode::<CertifiedBlock>(&blocks[1]).unwrap().certificate.header;
    fixture.store_uncertified_child(&certified, 10, 2);
    let first = fixture.store_uncertified_child(&certified, 11, 2);
    let second = fixture.store_uncertified_child(&first, 11, 2);
    let expected = [first.compute_id(), second.compute_id()];
    for start_header in [certified, first, second] {
        let archive = Archive::open(&fixture.archive.location, fixture.network.clone()).unwrap();
        let archive = archive.with_uncertified_blocks(std::slice::from_ref(&start_header)).unwrap();
        assert_eq!(Vec::from_iter(archive.iter_uncertified_ids()), expected, "from {}", start_header.height);
    }
}
