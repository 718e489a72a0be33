//! The hashes of headers and rows after random traffic, as the release of each protocol computed them.

use std::collections::BTreeSet;

use mojave_crypto::Digest;
use mojave_crypto::coin::{CoinSecret, deal};
use mojave_types::checkpoint::CheckpointRoot;

use super::*;

impl Run {
    /// Returns a sender and an operation of `docs/controls.md`.
    pub(super) fn choose_control_operation(&mut self) -> (AccountId, Operation) {
        let (registrar, delegate) = (self.test.network.genesis.registrar, self.accounts[0]);
        let [sender, controller] =
            [(); 2].map(|()| if self.rng.random_bool(0.85) { registrar } else { delegate });
        let [blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing] =
            [(); 4].map(|()| self.rng.random_bool(0.2));
        let restrictions =
            Restrictions { blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing };
        let (account, event) = (self.choose_account(), self.choose_event());
        let build_action = |action| Operation::ControlAccount { account, action };
        let operation = match self.rng.random_range(0..24) {
            0..3 => return (account, Operation::AcceptController),
            3..5 => {
                let key = self.test.get_genesis_key(account).public_key();
                Operation::OpenControlledAccount {
                    account,
                    key,
                    controller,
                    restrictions,
                    recovery_key: None,
                }
            }
            5..9 => Operation::DebitAccount {
                account,
                amount: self.rng.random_range(0..11_000),
                allows_partial: self.rng.random(),
            },
            9 => build_action(AccountAction::VoidHolds { hold: None }),
            10..12 => build_action(AccountAction::Restrict { restrictions }),
            12 => build_action(AccountAction::Freeze),
            13..17 => build_action(AccountAction::Unfreeze),
            17 => build_action(AccountAction::Close),
            18..21 => build_action(AccountAction::Reopen),
            21 => build_action(AccountAction::SetController { controller }),
            _ => Operation::ControlAccount {
                account: event.issuer,
                action: AccountAction::ReleaseEscrow { event_number: event.number },
            },
        };
        (sender, operation)
    }

    /// Gives a tenth of the requests one of a few references, so that unique ones conflict.
    pub(super) fn choose_reference(&mut self) -> Option<Reference> {
        (self.has_controls && self.rng.random_bool(0.1)).then(|| Reference {
            id: ReferenceId([self.rng.random_range(0..4); 16]),
            code: self.rng.random_range(0..2),
            is_unique: self.rng.random(),
        })
    }

    /// Repeats the newest request that has a unique reference, under a new id.
    fn repeat_unique_request(&mut self) {
        let mut requests = self.requests.iter().map(|signed| &signed.request);
        let Some(request) =
            requests.rfind(|request| request.reference.is_some_and(|reference| reference.is_unique)).cloned()
        else {
            return;
        };
        let sender = request.key.account;
        let repetition =
            Request { reference: request.reference, ..self.test.build_request(sender, request.operation) };
        let signed = self.test.sign_with(repetition, &self.test.get_genesis_key(sender));
        let shard = self.test.get_control_view().ownership.get_owner(sender.bucket());
        self.test.commit(shard.0, vec![Item::Request(signed)]);
    }

    /// Commits the control shard's shares of the seed of a draw, whether or not that has closed.
    fn commit_draw_shares(&mut self, secrets: &[CoinSecret]) {
        let event = self.choose_event();
        let base = create_draw_base(&self.test.network, event);
        let items = (0..).zip(secrets).map(|(index, secret)| {
            (ValidatorIndex(index), Item::DrawShare { event, share: secret.create_share(&base).0.into() })
        });
        self.test.commit_from(0, items.collect());
    }

    fn attest_checkpoints(&mut self) {
        for shard in 0..self.shard_count {
            let status = self.test.get_executor(shard).get_checkpoint_status(ValidatorIndex(0));
            if let Some(height) = status.pending_height {
                let root =
                    CheckpointRoot { height, scope_digest: Digest([0; 32]), manifest_root: Digest([1; 32]) };
                let item = Item::Attestation(Attestation::Checkpoint(root));
                self.test
                    .commit_from(shard, [0, 1].map(|index| (ValidatorIndex(index), item.clone())).into());
            }
        }
    }
}

