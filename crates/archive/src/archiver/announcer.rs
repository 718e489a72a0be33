//! Tells validators what is stored, which spares them listings. An announcement may be lost.
//!
//! It has its own thread and connections, because the workers block on the store.

use std::sync::{Arc, mpsc};

use anyhow::Result;
use mojave_network::{LinkEmulation, Peer, Waker};
use mojave_types::archive::{Announcement, ArchiveRequest};
use mojave_types::{ClientCredential, ClientMessage, Lane, Network, ValidatorId, encode};

use super::committee::create_endpoint;

const MAX_QUEUED_ANNOUNCEMENTS: usize = 1 << 16;

#[derive(Clone)]
pub struct Announcer {
    sender: mpsc::SyncSender<(ValidatorId, Announcement)>,
    waker: Waker,
    /// Validators read both stores of a pair, so nothing counts as stored while the archiver writes only one.
    pub is_enabled: bool,
}

impl Announcer {
    pub fn start(
        network: Arc<Network>,
        credential: ClientCredential,
        emulation: Option<LinkEmulation>,
    ) -> Result<Self> {
        let mut endpoint = create_endpoint(network, Some(credential), emulation)?;
        let (sender, announcements) = mpsc::sync_channel(MAX_QUEUED_ANNOUNCEMENTS);
        let waker = endpoint.get_waker();
        std::thread::Builder::new().name("announcer".into()).spawn(move || {
            while endpoint.poll(None, &mut |_| {}).inspect_err(|error| tracing::error!("{error}")).is_ok() {
                for (validator, announcement) in announcements.try_iter() {
                    let message = ClientMessage::Archive(ArchiveRequest::Announce(announcement));
                    endpoint.send(Peer::Validator(validator), Lane::Data, &encode(&message));
                }
                endpoint.flush();
            }
        })?;
        Ok(Self { sender, waker, is_enabled: true })
    }

    pub fn send(&self, validator: ValidatorId, announcement: Announcement) {
        if self.is_enabled && self.sender.try_send((validator, announcement)).is_ok() {
            self.waker.wake();
        }
    }
}
