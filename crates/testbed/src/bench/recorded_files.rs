//! The files that a run writes beside its recording, and their check.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result};
use mojave_checker::{CheckInput, CheckResources, Frames, Mesh, read_frames};
use mojave_types::{Entry, Network};

use super::archived_blocks::ArchivedBlocks;
use super::recording::Recording;
use super::report::{Disruptions, Report, SampleSummary};
use super::seats::{SeatCounts, count_sold_seats};
use crate::load::{Sample, TrafficModel};
use crate::local::host;
use crate::workload::Workload;

/// The check sorts in the machine's memory divided by this, and beyond that on disk.
const SORT_MEMORY_DIVISOR: u64 = 4;
const READ_BUFFER_BYTES: usize = 1 << 18;

pub struct RecordedFiles {
    history_paths: Vec<PathBuf>,
    block_paths: Vec<PathBuf>,
    sample_paths: Vec<PathBuf>,
    archived: Option<ArchivedBlocks>,
}

/// Returns the files in `directories` that have `extension`, in sorted order.
pub fn list_files(directories: &[PathBuf], extension: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for directory in directories {
        let describe = || format!("cannot read {}", directory.display());
        for entry in fs::read_dir(directory).with_context(describe)? {
            paths.push(entry?.path());
        }
    }
    paths.retain(|path| path.extension().is_some_and(|actual| actual == extension));
    paths.sort();
    Ok(paths)
}

fn open_frames(paths: &[PathBuf]) -> Frames<'_> {
    Box::new(paths.iter().flat_map(|path| {
        let frames = match File::open(path) {
            Ok(file) => read_frames(BufReader::with_capacity(READ_BUFFER_BYTES, file)),
            Err(error) => Box::new(std::iter::once(Err(error))),
        };
        let name_file = move |error: io::Error| {
            io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
        };
        frames.map(move |frame| frame.map_err(name_file))
    }))
}

/// The input of the check. It counts the sold seats, so that no block is decoded again for that.
struct CountingInput<'a> {
    files: &'a RecordedFiles,
    model: TrafficModel,
    sold_seats: Mutex<SeatCounts>,
}

impl CheckInput for CountingInput<'_> {
    fn open_blocks(&self) -> Frames<'_> {
        Box::new(
            self.files
                .archived
                .iter()
                .flat_map(ArchivedBlocks::open_frames)
                .chain(open_frames(&self.files.block_paths)),
        )
    }

    fn open_history(&self) -> Frames<'_> {
        open_frames(&self.files.history_paths)
    }

    fn observe_entries(&self, entries: &[Entry]) {
        let counts = count_sold_seats(&self.model, entries);
        crate::lock(&self.sold_seats).merge(counts);
    }
}

impl RecordedFiles {
    pub fn new(directories: &[PathBuf], archived: Option<ArchivedBlocks>) -> Result<Self> {
        Ok(Self {
            history_paths: list_files(directories, "history")?,
            block_paths: list_files(directories, "blocks")?,
            sample_paths: list_files(directories, "samples")?,
            archived,
        })
    }

    /// Returns the summary of this machine's samples, and on machine 0 that of all.
    fn summarize_samples(
        &self,
        workload: &Workload,
        disruptions: &Disruptions,
        mesh: &Mesh,
    ) -> Result<SampleSummary> {
        let mut summary = SampleSummary::new(workload);
        for frame in open_frames(&self.sample_paths) {
            let samples: Vec<Sample> =
                borsh::from_slice(&frame?.into_bytes()?).context("cannot decode samples")?;
            samples.iter().for_each(|sample| summary.add_sample(sample, disruptions));
        }
        let total = Mutex::new(SampleSummary::new(workload));
        mesh.collect_on_first([&summary].into_iter().cloned(), |other| crate::lock(&total).merge(&other))?;
        summary.merge(&crate::lock(&total));
        Ok(summary)
    }

    /// Checks the files of all machines of `mesh`. On all but the first, the report counts only the own requests.
    pub fn build_report(
        &self,
        workload: &Workload,
        network: &Network,
        recording: &Recording,
        mesh: &Mesh,
        spill_directory: &Path,
    ) -> Result<Report> {
        let disruptions = Disruptions::new(network, recording);
        let samples = self.summarize_samples(workload, &disruptions, mesh)?;
        let resources = CheckResources {
            memory_bytes: host::get_memory_bytes() / SORT_MEMORY_DIVISOR,
            spill_directory: Some(spill_directory.to_owned()),
            ..CheckResources::default()
        };
        let input =
            CountingInput { files: self, model: TrafficModel::new(workload), sold_seats: Mutex::default() };
        let check = mojave_checker::check_input(network, &input, mesh, &resources)?;
        let mut seats = recording.seats;
        mesh.gather(*crate::lock(&input.sold_seats))?.into_iter().for_each(|counts| seats.merge(counts));
        Ok(Report::new(workload, &disruptions, &samples, seats, check))
    }
}
