//! The stored formats and their readers, on a real directory and on an S3 server with faults.

mod blocks;
mod header_trees;
mod inputs;
mod pairs;
mod scrubbing;
mod store;
mod uncertified_blocks;
mod volumes;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use mojave_crypto::MerkleTree;
use mojave_types::archive::SegmentId;
use mojave_types::testing::{build_genesis, certify_header, derive_key};
use mojave_types::*;
use tempfile::TempDir;

use crate::confirmation::encode_confirmed;
use crate::segments::SegmentName;
use crate::testing::TestStore;
use crate::{Archive, ArchiveLocation};

const SHARD: ShardId = ShardId(0);

struct Fixture {
    directory: TempDir,
    network: Arc<Network>,
    archive: Archive,
}

fn create_credential(network: &Network, issuer: &str, is_archiver: bool) -> ClientCredential {
    let secret_key = derive_key("archiver");
    let (network_id, client_key) = (network.id, secret_key.public_key());
    let credential =
        Credential { network_id, name: "test".into(), client_key, expires_at_ms: 1, is_archiver };
    ClientCredential { secret_key, signed: Some(credential.sign(&derive_key(issuer))) }
}

impl Fixture {
    fn new() -> Self {
        let (directory, network) =
            (TempDir::new().unwrap(), Arc::new(Network::new(build_genesis(2, 4)).unwrap()));
        std::fs::create_dir(directory.path().join("other")).unwrap();
        let location = ArchiveLocation::Directory(directory.path().join("other/../é 100%"));
        Self { archive: Archive::open(&location, network.clone()).unwrap(), directory, network }
    }

    fn start_store() -> (Self, TestStore) {
        let (fixture, store) = (Self::new(), TestStore::start().unwrap());
        (Self { archive: store.open_archive(fixture.network.clone()).unwrap(), ..fixture }, store)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(format!("é 100%/{}/{name}", self.network.id))
    }

    fn get_segment_path(&self, id: SegmentId) -> PathBuf {
        self.get_path(&SegmentName::from(id).get_path(SHARD))
    }

    fn build_blocks(&self, heights: Range<u64>) -> Vec<Vec<u8>> {
        let (entries_root, events_hash) = (MerkleTree::new(Vec::new()).root(), hash_events(&[]));
        let mut parent = self.network.id;
        let build_block = |height| {
            let header = BlockHeader {
                height: Height(height),
                parent,
                entries_root,
                events_hash,
                ..BlockHeader::default()
            };
            parent = header.compute_hash();
            let certificate = certify_header(&self.network, header);
            encode(&CertifiedBlock { certificate, events: Vec::new(), entries: Vec::new() })
        };
        heights.map(build_block).collect()
    }

    fn try_store_blocks(&self, first_height: u64, blocks: &[Vec<u8>]) -> anyhow::Result<SegmentId> {
        let credential = create_credential(&self.network, "operator", true);
        self.archive.get_segments(SHARD).store_segment(&credential, Height(first_height), blocks)
    }

    fn store_blocks(&self, first_height: u64, blocks: &[Vec<u8>]) -> SegmentId {
        self.try_store_blocks(first_height, blocks).unwrap()
    }

    /// Stores a segment as an archiver of format 1 does.
    fn store_old_blocks(&self, first_height: u64, blocks: &[Vec<u8>]) {
        let name = format!("blocks/0/{:09}/{first_height:012}", first_height / 1000);
        let credential = create_credential(&self.network, "operator", true);
        let (_, pieces) = encode_confirmed(&self.network, &credential, &name, &blocks);
        self.archive.objects.write(&name, pieces.into_iter().collect()).unwrap();
    }

    fn count_blocks(&self, first_height: u64) -> Option<usize> {
        self.archive.read_verified_blocks(SHARD, Height(first_height)).ok().map(|blocks| blocks.len())
    }
}
