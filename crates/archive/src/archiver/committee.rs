//! Blocking requests to single validators of one committee.

use std::collections::BTreeMap;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use mojave_crypto::Digest;
use mojave_network::{Endpoint, EndpointConfig, Event, Identity, Limits, LinkEmulation, Peer};
use mojave_types::archive::{ArchiveReply, ArchiveRequest, Backlog};
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::{ClientMessage, Height, Lane, ServerMessage, ValidatorId, decode, encode};

use super::shard::ShardContext;

/// The timeout doubles whenever no validator has sent a volume's pages.
const MIN_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Committee {
    endpoint: Endpoint,
    timeout: Duration,
    /// Per member, the time per page of its last reply, or `Duration::MAX` after a failure. The fastest is asked first.
    page_times: BTreeMap<ValidatorId, Duration>,
    backlogs: BTreeMap<ValidatorId, Backlog>,
}

/// Returns the valid and consecutive `nodes` from the one that covers `key`.
fn verify_nodes(root: &Digest, mut key: VolumeKey, nodes: Vec<ProvenPages>) -> Vec<ProvenPages> {
    let verify_node = |node: ProvenPages| {
        key = node.iter_from(key).last().filter(|_| node.verify(root, key))?.end;
        Some(node)
    };
    nodes.into_iter().map_while(verify_node).collect()
}

impl Committee {
    pub fn connect(context: &ShardContext, emulation: Option<LinkEmulation>) -> Result<Self> {
        let network = context.get_network().clone();
        let members = network.validators().filter(|id| id.shard == context.shard);
        let page_times = members.map(|id| (id, Duration::ZERO)).collect();
        let identity = Identity::Client(Some(context.credential.clone()));
        let config =
            EndpointConfig { network, identity, listener: None, emulation, limits: Limits::default() };
        Ok(Self {
            endpoint: Endpoint::new(config)?,
            timeout: MIN_TIMEOUT,
            page_times,
            backlogs: BTreeMap::new(),
        })
    }

    /// Receives messages until `extract` accepts one or `timeout` has passed.
    fn receive_reply<T>(
        &mut self,
        timeout: Duration,
        extract: impl Fn(ValidatorId, ServerMessage) -> Option<T>,
    ) -> Result<Option<T>> {
        let (deadline, mut reply) = (Instant::now() + timeout, None);
        while reply.is_none()
            && let Some(timeout) = deadline.checked_duration_since(Instant::now())
        {
            self.endpoint.flush();
            self.endpoint.poll(Some(timeout), &mut |event| {
                let Event::Frame { from: Peer::Validator(from), bytes } = event else { return };
                match decode(bytes) {
                    Ok(ServerMessage::Archive(ArchiveReply::Backlog(backlog))) => {
                        self.backlogs.insert(from, backlog);
                    }
                    Ok(message) if reply.is_none() => reply = extract(from, message),
                    _ => {}
                }
            })?;
        }
        Ok(reply)
    }

    /// Asks every member, and returns the backlogs that have arrived after `duration`. Late ones count for the next call.
    pub fn collect_backlogs(&mut self, duration: Duration) -> Result<BTreeMap<ValidatorId, Backlog>> {
        let frame = encode(&ClientMessage::Archive(ArchiveRequest::GetBacklog));
        self.page_times.keys().for_each(|id| self.endpoint.send(Peer::Validator(*id), Lane::Data, &frame));
        self.receive_reply(duration, |_, _| None::<()>)?;
        Ok(std::mem::take(&mut self.backlogs))
    }

    /// Returns the unverified blocks that `source` sends, if any.
    pub fn fetch_blocks(&mut self, source: ValidatorId, first_height: Height) -> Result<Vec<Vec<u8>>> {
        let frame = encode(&ClientMessage::GetBlocks { id: first_height.0, first_height });
        self.endpoint.send(Peer::Validator(source), Lane::Data, &frame);
        let reply = self.receive_reply(self.timeout, |from, message| {
            let (id, blocks) = match message {
                ServerMessage::Blocks { id, blocks } => (id, blocks),
                ServerMessage::BlocksUnavailable { id, .. } => (id, Vec::new()),
                _ => return None,
            };
            ((from, id) == (source, first_height.0)).then_some(blocks)
        })?;
        Ok(reply.unwrap_or_default())
    }

    /// Sends the verified pages of the volume, one index node at a time.
    pub fn fetch_volume(&mut self, root: Digest, sender: &SyncSender<Result<ProvenPages>>) -> Result<()> {
        let mut key = VolumeKey::MIN;
        while key != VolumeKey::MAX {
            for node in self.fetch_nodes(root, key)? {
                key = node.iter_from(key).last().map_or(key, |page| page.end);
                sender.send(Ok(node))?;
            }
        }
        Ok(())
    }

    /// Returns the verified pages of at least one index node, from the one that covers `key`.
    fn fetch_nodes(&mut self, root: Digest, key: VolumeKey) -> Result<Vec<ProvenPages>> {
        let frame = encode(&ClientMessage::Archive(ArchiveRequest::GetPages { root, key }));
        let mut sources: Vec<_> = self.page_times.keys().copied().collect();
        sources.sort_by_key(|source| self.page_times[source]);
        for source in sources {
            let (started_at, expected) = (Instant::now(), (source, root, key));
            self.endpoint.send(Peer::Validator(source), Lane::Data, &frame);
            let reply = self.receive_reply(self.timeout, |from, message| {
                let ServerMessage::Archive(ArchiveReply::Pages { root, key, nodes }) = message else {
                    return None;
                };
                ((from, root, key) == expected).then_some(nodes)
            })?;
            let nodes = verify_nodes(&root, key, reply.unwrap_or_default());
            let pages = nodes.iter().flat_map(|node| &node.pages);
            // A page starts with its first key.
            let new_page_count = pages.filter(|page| page[..] >= key.0[..]).count();
            let page_time = started_at.elapsed().checked_div(new_page_count as u32);
            self.page_times.insert(source, page_time.unwrap_or(Duration::MAX));
            if !nodes.is_empty() {
                self.timeout = (4 * started_at.elapsed()).clamp(MIN_TIMEOUT, self.timeout);
                return Ok(nodes);
            }
        }
        self.timeout = (2 * self.timeout).min(MAX_TIMEOUT);
        bail!("no validator has sent the pages of volume {root}")
    }
}
