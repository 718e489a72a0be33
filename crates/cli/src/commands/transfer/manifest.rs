//! A manifest gives each index of a batch its payment. The ledger has only its hash.
//!
//! The saved copies are a cache: without one, a file that was reordered is refused, and nothing is paid twice.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use mojave_crypto::Digest;
use mojave_types::{decode, encode, hash_value};

use super::payout_file::Payment;
use crate::output_file::write_file;

pub fn truncate_digest(digest: Digest) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
}

pub fn hash_payment(payment: Payment) -> u64 {
    truncate_digest(hash_value("mojave/payout-payment:", &payment))
}

/// Returns the checksum of a batch that has made exactly `payments`, in any order.
pub fn compute_checksum(payments: impl Iterator<Item = Payment>) -> u64 {
    payments.map(hash_payment).fold(0, u64::wrapping_add)
}

pub struct Manifest {
    pub payments: Vec<Payment>,
    pub hash: u64,
}

fn get_manifest_path(directory: &Path, hash: u64) -> PathBuf {
    directory.join(format!("{hash:016x}.manifest"))
}

/// Returns the hashes of the manifests in `directory`, in ascending order.
pub fn list_saved_hashes(directory: &Path) -> Vec<u64> {
    let parse_hash = |entry: std::fs::DirEntry| {
        u64::from_str_radix(entry.file_name().to_str()?.strip_suffix(".manifest")?, 16).ok()
    };
    let mut hashes: Vec<_> =
        std::fs::read_dir(directory).into_iter().flatten().flatten().filter_map(parse_hash).collect();
    hashes.sort_unstable();
    hashes
}

impl Manifest {
    pub fn new(payments: Vec<Payment>) -> Self {
        Self { hash: truncate_digest(hash_value("mojave/payout-manifest:", &payments)), payments }
    }

    /// Returns a copy in which the payments that `earlier` has too are at their indexes in `earlier`.
    pub fn merge_earlier(&self, earlier: &Self) -> Self {
        let known_payments: BTreeSet<_> = self.payments.iter().collect();
        let choose_payment = |(index, payment): (usize, &Payment)| {
            *earlier.payments.get(index).filter(|other| known_payments.contains(other)).unwrap_or(payment)
        };
        Self::new(self.payments.iter().enumerate().map(choose_payment).collect())
    }

    /// Returns a copy in which the payment that `earlier` has at each unpaid index is swapped there from a paid one.
    ///
    /// If those payments were made under `earlier` and have returned, it is right however often the others have moved.
    pub fn swap_returned(&self, earlier: &Self, is_paid: impl Fn(u32) -> bool) -> Self {
        let (mut payments, mut paid_indexes) = (self.payments.clone(), BTreeMap::<_, Vec<_>>::new());
        for (index, payment) in self.payments.iter().enumerate().filter(|(index, _)| is_paid(*index as u32)) {
            paid_indexes.entry(payment).or_default().push(index);
        }
        for (index, (current, returned)) in self.payments.iter().zip(&earlier.payments).enumerate() {
            if !is_paid(index as u32)
                && current != returned
                && let Some(paid_index) = paid_indexes.get_mut(returned).and_then(Vec::pop)
            {
                payments.swap(index, paid_index);
            }
        }
        Self::new(payments)
    }

    /// Returns `None` unless `directory` has an intact copy.
    pub fn load(directory: &Path, hash: u64) -> Option<Self> {
        let payments = decode(&std::fs::read(get_manifest_path(directory, hash)).ok()?).ok()?;
        Some(Self::new(payments)).filter(|manifest| manifest.hash == hash)
    }

    pub fn save(&self, directory: &Path) -> Result<()> {
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        write_file(&get_manifest_path(directory, self.hash), &encode(&self.payments))
    }
}
