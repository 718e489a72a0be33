//! The inputs of one run.

use std::sync::Arc;

use mojave_crypto::SecretKey;
use mojave_types::{Micros, Network};

use crate::Console;
use crate::load::LoadOptions;
use crate::workload::Workload;

pub struct RunOptions<'a> {
    pub workload: &'a Workload,
    pub network: Arc<Network>,
    pub operator_key: SecretKey,
    /// Part 0 also polls the validators and makes the operator's moves.
    pub load: LoadOptions,
    /// Each of the first parts follows the shards whose number, modulo this, is its index, and reads their final state.
    pub observer_count: usize,
    /// The default is as soon as the clients are connected.
    pub start_at: Option<Micros>,
    pub console: Console<'a>,
}
