//! The simulated clock and the events that are scheduled on it.

use std::collections::BTreeMap;
use std::rc::Rc;

use mojave_types::{Micros, ValidatorId};
use mojave_validator::JobQueue;

use crate::fault::{Fault, NodeIndex};

/// The true time at which every run starts.
pub const START_TIME: Micros = 1_800_000_000_000_000;

pub type Frame = Rc<Vec<u8>>;

/// What a validator process receives.
pub enum Input {
    Peer(ValidatorId, Frame),
    Client(usize, Frame),
}

impl Input {
    pub fn get_frame(&self) -> &Frame {
        let (Self::Peer(_, frame) | Self::Client(_, frame)) = self;
        frame
    }
}

pub enum Event {
    DeliverToNode(NodeIndex, Input),
    DeliverToClient {
        client: usize,
        from: ValidatorId,
        frame: Frame,
    },
    PollNode(NodeIndex),
    PollClient(usize),
    /// `incarnation` counts the starts of the node, so that a crash cancels its disk work.
    CompleteSync {
        node: NodeIndex,
        incarnation: u64,
    },
    RunJob {
        node: NodeIndex,
        incarnation: u64,
        queue: JobQueue,
    },
    ReleaseHeldMessages,
    Fault(Fault),
    /// These three repeat until the network is healed.
    DrawFault,
    StartAddition,
    AdvanceAddition,
    DrainShard(mojave_types::ShardId),
    DrawReplacement,
    AdvanceReplacement,
    /// Replaces `DeliverToNode` once two nodes can have one index, for the frame of a sender to a recipient.
    DeliverToPeer((NodeIndex, NodeIndex), Frame),
    SendRequest,
    ReadControlState,
}

pub struct Agenda {
    pub now: Micros,
    events: BTreeMap<(Micros, u64), Event>,
    pub scheduled_count: u64,
    /// How many of those deliver a message from one faulty validator to another.
    pub faulty_delivery_count: u64,
}

impl Agenda {
    pub fn new() -> Self {
        Self { now: START_TIME, events: BTreeMap::new(), scheduled_count: 0, faulty_delivery_count: 0 }
    }

    pub fn schedule_at(&mut self, time: Micros, event: Event) {
        self.scheduled_count += 1;
        self.events.insert((time.max(self.now), self.scheduled_count), event);
    }

    pub fn schedule_after(&mut self, delay: Micros, event: Event) {
        self.schedule_at(self.now.saturating_add(delay), event);
    }

    /// Loses every frame in transit.
    pub fn drop_deliveries(&mut self) {
        self.events.retain(|_, event| {
            !matches!(
                event,
                Event::DeliverToNode(..) | Event::DeliverToPeer(..) | Event::DeliverToClient { .. }
            )
        });
    }

    /// Advances the clock to the next event and returns it. If there is none until `deadline`, advances it to that.
    pub fn pop_until(&mut self, deadline: Micros) -> Option<Event> {
        let next = self.events.first_entry().filter(|entry| entry.key().0 <= deadline);
        self.now = next.as_ref().map_or(deadline, |entry| entry.key().0);
        next.map(|entry| entry.remove())
    }

    pub fn get_elapsed_ms(&self) -> u64 {
        (self.now - START_TIME) / 1000
    }
}

/// The pending poll of one process. An event whose time it no longer names is obsolete.
#[derive(Default)]
pub struct PollTimer(Option<Micros>);

impl PollTimer {
    pub fn request(&mut self, time: Micros, event: Event, agenda: &mut Agenda) {
        let time = time.max(agenda.now);
        if self.0.is_none_or(|pending| time < pending) {
            self.0 = Some(time);
            agenda.schedule_at(time, event);
        }
    }

    /// Returns whether the poll is due at `now`, and clears it if so.
    pub fn fire(&mut self, now: Micros) -> bool {
        self.0.take_if(|time| *time <= now).is_some()
    }
}
