//! Everything that a run measured, and the check of the history and block files beside it.

use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_checker::{BlockLog, CheckOptions, CheckReport, History};
use mojave_types::{Micros, Network};

use super::archived_blocks::ArchivedBlocks;
use super::chain::Chain;
use super::faults::FaultRecord;
use super::monitor::Measurements;
use crate::Console;
use crate::load::LoadResult;
use crate::local::host::CpuTime;

/// Figures from the operating system about a local network.
#[derive(Clone, Debug, Default)]
pub(crate) struct ResourceUsage {
    /// From the start to the end of the schedule.
    pub shard_cpu: Vec<CpuTime>,
    /// Until the last request ended.
    pub cpu_with_drain_s: f64,
    pub max_rss_bytes: u64,
    pub max_disk_bytes: u64,
    pub genesis_s: f64,
    pub cpu_count: usize,
    pub cpus_per_shard: usize,
}

/// Its encoding omits what only a local network has.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Recording {
    pub(crate) started_at: Micros,
    pub(crate) load: LoadResult,
    pub(crate) chain: Chain,
    pub(crate) measurements: Measurements,
    /// Why the final state or the last blocks are missing.
    pub(crate) error: Option<String>,
    #[borsh(skip)]
    pub(crate) faults: Vec<FaultRecord>,
    #[borsh(skip)]
    pub(crate) usage: Option<ResourceUsage>,
}

impl Recording {
    pub(crate) fn new(started_at: Micros, load: LoadResult, chain: Chain) -> Self {
        let measurements = Measurements::default();
        Self { started_at, load, chain, measurements, error: None, faults: Vec::new(), usage: None }
    }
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

pub fn read_file<T>(path: &Path, load: impl FnOnce(BufReader<File>) -> std::io::Result<T>) -> Result<T> {
    let result = File::open(path).map(BufReader::new).and_then(load);
    result.with_context(|| format!("cannot read {}", path.display()))
}

/// Checks the histories and blocks in `directories`, and the `archived` blocks.
pub fn check_files(
    network: &Arc<Network>,
    directories: &[PathBuf],
    archived: Option<ArchivedBlocks>,
    console: Console,
) -> Result<CheckReport> {
    console.progress.show_stage("Checking the history");
    let (history_paths, block_paths) =
        (list_files(directories, "history")?, list_files(directories, "blocks")?);
    let network = network.clone();
    let check = move || {
        let (mut history, mut blocks) = (History::default(), BlockLog::default());
        let (history_result, block_result) = rayon::join(
            || history_paths.iter().try_for_each(|path| read_file(path, |reader| history.load(reader))),
            || {
                archived.iter().try_for_each(|archived| archived.load_into(&mut blocks))?;
                block_paths.iter().try_for_each(|path| read_file(path, |reader| blocks.load(reader)))
            },
        );
        history_result.and(block_result)?;
        Ok(mojave_checker::check_history(&network, &history, &blocks, CheckOptions::default()))
    };
    console.run_interruptibly(check, || ())?
}
