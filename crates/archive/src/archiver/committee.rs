//! Blocking requests to single validators of one committee.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use mojave_crypto::Digest;
use mojave_network::{Endpoint, EndpointConfig, Event, Identity, Limits, LinkEmulation, Peer};
use mojave_types::archive::{ArchiveReply, ArchiveRequest, Backlog, UncertifiedSignature};
use mojave_types::volume::{ProvenPages, VolumeKey};
use mojave_types::{
    BlockId, CertifiedBlock, ClientCredential, ClientMessage, Height, Lane, Network, PreparedCertificate,
    ServerMessage, ShardId, ValidatorId, ValidatorSet, ValidatorStatus, decode, encode,
};

use crate::segments::{Certificates, verify_blocks};

/// The timeout doubles whenever no validator has sent a volume's pages or an uncertified block.
const MIN_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);
/// An incomplete frame has stalled after this long without a byte.
const PARTIAL_FRAME_TIMEOUT: Duration = Duration::from_secs(10);
/// It must be shorter than the 30 s for which step 1 of `docs/restore-before-protocol-5.md` watches the log.
pub const RECEIVING_LOG_INTERVAL: Duration = Duration::from_secs(10);

pub struct Committee {
    network: Arc<Network>,
    endpoint: Endpoint,
    /// See `ClientConfig::reports_clock`.
    pub reports_clock: bool,
    timeout: Duration,
    /// Per member, the time per page of its last reply, or `Duration::MAX` after a failure. The fastest is asked first.
    page_times: BTreeMap<ValidatorId, Duration>,
    backlogs: BTreeMap<ValidatorId, Backlog>,
    /// Each member's last list of the shard's volumes.
    volume_lists: BTreeMap<ValidatorId, Vec<Digest>>,
    /// The members that wait for the start record of this process's generation.
    starting_members: BTreeSet<ValidatorId>,
    /// Each member's last list, unverified.
    uncertified_signatures: BTreeMap<ValidatorId, Vec<UncertifiedSignature>>,
    /// Each member's last one, unverified.
    prepared_certificates: BTreeMap<ValidatorId, PreparedCertificate>,
    /// Each member's last one, unverified.
    certified_heights: BTreeMap<ValidatorId, Height>,
    /// Those that have sent `ArchiveReply::ReceivingFromPeers` since the last `log_receiving_members`.
    receiving_members: BTreeSet<ValidatorId>,
    /// When each member's `ArchiveReply::ReceivingFromPeers` was last logged.
    receiving_logged_at: BTreeMap<ValidatorId, Instant>,
}