/// Adds controllers, references, the seeds of draws, checkpoints, a proposal and a handover to the traffic.
fn run_protocol_5_traffic(seed: u64, version: ProtocolVersion) -> Run {
    let secrets = deal(4, 3, &mut ChaCha8Rng::seed_from_u64(seed));
    let run = Run::with_genesis(seed, |genesis| {
        genesis.protocol_version = version;
        let validators = genesis.committees[0].validators.iter_mut();
        validators.zip(&secrets).for_each(|(validator, secret)| validator.coin_key = secret.public_key());
    });
    let mut run = Run { has_controls: true, ..run.start_sales() };
    run.test.attests_scanned_manifests = true;
    for step_index in 1..=STEP_COUNT {
        run.run_step();
        if step_index % 40 == 0 {
            run.repeat_unique_request();
            run.commit_draw_shares(&secrets);
            run.attest_checkpoints();
        }
        if step_index == STEP_COUNT / 2 {
            let parameters = Parameters { fee_bps: 400, ..run.test.network.genesis.parameters.clone() };
            run.test.propose_change(Change::SetParameters(parameters), &["operator"], 4).unwrap();
        }
    }
    run.test.drain();
    run.test.complete_handover();
    run.test.commit(1, vec![Item::Tick]);
    run
}

/// An operation of a later protocol than `version` must draw no random number here.
fn run_history(seed: u64, version: ProtocolVersion) -> TestNetwork {
    let mut run = if version >= ProtocolVersion::V5 {
        run_protocol_5_traffic(seed, version)
    } else {
        let mut run = Run::with_sales_under(seed, version);
        run.test.attests_scanned_manifests = true;
        (0..STEP_COUNT).for_each(|_| run.run_step());
        run
    };
    // Ledger time stands still, and then jumps.
    run.test.clock_lags_ms[1] += 540_000;
    (0..3).for_each(|_| run.test.wait_for_snapshots());
    run.test.now_ms += 3_600_000;
    (0..3).for_each(|_| run.test.wait_for_snapshots());
    run.test
}

/// Returns the networks of all seeds.
fn assert_histories_are_pinned(version: ProtocolVersion) -> Vec<TestNetwork> {
    let tests = Vec::from_iter((0..12).map(|seed| run_history(seed, version)));
    let mut lines = Vec::new();
    for (seed, test) in tests.iter().enumerate() {
        for (index, shard) in test.shards.iter().enumerate() {
            let header_hash = shard.blocks.last().unwrap().header.compute_hash();
            let rows = encode(&shard.primary.read_partitions(&shard.primary.live_partitions).0);
            lines.push(format!(
                "seed {seed}, shard {index}: header {header_hash}, rows {}",
                mojave_crypto::hash_bulk(&rows)
            ));
        }
    }
    mojave_fixtures::assert_fixture(&format!("protocol-{version}-histories"), lines);
    tests
}

fn get_variant_name(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}

/// Returns the names of the events, the rejection codes, and the operations, receipts and actions that were not rejected.
fn list_covered_variants(tests: &[TestNetwork]) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for block in tests.iter().flat_map(|test| &test.shards).flat_map(|shard| &shard.blocks) {
        names.extend(block.events.iter().map(get_variant_name));
        let is_seed = |event: &ShardEvent| matches!(event, ShardEvent::DrawReceived { draw, .. } if draw.seed.is_some());
        names.extend(block.events.iter().any(is_seed).then(|| "DrawSeed".to_owned()));
        names.extend(block.entries.iter().filter_map(|entry| match (&entry.step, entry.status) {
            (_, Status::Rejected(code)) => Some(get_variant_name(&code)),
            (Step::Request { operation, .. }, _) => Some(get_variant_name(operation)),
            (Step::Receipt(ReceiptBody::Control { action, .. }), _) => {
                Some(format!("AccountAction::{}", get_variant_name(action)))
            }
            (Step::Receipt(ReceiptBody::Cart(receipt)), _) => Some(get_variant_name(receipt)),
            (Step::Receipt(body), _) => Some(get_variant_name(body)),
            _ => None,
        }));
    }
    names
}

#[test]
fn protocol_3_history_format_is_pinned() {
    assert_histories_are_pinned(ProtocolVersion::V3);
}

#[test]
fn protocol_4_history_format_is_pinned() {
    assert_histories_are_pinned(ProtocolVersion::V4);
}

#[test]
fn protocol_5_history_format_is_pinned() {
    let tests = assert_histories_are_pinned(ProtocolVersion::V5);
    let covered = list_covered_variants(&tests);
    let expected = "Cart Settlement LegPayment LegReturn ListTicketForBuyer SetResaleCap \
        SetOrderLimits SeatGrant Oversubscribed HoldLimitExceeded ScheduleDraw DrawSeed BeforeAdmission \
        DuplicateReference ReferenceConflict OpenControlled AcceptController Debited AccountClosed AccountRestricted \
        AccountAction::VoidHolds AccountAction::Restrict AccountAction::Freeze AccountAction::Unfreeze \
        AccountAction::Close AccountAction::Reopen AccountAction::SetController AccountAction::ReleaseEscrow \
        CheckpointCertified BucketStaged ProposalApplied CommitteeEnded";
    let missing = Vec::from_iter(expected.split_whitespace().filter(|name| !covered.contains(*name)));
    assert!(missing.is_empty(), "the histories lack {missing:?}");
    tests.into_iter().for_each(TestNetwork::verify_history);
}
