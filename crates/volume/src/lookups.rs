//! Fetches the witnesses of sealed records: from the disk or one validator of the sealing shard, and then
//! from all of its validators.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use mojave_types::volume::{ProvenPages, RecordWitness, SealedRange, VolumeKey};
use mojave_types::{BucketId, CommitteeSize, Micros, RequestKey, ValidatorId, ValidatorIndex};

use crate::file::Extent;
use crate::message::{Message, PageRequest};
use crate::output::{Outbox, Output};
use crate::server::Server;

const FIRST_SOURCE_TIMEOUT: Micros = 200_000;
const COMMITTEE_TIMEOUT: Micros = 1_000_000;
/// This many look-ups that timed out still accept a reply, so they succeed under any delay.
const MAX_TIMED_OUT_LOOKUPS: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    AskedOne(ValidatorId),
    AskedAll,
    TimedOut,
}

struct Lookup {
    bucket: BucketId,
    key: RequestKey,
    range: SealedRange,
    phase: Phase,
    deadline: Micros,
}

/// The caller bounds the rate of look-ups, and thereby the number of those that have not timed out.
pub(crate) struct Lookups {
    id: ValidatorId,
    committee_size: CommitteeSize,
    lookups: BTreeMap<VolumeKey, Lookup>,
    deadlines: BTreeSet<(Micros, VolumeKey)>,
    timed_out: VecDeque<VolumeKey>,
    started_count: usize,
}

impl Lookups {
    pub fn new(id: ValidatorId, committee_size: CommitteeSize) -> Self {
        let (lookups, deadlines, timed_out) = Default::default();
        Self { id, committee_size, lookups, deadlines, timed_out, started_count: 0 }
    }

    pub fn start(
        &mut self,
        (bucket, key): (BucketId, RequestKey),
        range: SealedRange,
        server: &mut Server,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        let request =
            PageRequest { root: range.root, key: VolumeKey::new(bucket, key), extent: Extent::Page };
        if self.lookups.get(&request.key).is_some_and(|lookup| lookup.phase != Phase::TimedOut) {
            return;
        }
        let mut source = self.id;
        if !server.start_read(self.id, request, outbox) {
            self.started_count += 1;
            let offset = 1 + self.started_count % (self.committee_size.0 - 1);
            let index = ValidatorIndex(((self.id.index.index() + offset) % self.committee_size.0) as u8);
            source = ValidatorId { shard: range.shard, index };
            outbox.send(source, Message::GetPages(request));
        }
        let deadline = now.saturating_add(FIRST_SOURCE_TIMEOUT);
        self.deadlines.insert((deadline, request.key));
        self.lookups
            .insert(request.key, Lookup { bucket, key, range, phase: Phase::AskedOne(source), deadline });
    }

    pub fn handle_reply(
        &mut self,
        from: ValidatorId,
        volume_key: VolumeKey,
        proof: Option<ProvenPages>,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        let Some(&Lookup { bucket, key, range, phase, deadline }) = self.lookups.get(&volume_key) else {
            return;
        };
        let is_valid = |proof: &ProvenPages| proof.is_single_page() && proof.verify(&range.root, volume_key);
        if let Some(proof) = proof.filter(is_valid) {
            self.lookups.remove(&volume_key);
            self.deadlines.remove(&(deadline, volume_key));
            let witness = Some(RecordWitness { bucket, key, end_ms: range.end_ms, proof });
            outbox.0.push(Output::LookedUp { bucket, key, witness });
        } else if phase == Phase::AskedOne(from) {
            self.advance_phase(volume_key, outbox, now);
        }
    }

    fn advance_phase(&mut self, volume_key: VolumeKey, outbox: &mut Outbox, now: Micros) {
        let lookup = self.lookups.get_mut(&volume_key).expect("a look-up with a deadline is not removed");
        self.deadlines.remove(&(lookup.deadline, volume_key));
        if let Phase::AskedOne(_) = lookup.phase {
            (lookup.phase, lookup.deadline) = (Phase::AskedAll, now.saturating_add(COMMITTEE_TIMEOUT));
            self.deadlines.insert((lookup.deadline, volume_key));
            let request = PageRequest { root: lookup.range.root, key: volume_key, extent: Extent::Page };
            let members = self.committee_size.members().iter();
            for to in members.map(|index| ValidatorId { shard: lookup.range.shard, index }) {
                if to != self.id {
                    outbox.send(to, Message::GetPages(request));
                }
            }
            return;
        }
        lookup.phase = Phase::TimedOut;
        outbox.0.push(Output::LookedUp { bucket: lookup.bucket, key: lookup.key, witness: None });
        self.timed_out.push_back(volume_key);
        if self.timed_out.len() > MAX_TIMED_OUT_LOOKUPS
            && let Some(oldest) = self.timed_out.pop_front()
            && self.lookups.get(&oldest).is_some_and(|lookup| lookup.phase == Phase::TimedOut)
        {
            self.lookups.remove(&oldest);
        }
    }

    pub fn poll(&mut self, outbox: &mut Outbox, now: Micros) {
        while let Some(&(deadline, volume_key)) = self.deadlines.first()
            && deadline <= now
        {
            self.advance_phase(volume_key, outbox, now);
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }
}
