//! Runs a seed on protocol code with one deliberate bug, to show that the scenarios and checks would find it.

use mojave_consensus::planted as consensus;
use mojave_types::planted_bugs as types;

use crate::{RunSummary, simulate_seed};

#[derive(Clone, Copy, Debug)]
pub enum PlantedBug {
    Consensus(consensus::PlantedBug),
    Types(types::PlantedBug),
}

/// Deselects the bug of this thread, also after a panic.
struct Selection;

impl Drop for Selection {
    fn drop(&mut self) {
        consensus::select_bug(None);
        types::select_bug(None);
    }
}

pub fn simulate_with_bug(seed: u64, bug: PlantedBug) -> Result<RunSummary, String> {
    let _selection = Selection;
    match bug {
        PlantedBug::Consensus(bug) => consensus::select_bug(Some(bug)),
        PlantedBug::Types(bug) => types::select_bug(Some(bug)),
    }
    simulate_seed(seed)
}
