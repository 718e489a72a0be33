//! Compares every header's totals with the model's, and checks that money and tickets are conserved.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use mojave_types::{Totals, Value};

use crate::Context;
use crate::logs::{BlockIndex, Logs};
use crate::mesh::Mesh;
use crate::model::GenesisState;
use crate::report::ViolationKind;

/// A wrapping sum that threads share.
#[derive(Default)]
pub struct SharedValue {
    money: AtomicU64,
    tickets: AtomicU64,
}

impl SharedValue {
    pub fn add(&self, change: Value) {
        for (sum, change) in [(&self.money, change.money), (&self.tickets, change.tickets)] {
            if change != 0 {
                sum.fetch_add(change, Relaxed);
            }
        }
    }

    fn load(&self) -> Value {
        Value { money: self.money.load(Relaxed), tickets: self.tickets.load(Relaxed) }
    }
}

#[derive(Default)]
pub struct BlockChanges {
    pub held: SharedValue,
    pub issued: SharedValue,
}

/// The model's side of the totals.
pub struct Books {
    changes: Vec<BlockChanges>,
    /// The buckets that are cut and not activated when the logs end.
    pub in_transit: SharedValue,
}

impl Books {
    pub fn new(logs: &Logs) -> Self {
        let changes = logs.blocks.iter().map(|_| BlockChanges::default()).collect();
        Self { changes, in_transit: SharedValue::default() }
    }

    pub fn get_changes(&self, block: BlockIndex) -> &BlockChanges {
        &self.changes[block as usize]
    }

    /// Gives machine 0 the sums over all machines.
    pub fn merge_on_first(&self, mesh: &Mesh) -> io::Result<()> {
        let merge_changes = |changes: &BlockChanges, (held, issued)| {
            changes.held.add(held);
            changes.issued.add(issued);
        };
        mesh.merge_cells(
            &self.changes,
            |changes| (changes.held.load(), changes.issued.load()),
            merge_changes,
        )?;
        mesh.merge_cells(std::slice::from_ref(&self.in_transit), SharedValue::load, SharedValue::add)
    }

    pub fn check_headers(&self, context: &Context, genesis: &GenesisState) {
        let mut on_channels = Value::default();
        for (chain, initial) in context
            .logs
            .chains
            .iter()
            .zip(genesis.compute_shard_totals().into_iter().chain(std::iter::repeat(Value::default())))
        {
            self.check_chain(context, chain, initial);
            let totals = context.logs.get_header(chain[chain.len() - 1]).totals;
            on_channels = on_channels
                .wrapping_add(totals.parked)
                .wrapping_add(totals.sent)
                .wrapping_sub(totals.received);
        }
        let expected = self.in_transit.load();
        if on_channels != expected {
            let message =
                format!("the last headers have {on_channels:?} parked or in flight, expected {expected:?}");
            context.findings.add(ViolationKind::Conservation, message);
        }
    }

    /// Reports the first wrong header only, since totals are cumulative.
    fn check_chain(&self, context: &Context, chain: &[BlockIndex], initial: Value) {
        let (mut expected_held, mut created) = (initial, initial);
        for &block in &chain[1..] {
            expected_held = expected_held.wrapping_add(self.get_changes(block).held.load());
            created = created.wrapping_add(self.get_changes(block).issued.load());
            let totals @ Totals { held, parked, sent, received, issued_tickets } =
                context.logs.get_header(block).totals;
            let balance = held.wrapping_add(parked).wrapping_add(sent).wrapping_sub(received);
            if held != expected_held || balance != created || issued_tickets != created.tickets {
                let message = format!(
                    "{}: it has {totals:?}, expected held {expected_held:?} and held + parked + sent - received \
                     {created:?}",
                    context.logs.get_block(block).describe()
                );
                return context.findings.add(ViolationKind::Conservation, message);
            }
        }
    }
}
