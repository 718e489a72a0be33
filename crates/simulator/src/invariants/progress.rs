//! Progress: under load, every correct validator keeps certifying blocks and passing rounds, and after an outage it
//! catches up, whatever the faulty validators do.

use std::collections::VecDeque;

use mojave_types::{Height, Micros, Round, ValidatorId};

const MAX_COMMIT_GAP: Micros = 3_000_000;
/// Rounds are counted over this time.
const ROUND_WINDOW: Micros = 3_000_000;
/// A round of a network without faults takes two one-way delays.
const MAX_ROUND_SLOWDOWN: u64 = 6;
/// From the end of an outage until every validator is ready and has a newer block. It allows for two stall timeouts.
const MAX_CATCH_UP_TIME: Micros = 15_000_000;

/// Observes one validator for as long as it has load and its committee has no outage.
#[derive(Clone, Default)]
pub struct ProgressMonitor {
    /// The certified height, and since when it is that.
    height: Option<(Height, Micros)>,
    rounds: VecDeque<(Micros, Round)>,
}

impl ProgressMonitor {
    pub fn observe_position(
        &mut self,
        id: ValidatorId,
        (round, certified_height): (Round, Height),
        base_delay: Micros,
        now: Micros,
    ) -> Result<(), String> {
        self.height.take_if(|(height, _)| *height != certified_height);
        let (height, since) = *self.height.get_or_insert((certified_height, now));
        if now - since > MAX_COMMIT_GAP {
            return Err(format!(
                "commit gap: validator {id} is at height {height} for {} ms",
                (now - since) / 1000
            ));
        }
        self.rounds.push_back((now, round));
        let min_count = ROUND_WINDOW / (2 * base_delay * MAX_ROUND_SLOWDOWN);
        while let Some((_, earlier_round)) = self.rounds.pop_front_if(|(time, _)| now - *time >= ROUND_WINDOW)
        {
            let count = round.count_since(earlier_round);
            if count < min_count {
                let window_ms = ROUND_WINDOW / 1000;
                return Err(format!(
                    "round rate: validator {id} passed {count} rounds in {window_ms} ms, the minimum is {min_count}"
                ));
            }
        }
        Ok(())
    }
}

/// Fails if validator `id` is still behind, `elapsed` after outages that lasted `outage_duration`.
pub fn check_catch_up(id: ValidatorId, elapsed: Micros, outage_duration: Micros) -> Result<(), String> {
    if elapsed > MAX_CATCH_UP_TIME {
        let (elapsed_ms, outage_ms) = (elapsed / 1000, outage_duration / 1000);
        return Err(format!(
            "catch-up: validator {id} is behind {elapsed_ms} ms after an outage of {outage_ms} ms"
        ));
    }
    Ok(())
}
