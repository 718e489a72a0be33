//! Runs a faulty client against validators of the benchmark's own network, on a thread of its own.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use mojave_byzantine::FaultyClient;
use mojave_crypto::SecretKey;
use mojave_network::{Clock, Endpoint, EndpointConfig, Event, Identity, Limits, Peer};
use mojave_types::{
    ClientMessage, Height, Lane, Micros, Network, ServerMessage, ValidatorId, decode, encode,
};

/// Each endpoint has one connection to each target, and file descriptors of its own.
const ENDPOINT_COUNT: usize = 32;
const BURST_INTERVAL: Duration = Duration::from_millis(10);
/// The client draws other kinds of messages and another rate after this time.
const PHASE_DURATION: Micros = 2_000_000;

pub struct ClientFlood {
    /// Dropping it stops the thread.
    stop_sender: Sender<()>,
    thread: JoinHandle<io::Result<u64>>,
}

impl ClientFlood {
    pub fn start(network: Arc<Network>, targets: Vec<ValidatorId>) -> Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let builder = std::thread::Builder::new().name("client-flood".to_owned());
        Ok(Self {
            stop_sender,
            thread: builder.spawn(move || send_bursts(&network, &targets, &stop_receiver))?,
        })
    }

    /// Returns the number of replies.
    pub fn stop(self) -> Result<u64> {
        drop(self.stop_sender);
        self.thread.join().expect("a panic ends the process").context("the faulty client failed")
    }
}

fn send_bursts(
    network: &Arc<Network>,
    targets: &[ValidatorId],
    stop_receiver: &Receiver<()>,
) -> io::Result<u64> {
    let create_endpoint = |_| {
        let (network, identity, limits) = (network.clone(), Identity::Client(None), Limits::default());
        Endpoint::new(EndpointConfig { network, identity, listener: None, emulation: None, limits })
    };
    let mut endpoints = (0..ENDPOINT_COUNT).map(create_endpoint).collect::<io::Result<Vec<_>>>()?;
    let (clock, mut height, mut reply_count) = (Clock::new(), Height(0), 0);
    for phase in 0.. {
        let population = network.genesis.population.as_ref();
        let account =
            population.map_or(network.genesis.registrar, |population| population.get_wallet_id(phase));
        // The key controls no account, because the checker accepts only requests of the recorded history.
        let secret_key = SecretKey::from_seed(&rand::random());
        let mut client = FaultyClient::new(network.clone(), account, secret_key, phase.into());
        let phase_end = clock.now() + PHASE_DURATION;
        while clock.now() < phase_end {
            if stop_receiver.recv_timeout(BURST_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                return Ok(reply_count);
            }
            let probe = (0, ClientMessage::ProbeHeight { id: 0 });
            for (connection, message) in client.compose_burst(height, clock.now()).into_iter().chain([probe])
            {
                let (endpoint, frame) = (&mut endpoints[connection % ENDPOINT_COUNT], encode(&message));
                targets.iter().for_each(|target| endpoint.send(Peer::Validator(*target), Lane::Data, &frame));
            }
            for endpoint in &mut endpoints {
                endpoint.flush();
                endpoint.poll(Some(Duration::ZERO), &mut |event| {
                    let Event::Frame { bytes, .. } = event else { return };
                    reply_count += 1;
                    if let Ok(ServerMessage::Height { executed, .. }) = decode(bytes) {
                        height = executed;
                    }
                })?;
            }
        }
    }
    Ok(reply_count)
}
