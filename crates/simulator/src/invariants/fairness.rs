//! Ordering fairness: faulty authors are first in a block no more often than their share of its authors.

use mojave_types::{ValidatorIndex, ValidatorSet};

/// A fair order exceeds this exponent of the Chernoff bound with a probability below e^-20, or 2 * 10^-9.
const MAX_TAIL_EXPONENT: f64 = 20.0;

#[derive(Clone, Default)]
pub struct FairnessMonitor {
    /// The blocks with requests of both faulty and correct authors.
    block_count: u32,
    first_count: u32,
    expected_first_count: f64,
    violation: Option<String>,
}

impl FairnessMonitor {
    /// Observes the author of each request of one block, in the order of execution.
    pub fn observe_block(&mut self, authors: &[ValidatorIndex], faulty: ValidatorSet) {
        let present: ValidatorSet = authors.iter().copied().collect();
        let faulty_count = ValidatorSet(present.0 & faulty.0).len();
        if !(1..present.len()).contains(&faulty_count) {
            return;
        }
        self.block_count += 1;
        self.first_count += u32::from(faulty.contains(authors[0]));
        self.expected_first_count += faulty_count as f64 / present.len() as f64;

        let (total, actual, expected) =
            (f64::from(self.block_count), f64::from(self.first_count), self.expected_first_count);
        let compute_term =
            |actual: f64, expected: f64| if actual > 0.0 { actual * (actual / expected).ln() } else { 0.0 };
        let exponent = compute_term(actual, expected) + compute_term(total - actual, total - expected);
        if actual > expected && exponent > MAX_TAIL_EXPONENT {
            self.violation = Some(format!(
                "fairness: faulty authors were first in {actual} of {total} blocks, expected {expected:.0}"
            ));
        }
    }

    /// Fails if the bound was exceeded after any block.
    pub fn check_fairness(&self) -> Result<(), String> {
        self.violation.clone().map_or(Ok(()), Err)
    }
}
