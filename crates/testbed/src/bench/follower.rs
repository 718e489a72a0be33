//! A thread that follows each shard's certified blocks as they appear, and can copy them to a file.
//!
//! It does not use `mojave-client`, because it knows which validators are faulty and must never wait for one of
//! them: the arrival times of blocks measure moves and commit gaps.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use borsh::BorshDeserialize;
use mojave_checker::{BlockPrefix, write_frame};
use mojave_network::{Clock, Endpoint, EndpointConfig, Event, Identity, Limits, Peer};
use mojave_types::{
    CertifiedBlock, ClientMessage, Height, Lane, Micros, Network, ServerMessage, ShardId, ValidatorId,
    ValidatorIndex, ValidatorSet, decode, encode,
};
use rayon::prelude::*;

use super::chain::Chain;
use crate::background_file::BackgroundFile;
use crate::local::host;
use crate::{Console, lock};

/// Without a new block for this long, the follower also asks the next validator.
const RETRY_TIMEOUT: Micros = 300_000;
/// The same for validators on other machines. Replies queue on the follower's link, and asking twice lengthens
/// that queue.
const REMOTE_RETRY_TIMEOUT: Micros = 2_000_000;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_TIMEOUT: Duration = Duration::from_millis(20);
const MIN_TURN_INTERVAL: Duration = Duration::from_millis(1);

/// Returns an endpoint for observing a network. What it sends is not delayed by link emulation.
pub fn open_observer_endpoint(network: &Arc<Network>) -> Result<Endpoint> {
    let limits = Limits { min_turn_interval: MIN_TURN_INTERVAL, ..Limits::default() };
    let config = EndpointConfig {
        network: network.clone(),
        identity: Identity::Client(None),
        listener: None,
        emulation: None,
        limits,
    };
    Ok(Endpoint::new(config)?)
}

/// Waits for frames, and returns those that decode.
pub fn receive_messages(
    endpoint: &mut Endpoint,
    timeout: Duration,
) -> Result<Vec<(ValidatorId, ServerMessage)>> {
    let mut messages = Vec::new();
    endpoint.flush();
    endpoint.poll(Some(timeout), &mut |event| {
        if let Event::Frame { from: Peer::Validator(from), bytes } = event {
            messages.extend(decode(bytes).ok().map(|message| (from, message)));
        }
    })?;
    Ok(messages)
}

struct Shared {
    chain: Mutex<Chain>,
    /// Per shard, the validators that may be asked. No set is empty.
    sources: Mutex<Vec<ValidatorSet>>,
    shards: Vec<ShardId>,
    should_verify: bool,
    should_stop: AtomicBool,
}

pub struct Follower {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<Result<()>>>,
}

impl Follower {
    /// `should_verify` is for a network whose Byzantine validators are unknown.
    pub fn start(
        network: &Arc<Network>,
        shards: Vec<ShardId>,
        clock: Clock,
        copy_path: Option<&Path>,
        cpus: &[usize],
        should_verify: bool,
    ) -> Result<Self> {
        // `shards` may have some that are yet to be added.
        let shard_count =
            shards.iter().map(|shard| shard.index() + 1).fold(network.shard_count(), usize::max);
        let mut chain = Chain::new(network.shard_count());
        chain.shards.resize(shard_count, Default::default());
        let shared = Arc::new(Shared {
            chain: Mutex::new(chain),
            sources: Mutex::new(vec![network.committee_size.members(); shard_count]),
            shards,
            should_verify,
            should_stop: AtomicBool::new(false),
        });
        let mut file = copy_path.map(BackgroundFile::create).transpose()?;
        let (network, thread_shared, cpus) = (network.clone(), shared.clone(), cpus.to_vec());
        let thread = std::thread::Builder::new().name("follower".into()).spawn(move || {
            host::pin_thread(&cpus)?;
            let result = follow_blocks(&network, &thread_shared, clock, file.as_mut());
            file.map_or(Ok(()), BackgroundFile::close).and(result)
        })?;
        Ok(Self { shared, thread: Some(thread) })
    }

    pub fn lock_chain(&self) -> MutexGuard<'_, Chain> {
        lock(&self.shared.chain)
    }

    /// `sources` must not be empty.
    pub fn set_sources(&self, shard: ShardId, sources: ValidatorSet) {
        lock(&self.shared.sources)[shard.index()] = sources;
    }

    pub fn is_following(&self, shard: ShardId) -> bool {
        self.shared.shards.contains(&shard)
    }

    /// Waits until each followed shard has reached its entry in `heights`. It fails if one makes no progress.
    pub fn wait_for_heights(&mut self, heights: &[Height], console: Console) -> Result<()> {
        for shard in self.shared.shards.clone() {
            let (mut followed_height, mut advanced_at) = (Height(0), Instant::now());
            while followed_height < heights.get(shard.index()).copied().unwrap_or_default() {
                let height = self.lock_chain().shards[shard.index()].get_height();
                if height > followed_height {
                    (followed_height, advanced_at) = (height, Instant::now());
                    continue;
                }
                ensure!(
                    advanced_at.elapsed() < CATCH_UP_TIMEOUT,
                    "no validator of shard {shard} serves block {} of {}",
                    height + 1,
                    heights[shard.index()]
                );
                console.interrupt.require_unset()?;
                self.require_running()?;
                std::thread::sleep(POLL_TIMEOUT);
            }
        }
        Ok(())
    }

    pub fn require_running(&mut self) -> Result<()> {
        if self.thread.as_ref().is_some_and(JoinHandle::is_finished) { self.stop() } else { Ok(()) }
    }

    pub fn stop(&mut self) -> Result<()> {
        self.shared.should_stop.store(true, Ordering::Relaxed);
        let join =
            |thread: JoinHandle<Result<()>>| thread.join().map_err(|_| anyhow!("the follower panicked"))?;
        self.thread.take().map_or(Ok(()), join)
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        // An error that matters was returned by `require_running` or `stop`.
        let _ = self.stop();
    }
}

