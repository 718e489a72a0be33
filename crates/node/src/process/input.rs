//! What other threads pass to the protocol thread.

use std::io::BufRead;
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::Result;
use mojave_network::Waker;
use mojave_validator::Completion;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::StandardInput;
use crate::FaultCommand;

pub(super) enum Input {
    Completion(Completion),
    Fault(FaultCommand),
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

    pub fn forward_standard_input(&self, mode: StandardInput) -> Result<()> {
        if mode == StandardInput::Ignored {
            return Ok(());
        }
        let inputs = self.clone();
        let forward = move || {
            let lines = std::io::stdin().lock().lines().map_while(Result::ok);
            for line in lines.filter(|line| mode == StandardInput::FaultCommands && !line.is_empty()) {
                match serde_json::from_str(&line) {
                    Ok(command) => inputs.send(Input::Fault(command)),
                    Err(error) => tracing::error!(line, %error, "invalid fault command"),
                }
            }
            inputs.send(Input::Stop);
        };
        std::thread::Builder::new().name("stdin".to_owned()).spawn(forward)?;
        Ok(())
    }
}
