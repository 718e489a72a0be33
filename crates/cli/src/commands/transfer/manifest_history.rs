//! Reconstructs the payment that each index of a batch had when it was paid, from the manifests of several runs.
//!
//! A run without the previous manifest may permute the paid rows. A return frees the index under which its row was paid,
//! so the later manifests then have a wrong payment at a paid index. The caller confirms a candidate by the checksum.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use super::manifest::{Manifest, list_saved_hashes};
use super::payout_file::Payment;

const MAX_MANIFEST_COUNT: usize = 64;
/// The search through all orders takes only the most similar manifests.
const MAX_UNORDERED_MANIFEST_COUNT: usize = 16;
/// Bounds the time and the memory of a search, which tries at least `MIN_CANDIDATE_COUNT` candidates all the same.
const MAX_SEARCHED_ROW_COUNT: usize = 1 << 24;
const MIN_CANDIDATE_COUNT: usize = 8;
/// Each candidate has a chance of 2^-40 to match a checksum wrongly.
const MAX_CANDIDATE_COUNT: usize = 1024;

/// Returns `later` with the payments that it has only permuted at their indexes in `earlier`, unless it has no such ones.
///
/// Each index is an edge from its payment in `earlier` to that in `later`, so a permutation is a set of cycles.
fn undo_permutation(earlier: &Manifest, later: &Manifest) -> Option<Manifest> {
    let mut edges = BTreeMap::<Payment, Vec<usize>>::new();
    for (index, (source, target)) in earlier.payments.iter().zip(&later.payments).enumerate() {
        if source != target {
            edges.entry(*source).or_default().push(index);
        }
    }
    let mut payments = later.payments.clone();
    while let Some(mut payment) = edges.keys().next().copied() {
        // The edges from the first payment to `payment`, and the position in `path` at which each payment is left.
        let (mut path, mut positions) = (Vec::new(), BTreeMap::new());
        loop {
            if let Some(index) = edges.get_mut(&payment).and_then(Vec::pop) {
                positions.insert(payment, path.len());
                path.push(index);
                payment = later.payments[index];
                for index in path.split_off(positions.get(&payment).copied().unwrap_or(path.len())) {
                    payments[index] = earlier.payments[index];
                    positions.remove(&payments[index]);
                }
            } else {
                edges.remove(&payment);
                let Some(index) = path.pop() else { break };
                payment = earlier.payments[index];
                positions.remove(&payment);
            }
        }
    }
    (payments != later.payments).then(|| Manifest::new(payments))
}

/// Returns the lengths and hashes of the saved manifests with the fewest payments that `file` lacks, the most similar first.
/// `directory` has those of all batches of a payer.
fn list_similar_manifests(file: &Manifest, directory: &Path) -> Vec<(usize, u64)> {
    let payments = BTreeSet::from_iter(&file.payments);
    let rank_manifest = |hash| {
        let saved = Manifest::load(directory, hash)?.payments;
        let foreign_count = saved.iter().filter(|payment| !payments.contains(payment)).count();
        (foreign_count < saved.len()).then_some((foreign_count, saved.len(), hash))
    };
    let ranks = BTreeSet::from_iter(list_saved_hashes(directory).into_iter().filter_map(rank_manifest));
    ranks.into_iter().take(MAX_MANIFEST_COUNT).map(|(_, length, hash)| (length, hash)).collect()
}

/// Returns the first result for which `is_matching` holds, of undoing the permutations along a sequence of `file` and the
/// manifests in `directory`. The order of their runs is unknown.
pub fn search_history(
    file: &Manifest,
    directory: &Path,
    is_matching: impl Fn(&Manifest) -> bool,
) -> Option<Manifest> {
    let max_step_count = MAX_SEARCHED_ROW_COUNT / file.payments.len().max(1);
    let similar = list_similar_manifests(file, directory);
    let hashes = Vec::from_iter(similar.iter().take(MAX_UNORDERED_MANIFEST_COUNT).map(|(_, hash)| *hash));
    let max_count = max_step_count.clamp(MIN_CANDIDATE_COUNT, MAX_CANDIDATE_COUNT);
    search_growing_histories(file, directory, &similar, max_step_count, &is_matching)
        .or_else(|| search_all_orders(file, directory, &hashes, max_count, &is_matching))
}

/// Takes the manifests by ascending length, which is the order of runs that each add a row. Since some may be of other
/// batches, it then omits the least similar ones, and then each single one.
fn search_growing_histories(
    file: &Manifest,
    directory: &Path,
    similar: &[(usize, u64)],
    max_step_count: usize,
    is_matching: impl Fn(&Manifest) -> bool,
) -> Option<Manifest> {
    let count = similar.len();
    let omissions = (1..=count).rev().map(|start| start..count).chain((0..count).map(|rank| rank..rank + 1));
    omissions.take((max_step_count / count.max(1)).max(1)).find_map(|omitted| {
        let history = BTreeSet::from_iter(similar[..omitted.start].iter().chain(&similar[omitted.end..]));
        let mut manifests = history.into_iter().filter_map(|(_, hash)| Manifest::load(directory, *hash));
        let mut candidate = manifests.next()?;
        for later in manifests.chain([Manifest { payments: file.payments.clone(), hash: file.hash }]) {
            candidate = undo_permutation(&candidate, &later).unwrap_or(later);
            if is_matching(&candidate) {
                return Some(candidate);
            }
        }
        None
    })
}

/// Tries up to `max_count` candidates, those of shorter sequences first.
fn search_all_orders(
    file: &Manifest,
    directory: &Path,
    hashes: &[u64],
    max_count: usize,
    is_matching: impl Fn(&Manifest) -> bool,
) -> Option<Manifest> {
    let load_manifests = || {
        let saved = hashes.iter().filter_map(|hash| Manifest::load(directory, *hash));
        saved.chain([Manifest { payments: file.payments.clone(), hash: file.hash }])
    };
    let (mut starts, mut candidates, mut seen_hashes) = (load_manifests(), VecDeque::new(), BTreeSet::new());
    while let Some(earlier) = starts.next().or_else(|| candidates.pop_front()) {
        for candidate in load_manifests().filter_map(|later| undo_permutation(&earlier, &later)) {
            if seen_hashes.len() == max_count {
                return None;
            } else if !seen_hashes.insert(candidate.hash) {
                continue;
            } else if is_matching(&candidate) {
                return Some(candidate);
            }
            candidates.push_back(candidate);
        }
    }
    None
}
