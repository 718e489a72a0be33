//! One thread per ordered job queue, several for computation, and a pool for the jobs that read the archive.
//!
//! All have the protocol thread's priority: the moves that relieve a saturated shard wait for them. See
//! `journal/decisions/overload-backlog.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread::JoinHandle;

use anyhow::Result;
use mojave_types::storage::Job;
use mojave_validator::{Completion, JobQueue};

use super::input::{Input, InputSender};

/// Each queue, with the name and the number of its threads.
const THREADS: [(JobQueue, &str, usize); 4] = [
    (JobQueue::Compute, "compute", 4),
    (JobQueue::Execution, "execution", 1),
    (JobQueue::Flush, "flush", 1),
    (JobQueue::Bulk, "bulk", 1),
];

/// They mostly wait for replies. They start on demand and end when idle.
const MAX_ARCHIVE_THREADS: usize = 64;

struct Worker {
    jobs: Sender<Job<Completion>>,
    /// Its queued jobs and the running one.
    job_count: Arc<AtomicUsize>,
}

/// Dropping it waits for the running jobs and discards the queued ones, which a restart repeats.
#[derive(Default)]
pub(super) struct JobThreads {
    queues: BTreeMap<JobQueue, Vec<Worker>>,
    threads: Vec<JoinHandle<()>>,
    /// Its jobs only read, so nothing waits for them at the end.
    archive_pool: Option<(tokio::runtime::Runtime, InputSender)>,
    is_stopping: Arc<AtomicBool>,
}

impl JobThreads {
    pub fn spawn(inputs: &InputSender) -> Result<Self> {
        let mut jobs = Self::default();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.max_blocking_threads(MAX_ARCHIVE_THREADS).thread_name("archive");
        jobs.archive_pool = Some((builder.build()?, inputs.clone()));
        for (queue, name) in THREADS.into_iter().flat_map(|(queue, name, count)| vec![(queue, name); count]) {
            let job_count = Arc::new(AtomicUsize::new(0));
            let (sender, receiver) = mpsc::channel::<Job<Completion>>();
            jobs.queues.entry(queue).or_default().push(Worker { jobs: sender, job_count: job_count.clone() });
            let (inputs, is_stopping, span) =
                (inputs.clone(), jobs.is_stopping.clone(), tracing::Span::current());
            let run_jobs = move || {
                let _span = span.entered();
                for job in receiver.iter().take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
                    let completion = job();
                    job_count.fetch_sub(1, Ordering::Relaxed);
                    inputs.send(Input::Completion(completion));
                }
            };
            jobs.threads.push(std::thread::Builder::new().name(name.to_owned()).spawn(run_jobs)?);
        }
        Ok(jobs)
    }

    pub fn submit_job(&self, queue: JobQueue, job: Job<Completion>) {
        if let (JobQueue::Archive, Some((pool, inputs))) = (queue, &self.archive_pool) {
            let (inputs, span) = (inputs.clone(), tracing::Span::current());
            pool.spawn_blocking(move || inputs.send(Input::Completion(span.in_scope(job))));
            return;
        }
        // The first of several idle threads has the warmest caches, and the others then never touch their heaps.
        let worker = self.queues[&queue].iter().min_by_key(|worker| worker.job_count.load(Ordering::Relaxed));
        let worker = worker.expect("each queue has a thread");
        worker.job_count.fetch_add(1, Ordering::Relaxed);
        assert!(worker.jobs.send(job).is_ok(), "the thread of queue {queue:?} has panicked");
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
