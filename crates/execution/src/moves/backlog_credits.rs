//! Keeps the one value of the executor that outlives a commit of protocol 5, but that its snapshots do not have.
//!
//! A cart that times out can add to a move's backlog after the commit has sent its share of that. The next commit then sends
//! as many bytes more. Adding that credit to a snapshot would change the released roots of checkpoints. So it is in a local
//! row, which a restart reads, and a checkpoint that needs it gets no attestation, so that no sync or restore chooses it.
//! A new member still starts from the snapshot of its handover.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_state::State;
use mojave_state::keys::RowKey;
use mojave_types::storage::StateReader;
use mojave_types::{BlockHeader, Height, MoveId, encode};

use super::MigrationSource;
use crate::system_row::load_optional_row;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct CreditRow {
    /// That of its snapshot. Later flushes and installed snapshots leave the row behind.
    header_hash: Digest,
    credit_bytes: BTreeMap<MoveId, usize>,
    incomplete_checkpoint_height: Option<Height>,
}

impl MigrationSource {
    /// `header` is that of the snapshot in `store`.
    pub fn load_credits(&mut self, store: &dyn StateReader, header: &BlockHeader) {
        let row: CreditRow = load_optional_row(store, RowKey::for_backlog_credits());
        if row.header_hash == header.compute_hash() {
            self.replace_credits(row.credit_bytes);
            self.incomplete_checkpoint_height = row.incomplete_checkpoint_height;
        }
    }

    /// Adds the row to the snapshot of `header`. `pending_height` is that of the uncertified checkpoint, which may be this one.
    pub fn write_credits(&mut self, state: &mut State, header: &BlockHeader, pending_height: Option<Height>) {
        let credit_bytes = self.list_credits();
        let is_incomplete = |height: &Height| {
            self.incomplete_checkpoint_height == Some(*height)
                || (*height == header.height && self.has_usable_credit())
        };
        let incomplete_checkpoint_height = pending_height.filter(is_incomplete);
        self.incomplete_checkpoint_height = incomplete_checkpoint_height;
        if !credit_bytes.is_empty() || incomplete_checkpoint_height.is_some() {
            let row =
                CreditRow { header_hash: header.compute_hash(), credit_bytes, incomplete_checkpoint_height };
            state.journal.write_log.append(&RowKey::for_backlog_credits(), Some(&encode(&row)));
        }
    }
}
