//! Where a copy of a network has the blocks from before its cut: in the archive of its source, under that network's keys.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use mojave_types::{ClientCredential, Genesis, Height, Network, ShardId};

use crate::archive::Archive;
use crate::confirmation::{decode_confirmed, encode_confirmed};
use crate::location::ArchiveLocation;

const OBJECT_NAME: &str = "source";
const MAX_OBJECT_BYTES: u64 = 256 << 20;

/// The location, and the JSON of the source's genesis with the restore that has made the copy.
type SourceRecord = (String, Vec<u8>);

/// The archive of a network that another one has copied.
pub struct SourceArchive {
    pub archive: Archive,
}

impl SourceArchive {
    /// Returns the generation with which the copy has begun.
    pub fn get_generation(&self) -> usize {
        self.archive.objects.network.get_generation()
    }

    /// Returns the last block of `shard` that the copy has taken from it.
    pub fn get_last_height(&self, shard: ShardId) -> Height {
        let restores = &self.archive.objects.network.genesis.restores;
        restores.last().map_or(Height(0), |restore| restore.get_height(shard))
    }
}

impl Archive {
    pub fn store_source(
        &self,
        credential: &ClientCredential,
        location: &ArchiveLocation,
        genesis: &Genesis,
    ) -> Result<()> {
        let record: SourceRecord = (location.to_string(), serde_json::to_vec(genesis)?);
        let (_, pieces) = encode_confirmed(&self.objects.network, credential, OBJECT_NAME, &record);
        self.objects.write(OBJECT_NAME, pieces.into_iter().collect())
    }

    /// Returns `None` unless genesis is that of a copy whose plan has recorded its source. It sends that no request.
    pub fn open_source(&self) -> Result<Option<SourceArchive>> {
        let network = &self.objects.network;
        let Some(coin) = network.genesis.source_coins.last() else { return Ok(None) };
        let bytes =
            self.confirm_absence(self.objects.read(OBJECT_NAME, MAX_OBJECT_BYTES), Option::is_none)?;
        let Some(bytes) = bytes else { return Ok(None) };
        let confirmed = decode_confirmed::<SourceRecord>(network, OBJECT_NAME, &bytes);
        let (location, json) = confirmed.with_context(|| format!("object {OBJECT_NAME} is damaged"))?.value;
        let source = Network::new(serde_json::from_slice(&json)?)?;
        ensure!(
            source.id == coin.network_id && network.genesis.restores.starts_with(&source.genesis.restores),
            "object {OBJECT_NAME} names network {}, which is not the source of this one",
            source.id
        );
        let archive = Archive::open(&location.parse()?, Arc::new(source))?.without_later_restores();
        Ok(Some(SourceArchive { archive }))
    }
}
