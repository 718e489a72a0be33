//! Repeats the queries of calls that wait for a change, within a share of the database's connections.

use std::time::Duration;

use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep_until};

const SLOT_TIMEOUT: Duration = Duration::from_secs(5);

pub struct LongPolls {
    /// They are separate, so that idle calls do not delay a reader that has entries to fetch.
    first_query_slots: Semaphore,
    repetition_slots: Semaphore,
    /// Hung queries hold the slots, so an outage of the index ends every wait for one.
    outage: Notify,
    interval: Duration,
}

impl LongPolls {
    pub fn new(slot_count: usize, interval: Duration) -> Self {
        Self {
            first_query_slots: Semaphore::new(slot_count),
            repetition_slots: Semaphore::new(slot_count),
            outage: Notify::new(),
            interval,
        }
    }

    /// Runs `query` until its result is not empty or `deadline` has passed, and returns the last result. It is `None`
    /// if the first query has no slot by `deadline` or within `SLOT_TIMEOUT`, whichever is later, or another call's error `is_outage`.
    pub async fn repeat_query<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        deadline: Instant,
        query: impl Fn() -> F,
        is_empty: impl Fn(&T) -> bool,
        is_outage: impl Fn(&E) -> bool,
    ) -> Result<Option<T>, E> {
        let slot_deadline = deadline.max(Instant::now() + SLOT_TIMEOUT);
        let slot = tokio::select! {
            biased;
            () = self.outage.notified() => return Ok(None),
            slot = self.first_query_slots.acquire() => slot,
            () = sleep_until(slot_deadline) => return Ok(None),
        };
        let report_error = |error: &E| {
            if is_outage(error) {
                self.outage.notify_waiters()
            }
        };
        let mut result = query().await.inspect_err(report_error)?;
        drop(slot);
        while is_empty(&result) && Instant::now() < deadline {
            sleep_until(deadline.min(Instant::now() + self.interval)).await;
            let _slot = tokio::select! {
                biased;
                slot = self.repetition_slots.acquire() => Some(slot),
                () = self.outage.notified() => None,
                () = sleep_until(deadline) => break,
            };
            result = query().await.inspect_err(report_error)?;
        }
        Ok(Some(result))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(100);

    /// Runs 100 polls whose third query has a result. Returns their query counts, and the most concurrent queries.
    async fn run_polls(timeout: Duration) -> (Vec<u32>, u32) {
        let (polls, deadline) = (LongPolls::new(8, INTERVAL), Instant::now() + timeout);
        let (active_count, max_active_count) = (Cell::new(0), Cell::new(0));
        let results = join_all((0..100).map(|_| async {
            let query_count = Cell::new(0);
            let query = || async {
                query_count.set(query_count.get() + 1);
                active_count.set(active_count.get() + 1);
                max_active_count.set(max_active_count.get().max(active_count.get()));
                tokio::time::sleep(INTERVAL).await;
                active_count.set(active_count.get() - 1);
                Ok::<_, ()>(query_count.get())
            };
            polls.repeat_query(deadline, query, |count| *count < 3, |_| true).await.unwrap().unwrap_or(0)
        }));
        (results.await, max_active_count.get())
    }

    #[tokio::test(start_paused = true)]
    async fn queries_take_turns_within_their_slots() {
        assert_eq!(run_polls(1000 * INTERVAL).await, (vec![3; 100], 16));
    }

    #[tokio::test(start_paused = true)]
    async fn polls_without_a_slot_report_a_database_that_hangs() {
        let (polls, start) = (LongPolls::new(2, INTERVAL), Instant::now());
        let query = || async {
            if start.elapsed().is_zero() {
                return Ok(());
            }
            tokio::time::sleep(50 * INTERVAL).await;
            Err(())
        };
        let results =
            join_all((0..100).map(|_| polls.repeat_query(start + 300 * INTERVAL, query, |_| true, |_| true)));
        assert_eq!(results.await, [Err::<Option<()>, ()>(()); 100]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_outage_ends_the_wait_for_a_first_slot() {
        for (is_outage, expected_count) in [(true, 18), (false, 0)] {
            let (polls, deadline) = (LongPolls::new(2, INTERVAL), Instant::now() + 300 * INTERVAL);
            let query = || async {
                tokio::time::sleep(INTERVAL).await;
                Err::<(), ()>(())
            };
            let results =
                join_all((0..20).map(|_| polls.repeat_query(deadline, query, |_| true, |_| is_outage))).await;
            assert_eq!(results.iter().filter(|result| **result == Ok(None)).count(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn poll_without_a_slot_returns_its_first_result_at_the_deadline() {
        let (query_counts, _) = run_polls(INTERVAL * 5 / 2).await;
        assert_eq!(query_counts.iter().filter(|count| **count == 1).count(), 92);
        assert_eq!(run_polls(Duration::ZERO).await, (vec![1; 100], 8));
    }
}
