//! Submits the operator's moves, each from a thread of its own, so that the fault schedule never waits for one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use mojave_client::Client;
use mojave_crypto::SecretKey;
use mojave_types::{BucketId, BucketMove, ControlView, Plan, PlanAction, PlanRejection};

const RETRY_DELAY: Duration = Duration::from_millis(100);
const PLAN_LIFETIME_MS: u64 = 60_000;

pub struct Operator {
    client: Client,
    secret_key: SecretKey,
    should_stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<Result<()>>>,
}

impl Operator {
    pub fn new(client: Client, secret_key: SecretKey) -> Self {
        Self { client, secret_key, should_stop: Arc::default(), threads: Vec::new() }
    }

    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Moves `bucket` to the least loaded other shard, as soon as it is not moving.
    pub fn start_move(&mut self, bucket: BucketId) {
        let (client, key, should_stop) =
            (self.client.clone(), self.secret_key.clone(), self.should_stop.clone());
        self.threads.push(std::thread::spawn(move || {
            submit_move(&client, &key, bucket, &should_stop)
                .with_context(|| format!("the operator's move of bucket {bucket} did not start"))
        }));
    }

    /// Returns the errors of the submissions that have ended.
    pub fn take_errors(&mut self) -> Vec<anyhow::Error> {
        let finished = self.threads.extract_if(.., |thread| thread.is_finished());
        finished.filter_map(|thread| thread.join().ok()?.err()).collect()
    }

    /// Ends the retries, and returns whether every submission has ended.
    pub fn stop(&self) -> bool {
        self.should_stop.store(true, Ordering::Relaxed);
        self.threads.is_empty()
    }
}

impl Drop for Operator {
    fn drop(&mut self) {
        self.stop();
    }
}

fn choose_route(view: &ControlView, shard_count: usize, bucket: BucketId) -> Option<BucketMove> {
    let mut loads = vec![0_u64; shard_count];
    for (owner, load) in view.ownership.owners.iter().zip(&view.loads) {
        *loads.get_mut(owner.index())? += u64::from(load.cost_per_s);
    }
    let source = view.ownership.get_owner(bucket);
    let destination =
        (0..shard_count).filter(|shard| *shard != source.index()).min_by_key(|shard| loads[*shard])?;
    Some(BucketMove { bucket, source, destination: mojave_types::ShardId(destination as u16) })
}

fn submit_move(
    client: &Client,
    secret_key: &SecretKey,
    bucket: BucketId,
    should_stop: &AtomicBool,
) -> Result<()> {
    let network = client.network();
    loop {
        let view = client.get_control_view().wait()?;
        let route =
            choose_route(&view, view.supported_versions.len(), bucket).context("there is no other shard")?;
        let rejection = if view.moves.iter().any(|status| status.route.bucket == bucket) {
            PlanRejection::Conflicting
        } else {
            let plan = Plan {
                number: view.next_plan_number,
                expires_at_ms: mojave_network::Clock::new().now() / 1000 + PLAN_LIFETIME_MS,
                action: PlanAction::Move(vec![route]),
            };
            let Some(rejection) = client.submit_plan(plan.sign(network, secret_key)).wait()?.rejection else {
                return Ok(());
            };
            rejection
        };
        let is_temporary =
            matches!(rejection, PlanRejection::Stale | PlanRejection::Conflicting | PlanRejection::Oversized);
        if !is_temporary || should_stop.load(Ordering::Relaxed) {
            bail!(rejection);
        }
        std::thread::sleep(RETRY_DELAY);
    }
}
