//! One generator thread's output: its history and its finished samples, which go to files as the load runs.

use std::path::Path;

use anyhow::{Context, Result};
use mojave_checker::{History, write_frame};
use mojave_types::encode;

use super::Sample;
use crate::background_file::BackgroundFile;

pub struct ThreadOutput {
    pub history: History,
    pub samples: Vec<Sample>,
    history_file: BackgroundFile,
    sample_file: BackgroundFile,
}

impl ThreadOutput {
    pub fn create(directory: &Path, name: &str) -> Result<Self> {
        Ok(Self {
            history: History::default(),
            samples: Vec::new(),
            history_file: BackgroundFile::create(&directory.join(format!("{name}.history")))?,
            sample_file: BackgroundFile::create(&directory.join(format!("{name}.samples")))?,
        })
    }

    /// Passes `history` and `samples` to the threads that write them.
    pub fn flush(&mut self) -> Result<()> {
        self.history.drain_to(&mut self.history_file).context("cannot write the history")?;
        if !self.samples.is_empty() {
            write_frame(&encode(&self.samples), &mut self.sample_file).context("cannot write the samples")?;
            self.samples.clear();
        }
        Ok(())
    }

    pub fn close(mut self) -> Result<()> {
        let flushed = self.flush();
        self.history_file.close().and(self.sample_file.close()).and(flushed)
    }
}