#[derive(Clone, Copy, Default)]
struct Cursor {
    source: ValidatorIndex,
    /// `None` if the next request is due.
    asked_at: Option<Micros>,
}

fn is_valid_block(network: &Network, shard: ShardId, bytes: &[u8]) -> bool {
    decode::<CertifiedBlock>(bytes).is_ok_and(|block| {
        block.certificate.header.shard == shard && block.verify(network, &mut rand::rng()).is_ok()
    })
}

/// Waits for pages of blocks. With `should_verify`, each page ends before its first invalid block.
fn receive_blocks(
    endpoint: &mut Endpoint,
    network: &Network,
    should_verify: bool,
) -> Result<Vec<(ValidatorId, Vec<Vec<u8>>)>> {
    let mut pages = Vec::new();
    for (from, message) in receive_messages(endpoint, POLL_TIMEOUT)? {
        if let ServerMessage::Blocks { blocks, .. } = message {
            pages.push((from, blocks));
        }
    }
    if should_verify {
        pages.par_iter_mut().for_each(|(from, blocks)| {
            let first_invalid =
                blocks.par_iter().position_first(|block| !is_valid_block(network, from.shard, block));
            blocks.truncate(first_invalid.unwrap_or(usize::MAX));
        });
    }
    Ok(pages)
}

fn follow_blocks(
    network: &Arc<Network>,
    shared: &Shared,
    clock: Clock,
    mut file: Option<&mut BackgroundFile>,
) -> Result<()> {
    let mut endpoint = open_observer_endpoint(network)?;
    let (mut network, mut cursors) = (network.clone(), vec![Cursor::default(); lock(&shared.sources).len()]);
    let retry_timeout = if shared.should_verify { REMOTE_RETRY_TIMEOUT } else { RETRY_TIMEOUT };
    while !shared.should_stop.load(Ordering::Relaxed) {
        let (now, sources) = (clock.now(), lock(&shared.sources).clone());
        if let Some(grown) = network.find_grown_network() {
            endpoint.set_network(grown.clone());
            network = grown;
        }
        for &shard in shared.shards.iter().filter(|shard| shard.index() < network.shard_count()) {
            let (cursor, sources) = (&mut cursors[shard.index()], sources[shard.index()]);
            if !sources.contains(cursor.source)
                || cursor.asked_at.is_some_and(|time| now - time > retry_timeout)
            {
                let later = sources.iter().filter(|index| *index > cursor.source);
                *cursor =
                    Cursor { source: later.chain(sources.iter()).next().unwrap_or_default(), asked_at: None };
            }
            if cursor.asked_at.is_none() {
                let first_height = lock(&shared.chain).shards[shard.index()].get_height() + 1;
                let frame = encode(&ClientMessage::GetBlocks { id: first_height.0, first_height });
                endpoint.send(
                    Peer::Validator(ValidatorId { shard, index: cursor.source }),
                    Lane::Data,
                    &frame,
                );
                cursor.asked_at = Some(now);
            }
        }
        for (from, blocks) in receive_blocks(&mut endpoint, &network, shared.should_verify)? {
            if !lock(&shared.sources)[from.shard.index()].contains(from.index) {
                continue;
            }
            let (mut chain, received_at) = (lock(&shared.chain), clock.now());
            for block in blocks {
                let prefix = BlockPrefix::deserialize(&mut block.as_slice())
                    .with_context(|| format!("validator {from} sent a block that does not decode"))?;
                if prefix.certificate.header.height == chain.shards[from.shard.index()].get_height() + 1 {
                    if let Some(handover) =
                        mojave_types::Handover::from_block(&prefix.certificate, &prefix.events)
                    {
                        network
                            .add_handover(&handover)
                            .with_context(|| format!("validator {from} sent an invalid handover"))?;
                    }
                    chain.append_block(from.shard, prefix, received_at);
                    if let Some(file) = &mut file {
                        write_frame(&block, file).context("cannot write the blocks")?;
                    }
                    cursors[from.shard.index()] = Cursor { source: from.index, asked_at: None };
                }
            }
        }
    }
    Ok(())
}
