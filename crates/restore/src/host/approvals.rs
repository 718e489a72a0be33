//! The signature round among hosts.
//!
//! A host that gives up blocks because they depend on a lost one must know that this block is lost. Dependencies have no cycle,
//! so below any cut that could be longer, some shard has a next commit that needs no lost block. If f+1 correct members of that
//! shard have its block, the plan lacks a quorum of their approvals.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mojave_crypto::{Digest, Signature};
use mojave_types::{Network, ShardId, ValidatorId, ValidatorIndex};

use super::POLL_INTERVAL;
use super::server::{HostState, Server};
use crate::progress::{RestoreProgress, lock};
use crate::protocol::create_approval_domain;

/// How long it waits for the approvals while the plan has no connection.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(60);

/// States that the plan with `digest` keeps all that this host could keep of the server's shard, or that its operator consents.
pub fn approve_plan(own: &Network, digest: &Digest, server: &Server) {
    server.approval.get_or_init(|| server.key.sign(&create_approval_domain(own), digest));
}

fn has_quorum(
    network: &Network,
    shard: ShardId,
    digest: &Digest,
    signatures: &[(ValidatorIndex, Signature)],
) -> bool {
    let domain = create_approval_domain(network);
    let valid = signatures.iter().filter(|(index, signature)| {
        let member = network.get_validator(ValidatorId { shard, index: *index });
        member.is_some_and(|member| member.public_key.verify(&domain, digest, signature))
    });
    BTreeSet::from_iter(valid.map(|(index, _)| index)).len() >= network.committee_size.quorum()
}

/// Fails unless 2f+1 members of each shard approve the plan with `digest`. The signer chooses the shards of its genesis.json, so
/// they are taken from `states`, the networks of this host's shards at the cut.
pub fn wait_for_approvals<'a>(
    (host, servers): (&HostState, &[Server]),
    (own, states): (&Network, impl Iterator<Item = &'a Network>),
    digest: &Digest,
    progress: &RestoreProgress,
) -> Result<()> {
    progress.set_stage("Waiting for the approvals of the other hosts")?;
    host.is_awaiting_approvals.store(true, Ordering::Release);
    let mut connected_at = Instant::now();
    while !host.has_all_approvals.load(Ordering::Acquire) {
        progress.require_active()?;
        if servers.iter().any(|server| server.is_connected.load(Ordering::Relaxed)) {
            connected_at = Instant::now();
        }
        ensure!(connected_at.elapsed() < RECONNECT_TIMEOUT, "it has ended before it sent the approvals");
        std::thread::sleep(POLL_INTERVAL);
    }
    let approvals = lock(&host.approvals).clone();
    for state in states {
        for shard in state.live_shards() {
            // This host's genesis.json may lack an added shard.
            let network = if shard.index() < own.shard_count() { own } else { state };
            ensure!(
                approvals
                    .get(&shard)
                    .is_some_and(|signatures| has_quorum(network, shard, digest, signatures)),
                "fewer than {} members of shard {shard} approve its cut",
                own.committee_size.quorum()
            );
        }
    }
    Ok(())
}
