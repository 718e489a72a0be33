//! Faults that a supervisor injects into a validator of a test network.

use mojave_byzantine::Behavior;
use mojave_types::ValidatorId;
use serde::{Deserialize, Serialize};

/// One line of JSON on the standard input of a supervised validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultCommand {
    /// `None` makes the validator honest again.
    SetBehavior(Option<Behavior>),
    /// Drops all frames to and from these validators. It replaces the previous list.
    SetUnreachable(Vec<ValidatorId>),
}

impl FaultCommand {
    /// Returns the command's line, with its newline.
    pub fn to_line(&self) -> String {
        serde_json::to_string(self).expect("a fault command has no map keys") + "\n"
    }
}
