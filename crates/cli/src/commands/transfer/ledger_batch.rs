//! What the ledger remembers of a named batch.

use std::path::Path;

use anyhow::{Result, ensure};
use borsh::BorshSerialize;
use mojave_client::Client;
use mojave_types::{
    AccountId, Answer, PAYOUTS_PER_PAGE, PayoutBatch, PayoutBatchId, PayoutPage, ProtocolVersion, Query,
    hash_value,
};
use unicode_normalization::UnicodeNormalization;

use super::manifest::{Manifest, compute_checksum, list_saved_hashes};
use super::payout_file::Payment;

/// A batch with this many returns matches no file. Other payments match a checksum with a probability of this over 2^64.
const MAX_RETURN_COUNT: u64 = 1 << 24;

/// Names that differ only in surrounding whitespace or in their Unicode normalization form are one batch.
pub fn derive_batch_id(name: &str) -> PayoutBatchId {
    hash_batch_id("mojave/payout-batch:", &name.trim().nfc().collect::<String>())
}

pub fn hash_batch_id(domain: &str, value: &impl BorshSerialize) -> PayoutBatchId {
    let digest = hash_value(domain, value);
    PayoutBatchId(std::array::from_fn(|index| digest.0[index]))
}

pub fn require_payout_protocol(client: &Client, payer: AccountId) -> Result<()> {
    let (active, required) = (client.fetch_protocol_version(payer)?, ProtocolVersion::V3);
    ensure!(
        active >= required,
        "payout files need protocol {required}, but the network runs protocol {active}; nothing was paid. Its \
         operator must run `mojave protocol activate {required}`"
    );
    Ok(())
}

#[derive(Default)]
pub struct LedgerBatch {
    /// They may be older than the later pages, while another run pays.
    pub totals: PayoutBatch,
    pub pages: Vec<PayoutPage>,
}

impl LedgerBatch {
    pub fn read(client: &Client, payer: AccountId, batch: PayoutBatchId) -> Result<Self> {
        let read_pages = |first_page: usize| {
            let query = Query::PayoutBatch { payer, batch, first_page: first_page as u32 };
            let extract = |answer| match answer {
                Answer::PayoutBatch { batch, pages } => Some((batch, pages)),
                _ => None,
            };
            client.read_with(query, extract).wait()
        };
        let (totals, mut pages) = read_pages(0)?;
        while pages.len() < totals.page_count as usize {
            let (later_totals, later_pages) = read_pages(pages.len())?;
            ensure!(
                later_totals.manifest_hash == totals.manifest_hash && !later_pages.is_empty(),
                "another run is paying this batch from another file; run the command again when it has ended"
            );
            pages.extend(later_pages);
        }
        Ok(Self { totals, pages })
    }

    pub fn is_paid(&self, index: u32) -> bool {
        self.pages.get((index / PAYOUTS_PER_PAGE) as usize).is_some_and(|page| page.is_paid(index))
    }

    /// Returns whether the batch has made exactly `payments`, in any order.
    pub fn matches_payments(&self, payments: impl Iterator<Item = Payment>) -> bool {
        self.totals.checksum.wrapping_sub(compute_checksum(payments)) < MAX_RETURN_COUNT
    }

    /// Returns whether `manifest` has the payments of the batch at its paid indexes, in any order.
    pub fn matches_manifest(&self, Manifest { payments, hash }: &Manifest) -> bool {
        *hash == self.totals.manifest_hash
            || self.list_paid_indexes().all(|index| (index as usize) < payments.len())
                && self.matches_payments(self.list_paid_indexes().map(|index| payments[index as usize]))
    }

    /// Loads the manifest of the last payment. If a return has cleared its hash, it loads each one in `directory`.
    pub fn load_manifests(&self, directory: &Path) -> impl Iterator<Item = Manifest> {
        let hashes = match self.totals {
            PayoutBatch { manifest_hash: 0, paid_count: 1.., .. } => list_saved_hashes(directory),
            PayoutBatch { manifest_hash, .. } => vec![manifest_hash],
        };
        hashes.into_iter().filter_map(|hash| Manifest::load(directory, hash))
    }

    pub fn list_paid_indexes(&self) -> impl Iterator<Item = u32> {
        (0..self.pages.len() as u32 * PAYOUTS_PER_PAGE).filter(|index| self.is_paid(*index))
    }
}