pub fn create_endpoint(
    network: Arc<Network>,
    credential: Option<ClientCredential>,
    emulation: Option<LinkEmulation>,
) -> Result<Endpoint> {
    let (identity, limits) = (Identity::Client(credential), Limits::default());
    Ok(Endpoint::new(EndpointConfig { network, identity, listener: None, emulation, limits })?)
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
    pub fn connect(
        network: Arc<Network>,
        shard: ShardId,
        credential: Option<ClientCredential>,
        emulation: Option<LinkEmulation>,
    ) -> Result<Self> {
        let members = network.validators().filter(|id| id.shard == shard);
        Ok(Self {
            page_times: members.map(|id| (id, Duration::ZERO)).collect(),
            endpoint: create_endpoint(network.clone(), credential, emulation)?,
            network,
            reports_clock: false,
            timeout: MIN_TIMEOUT,
            backlogs: BTreeMap::new(),
            volume_lists: BTreeMap::new(),
            starting_members: BTreeSet::new(),
            uncertified_signatures: BTreeMap::new(),
            prepared_certificates: BTreeMap::new(),
            certified_heights: BTreeMap::new(),
            receiving_members: BTreeSet::new(),
            receiving_logged_at: BTreeMap::new(),
        })
    }

    fn shorten_timeout(&mut self, reply_latency: Duration) {
        self.timeout = (4 * reply_latency).clamp(MIN_TIMEOUT, self.timeout);
    }

    /// Receives messages until `extract` accepts one or `timeout` has passed.
    fn receive_reply<T>(
        &mut self,
        timeout: Duration,
        extract: impl Fn(ValidatorId, ServerMessage) -> Option<T>,
    ) -> Result<Option<T>> {
        Ok(self.receive_replies(timeout, extract)?.into_iter().next())
    }

    /// Waits for `self.timeout`, or up to `MAX_TIMEOUT` while bytes of a frame from `source` arrive. It logs the wait, since
    /// step 1 of `docs/restore-before-protocol-5.md` ends once the log is silent.
    fn receive_block_reply<T>(
        &mut self,
        source: ValidatorId,
        extract: impl Fn(ValidatorId, ServerMessage) -> Option<T>,
    ) -> Result<Option<T>> {
        let started_at = Instant::now();
        loop {
            let reply = self.receive_reply(MIN_TIMEOUT, &extract)?;
            let read_at = self.endpoint.get_partial_frame_time(source, Lane::Data);
            let is_receiving = read_at.is_some_and(|time| time.elapsed() < PARTIAL_FRAME_TIMEOUT);
            if reply.is_some()
                || started_at.elapsed() >= if is_receiving { MAX_TIMEOUT } else { self.timeout }
            {
                return Ok(reply);
            }
            tracing::warn!("still waiting for blocks from validator {source}");
        }
    }

    /// Like [`Self::receive_reply`], but also returns those that have arrived together with the first.
    pub fn receive_replies<T>(
        &mut self,
        timeout: Duration,
        extract: impl Fn(ValidatorId, ServerMessage) -> Option<T>,
    ) -> Result<Vec<T>> {
        let (deadline, mut replies) = (Instant::now() + timeout, Vec::new());
        while replies.is_empty()
            && let Some(timeout) = deadline.checked_duration_since(Instant::now())
        {
            self.endpoint.flush();
            let mut connected_peers = Vec::new();
            self.endpoint.poll(Some(timeout), &mut |event| {
                if let (Event::Connected(validator), true) = (&event, self.reports_clock) {
                    connected_peers.push(Peer::Validator(*validator));
                }
                let Event::Frame { from: Peer::Validator(from), bytes } = event else { return };
                match decode(bytes) {
                    Ok(ServerMessage::Archive(ArchiveReply::Backlog(backlog))) => {
                        self.backlogs.insert(from, backlog);
                    }
                    Ok(ServerMessage::Archive(ArchiveReply::Volumes(roots))) => {
                        self.volume_lists.insert(from, roots);
                    }
                    Ok(ServerMessage::Archive(ArchiveReply::AwaitsStartRecord(generation_id)))
                        if generation_id == self.network.compute_generation_id() =>
                    {
                        self.starting_members.insert(from);
                    }
                    Ok(ServerMessage::Archive(ArchiveReply::UncertifiedSignatures(signatures))) => {
                        self.uncertified_signatures.insert(from, signatures);
                    }
                    Ok(ServerMessage::Archive(ArchiveReply::PreparedCertificate(certificate))) => {
                        self.prepared_certificates.insert(from, *certificate);
                    }
                    Ok(ServerMessage::Archive(ArchiveReply::ReceivingFromPeers)) => {
                        self.receiving_members.insert(from);
                    }
                    Ok(message) => {
                        if let ServerMessage::Status { status, .. } = &message {
                            self.certified_heights.insert(from, status.certified_height);
                        }
                        replies.extend(extract(from, message));
                    }
                    Err(_) => {}
                }
            })?;
            connected_peers
                .into_iter()
                .for_each(|peer| mojave_client::report_clock(&mut self.endpoint, peer));
        }
        Ok(replies)
    }

    pub fn send_to_all(&mut self, request: ArchiveRequest) {
        self.broadcast_message(&ClientMessage::Archive(request));
    }

    fn broadcast_message(&mut self, message: &ClientMessage) {
        let frame = encode(message);
        self.page_times.keys().for_each(|id| self.endpoint.send(Peer::Validator(*id), Lane::Data, &frame));
    }

    /// Asks every member, and returns the statuses that arrive within `timeout`.
    pub fn collect_statuses(
        &mut self,
        timeout: Duration,
    ) -> Result<BTreeMap<ValidatorId, Box<ValidatorStatus>>> {
        self.broadcast_message(&ClientMessage::GetStatus { id: 0 });
        let (deadline, mut statuses) = (Instant::now() + timeout, BTreeMap::new());
        while statuses.len() < self.page_times.len()
            && let Some(timeout) = deadline.checked_duration_since(Instant::now())
        {
            statuses.extend(self.receive_replies(timeout, |from, message| {
                let ServerMessage::Status { status, .. } = message else { return None };
                Some((from, status))
            })?);
        }
        Ok(statuses)
    }

    /// Asks every member, and returns the backlogs that have arrived after `duration`. Late ones count for the next call.
    pub fn collect_backlogs(&mut self, duration: Duration) -> Result<BTreeMap<ValidatorId, Backlog>> {
        self.send_to_all(ArchiveRequest::GetBacklog);
        self.receive_reply(duration, |_, _| None::<()>)?;
        Ok(std::mem::take(&mut self.backlogs))
    }

    /// Asks every member for its status, and returns those whose reply to the previous call had reached `height`.
    pub fn poll_members_at_height(&mut self, height: Height) -> Vec<ValidatorId> {
        self.broadcast_message(&ClientMessage::GetStatus { id: 0 });
        let heights = std::mem::take(&mut self.certified_heights).into_iter();
        heights.filter(|(_, certified_height)| *certified_height >= height).map(|(id, _)| id).collect()
    }

    pub fn log_receiving_members(&mut self) {
        for from in std::mem::take(&mut self.receiving_members) {
            let logged_at = self.receiving_logged_at.get(&from);
            if logged_at.is_none_or(|time| time.elapsed() >= RECEIVING_LOG_INTERVAL) {
                tracing::info!("validator {from} is still receiving from its peers");
                self.receiving_logged_at.insert(from, Instant::now());
            }
        }
    }

    /// If a member waits for the start record, writes that with `record_start` and tells those that wait.
    pub fn confirm_start(&mut self, record_start: impl FnOnce() -> Result<()>) -> Result<()> {
        let members = std::mem::take(&mut self.starting_members);
        if !members.is_empty() {
            record_start()?;
            let request = ArchiveRequest::ConfirmStart(self.network.compute_generation_id());
            let frame = encode(&ClientMessage::Archive(request));
            members.into_iter().for_each(|id| self.endpoint.send(Peer::Validator(id), Lane::Data, &frame));
            self.endpoint.flush();
        }
        Ok(())
    }

    /// Returns the lists that have arrived since the last call.
    pub fn take_uncertified_signatures(&mut self) -> BTreeMap<ValidatorId, Vec<UncertifiedSignature>> {
        std::mem::take(&mut self.uncertified_signatures)
    }

    /// Returns the certificates that have arrived since the last call.
    pub fn take_prepared_certificates(&mut self) -> BTreeMap<ValidatorId, PreparedCertificate> {
        std::mem::take(&mut self.prepared_certificates)
    }

    /// Returns the block `id` with verified contents, from the first of `sources` that sends it.
    pub fn fetch_uncertified_block(&mut self, id: BlockId, sources: ValidatorSet) -> Result<CertifiedBlock> {
        let frame = encode(&ClientMessage::Archive(ArchiveRequest::GetUncertifiedBlock(id.height)));
        for index in sources.iter() {
            let (source, started_at) = (ValidatorId { shard: id.shard, index }, Instant::now());
            self.endpoint.send(Peer::Validator(source), Lane::Data, &frame);
            let extract_block = |_, message| {
                let ServerMessage::Archive(ArchiveReply::UncertifiedBlock(bytes)) = message else {
                    return None;
                };
                decode::<CertifiedBlock>(&bytes).ok().filter(|block| {
                    block.certificate.header.compute_id() == id && block.verify_contents().is_ok()
                })
            };
            if let Some(block) = self.receive_block_reply(source, extract_block)? {
                self.shorten_timeout(started_at.elapsed());
                return Ok(block);
            }
        }
        self.timeout = (2 * self.timeout).min(MAX_TIMEOUT);
        bail!("no validator has sent the uncertified block {}", id.height)
    }

    /// Returns the number of members that have answered an `ArchiveRequest::GetVolumes`.
    pub fn count_volume_lists(&self) -> usize {
        self.volume_lists.len()
    }

    /// Returns the roots that f+1 members name, in `backlogs` or in their lists of volumes. One of them is correct, so
    /// each root is that of a finished seal.
    pub fn list_authentic_roots(&self, backlogs: &BTreeMap<ValidatorId, Backlog>) -> BTreeSet<Digest> {
        let mut members = BTreeMap::<Digest, ValidatorSet>::new();
        for (validator, roots) in
            backlogs.iter().map(|(id, backlog)| (id, &backlog.roots)).chain(&self.volume_lists)
        {
            for root in roots {
                members.entry(*root).or_default().insert(validator.index);
            }
        }
        members.retain(|_, members| members.len() >= self.network.committee_size.weak_quorum());
        members.into_keys().collect()
    }

    /// Returns verified blocks from `first_height`, or none if none of `sources` sends any before `deadline`. It asks
    /// `reporter` first.
    pub fn fetch_blocks(
        &mut self,
        mut sources: Vec<ValidatorId>,
        reporter: ValidatorId,
        first_height: Height,
        deadline: Instant,
    ) -> Result<Vec<Vec<u8>>> {
        sources.sort_by_key(|source| (*source != reporter, self.page_times.get(source)));
        for source in sources.into_iter().take_while(|_| Instant::now() < deadline) {
            let (blocks, _) = self.request_blocks(source, first_height)?;
            if !blocks.is_empty()
                && verify_blocks(&self.network, source.shard, first_height, &blocks, Certificates::Verify)
                    .is_ok()
            {
                return Ok(blocks);
            }
        }
        Ok(Vec::new())
    }

    /// Returns the lowest height from `min_height` on of which `source` claims to have the block.
    pub fn find_first_block(&mut self, source: ValidatorId, min_height: Height) -> Result<Option<Height>> {
        let (blocks, next_height) = self.request_blocks(source, min_height)?;
        Ok(if blocks.is_empty() { next_height } else { Some(min_height) })
    }

    /// Returns the unverified blocks that `source` sends, or else the next height that it has, if any.
    fn request_blocks(
        &mut self,
        source: ValidatorId,
        first_height: Height,
    ) -> Result<(Vec<Vec<u8>>, Option<Height>)> {
        let frame = encode(&ClientMessage::GetBlocks { id: first_height.0, first_height });
        self.endpoint.send(Peer::Validator(source), Lane::Data, &frame);
        let reply = self.receive_block_reply(source, |from, message| {
            let (id, reply) = match message {
                ServerMessage::Blocks { id, blocks } => (id, (blocks, None)),
                ServerMessage::BlocksUnavailable { id, next_height } => (id, (Vec::new(), next_height)),
                _ => return None,
            };
            ((from, id) == (source, first_height.0)).then_some(reply)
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
    pub fn fetch_nodes(&mut self, root: Digest, key: VolumeKey) -> Result<Vec<ProvenPages>> {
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
                self.shorten_timeout(started_at.elapsed());
                return Ok(nodes);
            }
        }
        self.timeout = (2 * self.timeout).min(MAX_TIMEOUT);
        bail!("no validator has sent the pages of volume {root}")
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use mojave_types::testing::{build_genesis, derive_key, derive_validator_key};

    use super::*;

    /// Forwards the connections of `proxy` to `address`, with replies at up to 160 kB/s.
    fn run_slow_proxy(proxy: &TcpListener, address: &str) -> std::io::Result<()> {
        loop {
            let (mut client, mut server) = (proxy.accept()?.0, TcpStream::connect(address)?);
            let (mut reader, mut writer) = (client.try_clone()?, server.try_clone()?);
            std::thread::spawn(move || std::io::copy(&mut reader, &mut writer));
            std::thread::spawn(move || {
                let mut buffer = [0; 16_000];
                while let Ok(byte_count @ 1..) = server.read(&mut buffer)
                    && client.write_all(&buffer[..byte_count]).is_ok()
                {
                    std::thread::sleep(Duration::from_millis(100));
                }
            });
        }
    }

    #[test]
    fn page_of_blocks_is_awaited_while_its_bytes_arrive() {
        let [listener, proxy] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [address, proxy_address] =
            [&listener, &proxy].map(|socket| socket.local_addr().unwrap().to_string());
        std::thread::spawn(move || run_slow_proxy(&proxy, &address));
        let mut genesis = build_genesis(1, 4);
        genesis.committees[0].validators[0].address = proxy_address;
        let network = Arc::new(Network::new(genesis).unwrap());
        let source = network.validators().next().unwrap();
        let config = EndpointConfig {
            network: network.clone(),
            identity: Identity::Validator(source, derive_validator_key(source)),
            listener: Some(listener),
            emulation: None,
            limits: Limits { uses_datagrams: false, ..Limits::default() },
        };
        let mut endpoint = Endpoint::new(config).unwrap();
        let request = std::thread::spawn(move || {
            let credential = ClientCredential { secret_key: derive_key("operator"), signed: None };
            Committee::connect(network, source.shard, Some(credential), None)?
                .find_first_block(source, Height(1))
        });
        let reply = encode(&ServerMessage::Blocks { id: 1, blocks: vec![vec![0; 1 << 20]] });
        while !request.is_finished() {
            let mut clients = Vec::new();
            let mut collect_client = |event: Event<'_>| {
                if let Event::Frame { from, .. } = event {
                    clients.push(from);
                }
            };
            endpoint.poll(Some(Duration::from_millis(10)), &mut collect_client).unwrap();
            clients.into_iter().for_each(|client| endpoint.send(client, Lane::Data, &reply));
            endpoint.flush();
        }
        assert_eq!(request.join().unwrap().unwrap(), Some(Height(1)));
    }
}
