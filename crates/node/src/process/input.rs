//! What other threads pass to the protocol thread.

use std::io::BufRead;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};

use anyhow::Result;
use mojave_network::Waker;
use mojave_validator::Completion;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

pub(super) enum Input {
    Completion(Completion),
    Stop,
}

/// The channel holds at most one completion per job, and the validator limits the jobs that it starts.
#[derive(Clone)]
pub(super) struct InputSender {
    sender: Sender<Input>,
    waker: Waker,
}

impl InputSender {
    pub fn new(waker: Waker) -> (Self, Receiver<Input>) {
        let (sender, receiver) = mpsc::channel();
        (Self { sender, waker }, receiver)
    }

    pub fn send(&self, input: Input) {
        // The receiver is gone only during shutdown.
        self.sender.send(input).ok();
        self.waker.wake();
    }

    pub fn forward_signals(&self) -> Result<()> {
        let mut signals = Signals::new([SIGTERM, SIGINT])?;
        let inputs = self.clone();
        let forward = move || signals.forever().for_each(|_| inputs.send(Input::Stop));
        std::thread::Builder::new().name("signals".to_owned()).spawn(forward)?;
        Ok(())
    }

    /// Stops the validator when standard input ends. Until then, it passes each line to `lines`.
    pub fn forward_standard_input(&self, lines: Option<SyncSender<String>>) -> Result<()> {
        let inputs = self.clone();
        let forward = move || {
            for line in std::io::stdin().lock().lines().map_while(Result::ok).filter(|line| !line.is_empty())
            {
                if lines.as_ref().is_some_and(|lines| lines.send(line).is_ok()) {
                    inputs.waker.wake();
                }
            }
            inputs.send(Input::Stop);
        };
        std::thread::Builder::new().name("stdin".to_owned()).spawn(forward)?;
        Ok(())
    }
}
