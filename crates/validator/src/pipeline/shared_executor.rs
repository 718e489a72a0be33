//! An executor that a job may borrow for one commit.
//!
//! Any use of it meanwhile waits for that job, or runs it, and then sees the state after the commit, as it would during a
//! tentative one. So a use that is not deferred costs time, but is never wrong.

use std::borrow::Borrow;
use std::cell::OnceCell;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};

use mojave_execution::Executor;
use mojave_types::storage::allow_blocking_reads;
use mojave_types::volume::RecordWitness;
use mojave_types::{Item, ProtocolConfig};

use super::PendingBlock;

type LoanResult = Mutex<(Option<Box<Executor>>, Vec<PendingBlock>)>;
type LazyResult = LazyLock<LoanResult, Box<dyn FnOnce() -> LoanResult + Send>>;

/// The running job, and what was true before it and is needed meanwhile.
struct Loan {
    result: Arc<LazyResult>,
    protocol: &'static ProtocolConfig,
    frozen_before_ms: u64,
    state_bytes: u64,
}

impl Loan {
    fn wait_for_result(&self) -> MutexGuard<'_, (Option<Box<Executor>>, Vec<PendingBlock>)> {
        allow_blocking_reads(|| LazyLock::force(&self.result)).lock().expect("nothing panics under this lock")
    }
}

pub(crate) struct SharedExecutor {
    /// It is empty only during `loan`.
    executor: OnceCell<Box<Executor>>,
    loan: Option<Loan>,
}

impl SharedExecutor {
    pub fn new(executor: Executor) -> Self {
        Self { executor: Box::new(executor).into(), loan: None }
    }

    /// Returns the job that calls `execute`. [`Self::finish_loan`] must follow.
    pub(super) fn start_loan(
        &mut self,
        execute: impl FnOnce(&mut Executor) -> Vec<PendingBlock> + Send + 'static,
    ) -> impl FnOnce() + Send + 'static {
        let mut executor = self.executor.take().expect("the previous loan is finished");
        let (protocol, state_bytes) = (executor.get_protocol(), executor.estimate_state_bytes());
        let frozen_before_ms = executor.borrow_sealed().get_frozen_before_ms();
        let result: Arc<LazyResult> = Arc::new(LazyLock::new(Box::new(move || {
            let blocks = execute(&mut executor);
            Mutex::new((Some(executor), blocks))
        })));
        self.loan = Some(Loan { result: result.clone(), protocol, frozen_before_ms, state_bytes });
        move || _ = LazyLock::force(&result)
    }

    /// Waits for the job, and returns its blocks.
    pub(super) fn finish_loan(&mut self) -> Vec<PendingBlock> {
        let Some(loan) = self.loan.take() else { return Vec::new() };
        let (executor, blocks) = std::mem::take(&mut *loan.wait_for_result());
        executor.into_iter().for_each(|executor| self.executor = executor.into());
        blocks
    }

    fn find_running_loan(&self) -> Option<&Loan> {
        self.loan.as_ref().filter(|_| self.executor.get().is_none())
    }

    /// During a loan, it returns the rules of that commit.
    pub fn get_protocol(&self) -> &'static ProtocolConfig {
        self.find_running_loan().map_or_else(|| Executor::get_protocol(self), |loan| loan.protocol)
    }

    /// During a loan, it returns the size before that commit.
    pub fn estimate_state_bytes(&self) -> u64 {
        self.find_running_loan().map_or_else(|| Executor::estimate_state_bytes(self), |loan| loan.state_bytes)
    }

    /// Returns the witness that must precede `item`. During a loan, it waits only for an item with an old id.
    pub fn find_witness(&self, item: &Item) -> Option<&RecordWitness> {
        let time_ms = item.find_record_subject()?.0.id.timestamp_ms();
        let is_recent = self.find_running_loan().is_some_and(|loan| time_ms >= loan.frozen_before_ms);
        (!is_recent).then(|| self.borrow_sealed().find_witness(item))?
    }
}

impl Deref for SharedExecutor {
    type Target = Executor;

    #[inline]
    fn deref(&self) -> &Executor {
        self.executor.get_or_init(|| {
            let executor = self.loan.as_ref().and_then(|loan| loan.wait_for_result().0.take());
            executor.expect("the job returns the executor")
        })
    }
}

impl DerefMut for SharedExecutor {
    #[inline]
    fn deref_mut(&mut self) -> &mut Executor {
        let _: &Executor = self;
        self.executor.get_mut().expect("the dereference has filled the cell")
    }
}

impl Borrow<Executor> for SharedExecutor {
    fn borrow(&self) -> &Executor {
        self
    }
}
