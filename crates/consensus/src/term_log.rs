//! One write-ahead log for the consensus instances of successive committees. Each sees only its own records.

use std::cell::RefCell;
use std::collections::BTreeMap;

use mojave_types::Round;
use mojave_types::storage::{Job, Log, LogPosition};

use crate::record::Record;

/// Precedes the index of a term other than 0. No `Record` or peer message starts with it.
const TERM_MARKER: u8 = u8::MAX;

/// Returns what precedes a record or a consensus message of the term with `term_index`.
pub fn encode_term_prefix(term_index: u32) -> Vec<u8> {
    if term_index == 0 { Vec::new() } else { [&[TERM_MARKER][..], &term_index.to_le_bytes()].concat() }
}

/// Returns the index in the result of [`encode_term_prefix`] at the start of `bytes`, and the rest.
#[inline]
pub fn split_term_prefix(bytes: &[u8]) -> (u32, &[u8]) {
    let prefixed = bytes.strip_prefix(&[TERM_MARKER]).and_then(|rest| rest.split_first_chunk());
    prefixed.map_or((0, bytes), |(index, rest)| (u32::from_le_bytes(*index), rest))
}

fn remove_term_prefix(mut record: Vec<u8>) -> Vec<u8> {
    record.drain(..record.len() - split_term_prefix(&record).1.len());
    record
}

pub struct TermLog {
    log: Box<dyn Log>,
    term_index: u32,
    prefix: Vec<u8>,
    /// The first record of each term. It is `None` until a replay has seen them all, so a start reads the log only once.
    first_positions: RefCell<Option<BTreeMap<u32, LogPosition>>>,
}

impl TermLog {
    pub fn new(log: Box<dyn Log>, term_index: u32) -> Self {
        Self { log, term_index, prefix: encode_term_prefix(term_index), first_positions: RefCell::default() }
    }

    /// Makes all later appends and replays those of the term with `term_index`.
    pub fn set_term(&mut self, term_index: u32) {
        (self.term_index, self.prefix) = (term_index, encode_term_prefix(term_index));
    }

    /// Returns whether the selected term has a record.
    pub fn has_records(&self) -> bool {
        if self.first_positions.borrow().is_none() {
            self.replay(&mut |_, _| {});
        }
        self.first_positions
            .borrow()
            .as_ref()
            .is_some_and(|positions| positions.contains_key(&self.term_index))
    }

    /// Returns [`find_recovery_round`] for the terms before the selected one.
    pub fn find_earlier_recovery_round(&self) -> Option<(u32, Round)> {
        find_recovery_round(&*self.log, self.term_index)
    }
}

/// Returns the newest term before `end_index` with records, and the [`crate::Consensus::get_recovery_round`] that it has logged.
pub fn find_recovery_round(log: &dyn Log, end_index: u32) -> Option<(u32, Round)> {
    let mut newest = None;
    log.replay(&mut |_, bytes| {
        let (term_index, record) = split_term_prefix(bytes);
        let state = match Record::decode(record) {
            Record::Signing(state) => state,
            Record::Decision(decision) => decision.signing,
            _ => return,
        };
        if term_index < end_index && newest.is_none_or(|(index, _)| index <= term_index) {
            newest = Some((term_index, state.get_recovery_round()));
        }
    });
    newest
}

impl Log for TermLog {
    fn append(&mut self, parts: &[&[u8]]) -> LogPosition {
        let position = match self.term_index {
            0 => self.log.append(parts),
            _ => self.log.append(&[&[&self.prefix[..]], parts].concat()),
        };
        if let Some(positions) = self.first_positions.get_mut() {
            positions.entry(self.term_index).or_insert(position);
        }
        position
    }

    fn get_end(&self) -> LogPosition {
        self.log.get_end()
    }

    fn request_sync(&mut self) {
        self.log.request_sync();
    }

    fn get_durable_end(&self) -> LogPosition {
        self.log.get_durable_end()
    }

    fn read(&self, position: LogPosition) -> Option<Vec<u8>> {
        self.log.read(position).map(remove_term_prefix)
    }

    fn prepare_read(&self, position: LogPosition) -> Job<Option<Vec<u8>>> {
        let read_record = self.log.prepare_read(position);
        Box::new(|| read_record().map(remove_term_prefix))
    }

    /// A new term starts without reading the log.
    fn replay(&self, visit: &mut dyn FnMut(LogPosition, &[u8])) {
        if self
            .first_positions
            .borrow()
            .as_ref()
            .is_some_and(|positions| !positions.contains_key(&self.term_index))
        {
            return;
        }
        let mut first_positions = BTreeMap::new();
        self.log.replay(&mut |position, bytes| {
            let (term_index, record) = split_term_prefix(bytes);
            first_positions.entry(term_index).or_insert(position);
            if term_index == self.term_index {
                visit(position, record);
            }
        });
        self.first_positions.replace(Some(first_positions));
    }

    /// A validator that has forgotten a handover runs an earlier term for a while. It must keep the votes of the later one.
    fn release_before(&mut self, position: LogPosition) {
        let later_terms =
            self.first_positions.get_mut().iter().flat_map(|first| first.range(self.term_index + 1..));
        let limit = later_terms.map(|(_, first)| *first).fold(position, LogPosition::min);
        self.log.release_before(limit);
    }

    fn get_size_bytes(&self) -> u64 {
        self.log.get_size_bytes()
    }
}
