//! One thread per ordered job queue, and a pool for the jobs that read the archive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread::JoinHandle;

use anyhow::Result;
use mojave_types::storage::Job;
use mojave_validator::{Completion, JobQueue};

use super::input::{Input, InputSender};

const THREAD_NAMES: [(JobQueue, &str); 3] =
    [(JobQueue::Compute, "compute"), (JobQueue::Flush, "flush"), (JobQueue::Bulk, "bulk")];

/// No request waits for a flush or a copy, so they get a quarter of the protocol thread's share of a busy CPU.
const BACKGROUND_NICE_INCREMENT: i32 = 6;

/// They mostly wait for replies. They start on demand and end when idle.
const MAX_ARCHIVE_THREADS: usize = 64;

/// Dropping it waits for the running jobs and discards the queued ones, which a restart repeats.
#[derive(Default)]
pub(super) struct JobThreads {
    queues: BTreeMap<JobQueue, Sender<Job<Completion>>>,
    threads: Vec<JoinHandle<()>>,
    /// Its jobs only read, so nothing waits for them at the end.
    archive_pool: Option<(tokio::runtime::Runtime, InputSender)>,
    is_stopping: Arc<AtomicBool>,
}

fn lower_priority() {
    // On Linux the nice value belongs to the thread, and raising it needs no privilege.
    let _ = rustix::process::nice(BACKGROUND_NICE_INCREMENT);
}

impl JobThreads {
    pub fn spawn(inputs: &InputSender) -> Result<Self> {
        let mut jobs = Self::default();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder
            .max_blocking_threads(MAX_ARCHIVE_THREADS)
            .thread_name("archive")
            .on_thread_start(lower_priority);
        jobs.archive_pool = Some((builder.build()?, inputs.clone()));
        for (queue, name) in THREAD_NAMES {
            let (sender, receiver) = mpsc::channel::<Job<Completion>>();
            let (inputs, is_stopping, span) =
                (inputs.clone(), jobs.is_stopping.clone(), tracing::Span::current());
            let run_jobs = move || {
                let _span = span.entered();
                if queue != JobQueue::Compute {
                    lower_priority();
                }
                for job in receiver.iter().take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
                    inputs.send(Input::Completion(job()));
                }
            };
            jobs.threads.push(std::thread::Builder::new().name(name.to_owned()).spawn(run_jobs)?);
            jobs.queues.insert(queue, sender);
        }
        Ok(jobs)
    }

    pub fn submit_job(&self, queue: JobQueue, job: Job<Completion>) {
        if let (JobQueue::Archive, Some((pool, inputs))) = (queue, &self.archive_pool) {
            let (inputs, span) = (inputs.clone(), tracing::Span::current());
            pool.spawn_blocking(move || inputs.send(Input::Completion(span.in_scope(job))));
            return;
        }
        assert!(self.queues[&queue].send(job).is_ok(), "the thread of queue {queue:?} has panicked");
    }
}

impl Drop for JobThreads {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.queues.clear();
        self.archive_pool.take().into_iter().for_each(|(pool, _)| pool.shutdown_background());
        for thread in self.threads.drain(..) {
            // A thread that panicked has already printed why.
            thread.join().ok();
        }
    }
}
