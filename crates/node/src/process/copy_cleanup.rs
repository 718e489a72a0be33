//! Deletes the damaged files of a lost disk once the validator has recovered. If the recovery needs their space, it
//! deletes them earlier, once peers have shown that they are not the last copy.

use std::path::Path;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mojave_network::{Endpoint, Event, Peer};
use mojave_storage::DamagedCopies;
use mojave_sync::Message as SyncMessage;
use mojave_types::{CommitteeSize, Height, Micros, ValidatorId, ValidatorSet, decode, encode};
use mojave_validator::{PeerMessage, Validator};

use super::disk_watch::DiskWatch;
use super::input::Input;

const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the height up to which the sender of `message` has executed, if that shows one.
fn find_executed_height(message: PeerMessage) -> Option<Height> {
    match message {
        PeerMessage::Certificate(certificate) => Some(certificate.header.height),
        PeerMessage::Sync(message) => message.find_offered_height(),
        _ => None,
    }
}

/// Runs while the data directory is being opened, when there is no validator yet.
pub(super) struct EarlyCleanup<'a> {
    pub id: ValidatorId,
    pub committee_size: CommitteeSize,
    pub data_directory: &'a Path,
    pub endpoint: &'a mut Endpoint,
    pub inputs: &'a Receiver<Input>,
    pub is_stop_requested: bool,
}

impl EarlyCleanup<'_> {
    /// Returns false at once if a state of the size of `copies` fits beside them, and otherwise waits for the peers.
    pub fn should_delete(&mut self, copies: &DamagedCopies) -> Result<bool> {
        let space = DiskWatch::open(self.data_directory)?.poll_space(0).context("cannot measure the disk")?;
        if self.is_stop_requested || space.has_room_for_state(copies.size_bytes) {
            return Ok(false);
        }
        tracing::warn!(available_bytes = space.available_bytes, size_bytes = copies.size_bytes, height = %copies.stored_height,
            "the recovery needs the space of the damaged files; waiting until f+1 peers have this height");
        self.wait_for_holders(copies.stored_height.max(Height(1)))
    }

    /// Returns true once f+1 members have executed the block at `height`, or false if the process must stop. One of them is
    /// honest, so no signature needs verification.
    fn wait_for_holders(&mut self, height: Height) -> Result<bool> {
        let (mut holders, mut request_time) = (ValidatorSet::default(), Instant::now());
        while holders.len() < self.committee_size.weak_quorum() {
            if self.inputs.try_iter().any(|input| matches!(input, Input::Stop)) {
                self.is_stop_requested = true;
                return Ok(false);
            }
            if request_time <= Instant::now() {
                request_time = Instant::now() + REQUEST_INTERVAL;
                self.send_requests(height, holders);
            }
            let mut handle_event = |event: Event<'_>| {
                if let Event::Frame { from: Peer::Validator(from), bytes } = event
                    && from.shard == self.id.shard
                    && from != self.id
                    && decode(bytes).ok().and_then(find_executed_height) >= Some(height)
                {
                    holders.insert(from.index);
                }
            };
            self.endpoint
                .poll(Some(REQUEST_INTERVAL), &mut handle_event)
                .context("cannot poll the sockets")?;
        }
        Ok(true)
    }

    /// A peer has the certificate of a recent block, and a snapshot after an old one.
    fn send_requests(&mut self, height: Height, holders: ValidatorSet) {
        let (search_id, above) = (rand::random(), height - 1);
        let requests = [
            PeerMessage::GetCertificate { certified: above, executed: height },
            PeerMessage::Sync(SyncMessage::GetOffer { search_id, base: above, above, min_height: Height(0) }),
        ];
        let members = self.committee_size.members().iter();
        for index in members.filter(|index| *index != self.id.index && !holders.contains(*index)) {
            for request in &requests {
                let peer = Peer::Validator(ValidatorId { index, ..self.id });
                self.endpoint.send(peer, request.lane(), &encode(request));
            }
        }
        self.endpoint.flush();
    }
}

pub(super) struct CopyCleanup(pub Option<DamagedCopies>);

impl CopyCleanup {
    pub fn poll(&mut self, validator: &Validator, now: Micros) {
        let Some(status) = self.0.as_ref().map(|_| validator.get_status(now)) else { return };
        let Some(copies) = self.0.take_if(|_| status.is_ready) else { return };
        // A deletion waits for the disk. If it fails or is interrupted, the next start repeats it.
        std::thread::spawn(move || {
            if let Err(error) = copies.release(status.executed_height) {
                tracing::warn!(%error, "cannot release the damaged files");
            }
        });
    }
}
