//! Generates `sdk/test-vectors.json`, which pins the bytes that Rust and both SDKs sign and verify.
//!
//! After a deliberate change of the format, run this test with `UPDATE_TEST_VECTORS=1` and adapt the SDKs.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use mojave_crypto::{Digest, MerkleTree, SecretKey, Signature, hash_leaf};
use mojave_types::testing::{build_genesis, certify_header, derive_key, derive_validator_key};
use mojave_types::*;
use mojave_types::{CartLeg, CartReceipt, LegOffer, LegSale, OfferedSeat, SeatOrigin};
use serde_json::{Value as Json, json};
use sha2::{Digest as _, Sha512};

const SENDER: AccountId = AccountId([0xa1; 16]);
const OTHER: AccountId = AccountId([0xb2; 16]);
const EVENT: EventId = EventId { issuer: OTHER, number: 4_000_000_000 };
const TICKET: TicketId = TicketId { event: EVENT, seat: 17 };
const TERMS: TicketTerms = TicketTerms { face_price: 5000, royalty_bps: 1000, resale_cap: u64::MAX };
/// Not representable as a double.
const AMOUNT: Amount = (1 << 53) + 1;

fn encode_hex(value: &impl borsh::BorshSerialize) -> String {
    const_hex::encode(encode(value))
}

fn build_network() -> Network {
    let mut genesis = build_released_genesis();
    genesis.name = "vectors \"é\" 12345678901234567890".to_owned();
    genesis.parameters.fee_bps = 250;
    let promoter = PromoterAccount { bucket: BucketId(9), ticket_count: 10, extra_wallet_count: 0 };
    genesis.population = Some(Population {
        seed: u64::MAX - 1,
        wallet_count: 3,
        initial_balance: 7,
        promoter_accounts: vec![promoter],
    });
    Network::new(genesis).unwrap()
}

/// The SDKs' tests build the same list.
fn list_requests() -> Vec<Request> {
    let key = derive_key("sender").public_key();
    let range = SeatRange { first_seat: 1, seat_count: 500, terms: TERMS, opens_at_ms: 1_800_000_000_000 };
    let permit = mojave_types::ScanPermit {
        holder: SENDER,
        ticket: TICKET,
        scanner: OTHER,
        expires_at_ms: 1_800_000_060_000,
    };
    let span = mojave_types::SeatSpan { first_seat: 1, seat_count: 40 };
    let rules = mojave_types::SaleRules {
        max_tickets_per_account: Some(4),
        hold_ms: Some(8000),
        presale_ends_at_ms: None,
        escrow_until_ms: Some(1_800_000_060_000),
        refund_policy: Some(mojave_types::RefundPolicy::ResalePrice),
    };
    let operations = [
        Operation::OpenAccount { account: OTHER, key, recovery_key: None },
        Operation::Transfer { to: OTHER, amount: AMOUNT },
        Operation::IssueTickets { event_number: 7, range },
        Operation::ListTicket { ticket: TICKET, price: 6000 },
        Operation::CancelListing { ticket: TICKET },
        Operation::Purchase {
            seller: OTHER,
            event: EVENT,
            seats: SeatChoice::Named(vec![3, 17]),
            max_total: 10_000,
        },
        Operation::Purchase { seller: OTHER, event: EVENT, seats: SeatChoice::Any(8), max_total: 0 },
        Operation::TransferTicket { ticket: TICKET, to: OTHER },
        Operation::RedeemTicket { ticket: TICKET },
        Operation::CancelEvent { event_number: 7 },
        Operation::RefundTicket { ticket: TICKET },
        Operation::RotateKey { key, recovery_key: Some(key) },
        Operation::FreezeAccount,
        Operation::UnfreezeAccount,
        Operation::Payout {
            to: OTHER,
            amount: AMOUNT,
            slot: mojave_types::PayoutSlot {
                batch: mojave_types::PayoutBatchId([0xc3; 16]),
                index: 600,
                manifest_hash: u64::MAX,
                base_checksum: 2,
                payment_hash: 3,
            },
        },
        Operation::ScanTicket {
            token: Box::new(permit.sign(&build_network(), &derive_key("sender"))),
            gate: 4,
        },
        Operation::RepriceListing { ticket: TICKET, price: 6000 },
        Operation::SetSaleRules { event_number: 7, rules },
        Operation::AdmitAccounts { event_number: 7, accounts: vec![OTHER], is_admitted: true },
        Operation::UpdateSeats {
            event_number: 7,
            seats: span,
            face_price: Some(AMOUNT),
            opens_at_ms: None,
            is_withdrawn: Some(false),
        },
        Operation::SetRows { event_number: 7, first_seat: 1, row_lengths: vec![20, 300] },
        Operation::HoldSeats {
            event: EVENT,
            seats: SeatChoice::Adjacent { count: 4, within: Some(span) },
            max_total: 9,
        },
        Operation::Purchase { seller: OTHER, event: EVENT, seats: SeatChoice::Held(vec![3]), max_total: 9 },
        Operation::ReleaseSeats { event: EVENT, seats: vec![3, 17] },
        Operation::HoldFunds { to: OTHER, amount: AMOUNT, until_ms: 1_800_000_060_000 },
        Operation::CaptureFunds { payer: OTHER, hold: RequestId([0xc3; 16]), amount: AMOUNT },
        Operation::RecallTicket { ticket: TICKET, holder: OTHER, refund: 5000, premium: 1 },
        Operation::OpenControlledAccount {
            account: OTHER,
            key,
            controller: SENDER,
            restrictions: mojave_types::Restrictions { blocks_listings: true, ..Default::default() },
            recovery_key: Some(Box::new(key)),
        },
        Operation::AcceptController,
        Operation::DebitAccount { account: OTHER, amount: AMOUNT, allows_partial: true },
        Operation::ControlAccount {
            account: OTHER,
            action: mojave_types::AccountAction::VoidHolds { hold: None },
        },
        Operation::ControlAccount { account: OTHER, action: mojave_types::AccountAction::Close },
        Operation::ReleaseEscrow { event_number: 7 },
        Operation::SetOrderLimits {
            event_number: 7,
            limits: mojave_types::OrderLimits { orders_per_s: Some(2000), max_holds_per_account: None },
        },
        Operation::Cart {
            legs: vec![
                CartLeg::Purchase {
                    seller: OTHER,
                    event: EVENT,
                    seats: SeatChoice::Named(vec![3, 17]),
                    max_total: 9,
                },
                CartLeg::Payment { to: OTHER, amount: AMOUNT },
            ],
        },
        Operation::ListTicketForBuyer { ticket: TICKET, price: 6000, buyer: OTHER },
        Operation::ScheduleDraw {
            event_number: 7,
            schedule: mojave_types::DrawSchedule { closes_at_ms: 1000, starts_at_ms: 2000, ends_at_ms: 3000 },
        },
        Operation::SetResaleCap {
            event_number: 7,
            seats: mojave_types::SeatSpan { first_seat: 1, seat_count: 40 },
            resale_cap: AMOUNT,
        },
        Operation::ControlAccount {
            account: OTHER,
            action: mojave_types::AccountAction::ReleaseEscrow { event_number: 7 },
        },
    ];
    let build_request = |(operation, index): (Operation, u128)| Request {
        key: RequestKey { account: SENDER, id: RequestId::new(1_800_000_000_000, index) },
        expires_at_ms: (index % 2 == 1).then_some(1_800_000_060_000),
        reference: None,
        operation,
    };
    operations.into_iter().zip(0..).map(build_request).collect()
}

/// Covers every operation, receipt and rejection. Entries 0 to 2 are about the transfer: saved, settled, rejected.
fn list_entries(requests: &[Request]) -> Vec<Entry> {
    let build_entry = |request: &Request, step, status| Entry {
        key: request.key,
        digest: request.compute_digest(),
        account: SENDER,
        reference: matches!(step, Step::Receipt(ReceiptBody::Debited { .. })).then_some(
            mojave_types::Reference { id: mojave_types::ReferenceId([0xc3; 16]), code: 258, is_unique: true },
        ),
        step,
        status,
        balance_change: -(AMOUNT as i64),
        balance: 1,
        seats: Vec::new(),
    };
    let (transfer, purchase) = (&requests[1], &requests[5]);
    let (event, seat, amount, code) =
        (EVENT, Seat { number: 17, terms: TERMS }, AMOUNT, RejectCode::UnknownRecipient);
    let statuses = [Status::Saved, Status::Settled, Status::Rejected(RejectCode::InsufficientFunds)];
    let rejections = (0..=u8::MAX).map_while(|tag| decode(&[tag]).ok()).map(Status::Rejected);
    let mut entries: Vec<_> = statuses
        .into_iter()
        .chain(rejections)
        .map(|status| build_entry(transfer, Step::Replay, status))
        .collect();
    entries.extend(requests.iter().map(|request| {
        let step =
            Step::Request { expires_at_ms: request.expires_at_ms, operation: request.operation.clone() };
        build_entry(request, step, Status::Saved)
    }));
    let receipts = [
        ReceiptBody::Open { key: derive_key("sender").public_key(), recovery_key: None },
        ReceiptBody::Credit { amount },
        ReceiptBody::Ticket { event, seat },
        ReceiptBody::Order { event, seats: SeatChoice::Any(2), payment: amount },
        ReceiptBody::Delivery { event, seats: vec![seat, seat], change: amount },
        ReceiptBody::RefundClaim { event, seat },
        ReceiptBody::Refund { amount },
        ReceiptBody::Return { amount, code },
        ReceiptBody::ReturnTicket { event, seat, code },
        ReceiptBody::Royalty { amount },
        ReceiptBody::Fee { amount },
        ReceiptBody::Cancellation { event },
        ReceiptBody::Scan {
            ticket: TICKET,
            gate: 4,
            expires_at_ms: 5,
            public_key: derive_key("sender").public_key(),
        },
        ReceiptBody::SeatHold { event, seats: SeatChoice::Any(2), max_total: amount },
        ReceiptBody::SeatRelease { event, seats: vec![3] },
        ReceiptBody::Capture { hold: transfer.key.id, amount },
        ReceiptBody::Captured { amount },
        ReceiptBody::OpenControlled {
            key: derive_key("sender").public_key(),
            controller: OTHER,
            restrictions: Default::default(),
            recovery_key: None,
        },
        ReceiptBody::Debit { amount, allows_partial: true },
        ReceiptBody::Debited { amount },
        ReceiptBody::Control { action: mojave_types::AccountAction::SetController { controller: OTHER } },
        ReceiptBody::Recall { ticket: TICKET, refund: amount, premium: 1, escrowed: 2 },
        ReceiptBody::Recalled { event, seat },
        ReceiptBody::RecallReturn { event, amount, escrowed: 2, code },
    ];
    let origins = [
        SeatOrigin::Unsold,
        SeatOrigin::Held { until_ms: 5 },
        SeatOrigin::Listed { price: amount, is_reserved: true },
    ];
    let seats = origins.map(|origin| OfferedSeat { seat, origin }).to_vec();
    let sale = Some(LegSale { event, seats, royalty: 1, fee: 2, is_escrowed: false, is_counted: true });
    let offer = Box::new(LegOffer { leg_index: 1, account: OTHER, total: amount, sale });
    let cart_receipts = [
        CartReceipt::Leg { leg_index: 1, leg: Box::new(CartLeg::Payment { to: OTHER, amount }) },
        CartReceipt::LegOffer { offer: offer.clone() },
        CartReceipt::LegRefusal { leg_index: 1, code },
        CartReceipt::Timeout,
        CartReceipt::Settlement { offers: vec![*offer.clone()], reserved_amount: amount },
        CartReceipt::LegPayment { offer: offer.clone() },
        CartReceipt::LegReturn { offer },
    ];
    let rejection = Step::Receipt(ReceiptBody::Cart(CartReceipt::Rejection { leg_index: 1, code }));
    entries.push(build_entry(purchase, rejection, Status::Rejected(code)));
    entries.push(Entry { seats: vec![0], ..build_entry(purchase, Step::Replay, Status::Rejected(code)) });
    entries.extend(receipts.into_iter().chain(cart_receipts.map(ReceiptBody::Cart)).map(|body| Entry {
        seats: vec![3, 17],
        ..build_entry(purchase, Step::Receipt(body), Status::Settled)
    }));
    let seats = mojave_types::encode_debited_amount(AMOUNT);
    entries.push(Entry { seats, ..build_entry(purchase, Step::Replay, Status::Settled) });
    for is_expired in [false, true] {
        let seats = mojave_types::Claimant { request_id: purchase.key.id, is_expired }.encode_seats();
        let status = Status::Rejected(RejectCode::DuplicateReference);
        entries.push(Entry { seats, ..build_entry(transfer, Step::Replay, status) });
    }
    entries.push(build_entry(purchase, Step::Replay, Status::Saved));
    entries
}

/// Returns a signature whose R has a small-order component: valid under ZIP-215, and refused by OpenSSL and libsodium.
fn sign_with_torsion(network: &Network, key: &SecretKey, hash: Digest) -> Signature {
    let scalar_bytes = Sha512::digest(key.to_seed())[..32].try_into().unwrap();
    let secret = Scalar::from_bytes_mod_order(clamp_integer(scalar_bytes));
    let nonce = Scalar::from(123_456_789_u64);
    let commitment = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[1]).compress().0;
    let input =
        [&commitment[..], &key.public_key().0, &[44], b"mojave/block", &network.id.0, &hash.0].concat();
    let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(input).into());
    Signature([commitment, (nonce + challenge * secret).to_bytes()].concat().try_into().unwrap())
}

fn list_other_valid_proofs(network: &Network, proof: &OutcomeProof) -> Json {
    let header = &proof.certificate.header;
    let child = BlockHeader { height: header.height + 1, parent: header.compute_hash(), ..header.clone() };
    let by_descendant = Certificate {
        header: header.clone(),
        descendants: vec![child.clone()],
        ..certify_header(network, child)
    };
    let mut with_torsion = proof.certificate.clone();
    let key = derive_validator_key(ValidatorId { shard: header.shard, index: ValidatorIndex(0) });
    with_torsion.signatures[0] = sign_with_torsion(network, &key, header.compute_hash());
    let describe = |(name, certificate)| {
        let proof = OutcomeProof { certificate, proven: proof.proven.clone() };
        assert_eq!(proof.verify(network, &mut rand::rng()), Ok(()), "{name}");
        json!({"name": name, "proof": encode_hex(&proof)})
    };
    [("signed descendant", by_descendant), ("signature with torsion", with_torsion)]
        .map(describe)
        .to_vec()
        .into()
}

fn list_invalid_proofs(network: &Network, valid: &OutcomeProof) -> Json {
    type Mutation<'a> = (&'a str, &'a dyn Fn(&mut OutcomeProof));
    let other_network = Network::new(build_released_genesis()).unwrap();
    let header = &valid.certificate.header;
    let unrelated = BlockHeader { height: header.height + 1, ..header.clone() };
    let mutations: [Mutation; 12] = [
        ("changed status", &|proof| proof.proven.entry.status = Status::Settled),
        ("changed index", &|proof| proof.proven.path.index ^= 1),
        ("index beyond the path", &|proof| proof.proven.path.index |= 1 << 31),
        ("changed header", &|proof| proof.certificate.header.height += 1),
        ("unknown shard", &|proof| proof.certificate.header.shard = ShardId(2)),
        ("changed signature", &|proof| proof.certificate.signatures[2].0[40] ^= 1),
        ("repeated signature", &|proof| proof.certificate.signatures[1] = proof.certificate.signatures[0]),
        ("signer outside the committee", &|proof| proof.certificate.signers.0 |= 1 << 31),
        ("2f signatures", &|proof| {
            proof.certificate.signatures.pop();
            proof.certificate.signers = ValidatorSet::full(2);
        }),
        ("another committee", &|proof| {
            let sign = |index| {
                derive_validator_key(ValidatorId { shard: ShardId(0), index })
                    .sign(network.get_block_domain(header.shard), &header.compute_hash())
            };
            proof.certificate.signatures = proof.certificate.signers.iter().map(sign).collect();
        }),
        ("another network", &|proof| proof.certificate = certify_header(&other_network, header.clone())),
        ("unrelated descendant", &|proof| {
            proof.certificate.signatures = certify_header(network, unrelated.clone()).signatures;
            proof.certificate.descendants.push(unrelated.clone());
        }),
    ];
    let describe = |(name, mutate): Mutation| {
        let mut proof = valid.clone();
        mutate(&mut proof);
        assert!(proof.verify(network, &mut rand::rng()).is_err(), "{name}");
        json!({"name": name, "proof": encode_hex(&proof)})
    };
    mutations.map(describe).to_vec().into()
}

/// Returns two handovers after the block of `old`, a restore between them, and proofs by current and retired keys.
fn describe_handovers(original: &Network, old: &OutcomeProof) -> Json {
    use mojave_types::testing::{build_handover, build_restore, certify_in_term, replace_member};
    let (network, header) = (Network::new(original.genesis.clone()).unwrap(), &old.certificate.header);
    let create_header = |offset| BlockHeader { height: header.height + offset, ..header.clone() };
    for index in 0..2 {
        let id =
            mojave_types::ValidatorId { shard: header.shard, index: mojave_types::ValidatorIndex(index) };
        let last_header = create_header(1 + 2 * u64::from(index));
        network.add_handover(&build_handover(&network, last_header, replace_member(&network, id))).unwrap();
    }
    let restores = vec![build_restore(&[0, header.height.0 + 2], 1)];
    let restored =
        Network::new(mojave_types::Genesis { restores, ..network.build_current_genesis() }).unwrap();
    let encode_proof = |term, header| {
        encode_hex(&OutcomeProof {
            certificate: certify_in_term(&network, term, header),
            proven: old.proven.clone(),
        })
    };
    let (first, newest) = (network.get_first_term(header.shard), network.get_newest_term(header.shard));
    let restored_header = BlockHeader { epoch: restored.get_first_epoch(), ..create_header(5) };
    json!({
        "encoded": Vec::from_iter(network.iter_handovers(&[]).map(encode_hex)),
        "genesis_json": serde_json::to_string(&network.build_current_genesis()).unwrap(),
        "current_proof": encode_proof(newest, create_header(4)),
        "retired_proofs": [
            encode_proof(first, create_header(2)),
            encode_proof(first, BlockHeader { ledger_time_ms: header.ledger_time_ms + 1, ..header.clone() }),
        ],
        "restored_genesis_json": serde_json::to_string(&restored.genesis).unwrap(),
        "restored_proof": encode_proof(restored.get_first_term(header.shard), restored_header),
    })
}

/// Returns an added shard, proofs of it, and additions that must not count.
fn describe_added_shard(original: &Network, old: &OutcomeProof) -> Json {
    use mojave_types::testing::{
        build_handover, build_restore, certify_in_term, derive_validator_key, replace_member,
    };
    use mojave_types::{
        CONTROL_SHARD, Change, Genesis, Governance, Proposal, ShardAddition, ShardId, ShardStart,
        SignedProposal, ValidatorId, ValidatorIndex,
    };
    let (shard, size) = (ShardId(2), original.committee_size);
    let derive_member_key = |shard, index| derive_validator_key(ValidatorId { shard, index });
    let mut members = original.get_first_term(CONTROL_SHARD).committee.to_members();
    for (member, index) in members.iter_mut().zip(size.members().iter()) {
        member.public_key = derive_member_key(shard, index).public_key();
    }
    let protocol_version = mojave_types::ProtocolVersion::V5;
    let start = ShardStart { shard, generation: 0, protocol_version, records: Vec::new() };
    let changes = vec![Change::AddShard(ShardAddition { members, start })];
    let approve = |count| {
        let proposal = Proposal {
            network_id: original.id,
            number: 3,
            expires_at_ms: u64::MAX,
            changes: changes.clone(),
        };
        let mut signed = SignedProposal::new(proposal);
        size.members()
            .iter()
            .take(count)
            .for_each(|index| signed.add_approval(&derive_member_key(CONTROL_SHARD, index)));
        signed
    };
    let governance =
        Governance { additions: vec![approve(size.quorum())], ..Governance::for_genesis(&original.genesis) };
    let network = Network::new(Genesis { governance: Some(governance), ..original.genesis.clone() }).unwrap();
    let header = BlockHeader { shard, ..old.certificate.header.clone() };
    let hand_over = |shard| {
        let members = replace_member(&network, ValidatorId { shard, index: ValidatorIndex(0) });
        let last_header = BlockHeader { shard, height: header.height - 1, ..header.clone() };
        let handover = build_handover(&network, last_header, members);
        network.add_handover(&handover).unwrap();
        encode_hex(&handover)
    };
    let (own_handover, control_handover) = (hand_over(shard), hand_over(CONTROL_SHARD));
    let sign_applied = |shard, count| {
        let mut signed = approve(0);
        let (domain, digest) = (network.create_addition_domain(), signed.proposal.compute_digest());
        for key in size.members().iter().take(count).map(|index| derive_member_key(shard, index)) {
            signed.approvals.push(mojave_types::Approval {
                key: key.public_key(),
                signature: key.sign(&domain, &digest),
            });
        }
        // A repeated signature counts once.
        signed.approvals.extend(signed.approvals.clone());
        encode_hex(&signed)
    };
    let restores = vec![build_restore(&[0, 0, header.height.0 - 1], 1)];
    let restored = Network::new(Genesis { restores, ..network.build_current_genesis() }).unwrap();
    let encode_proof = |network: &Network| {
        let header = BlockHeader { epoch: network.get_first_epoch(), ..header.clone() };
        let certificate = certify_in_term(network, network.get_newest_term(shard), header);
        encode_hex(&OutcomeProof { certificate, proven: old.proven.clone() })
    };
    json!({
        "addition": encode_hex(&approve(size.quorum())),
        "applied_addition": sign_applied(ShardId(1), size.quorum()),
        "applied_addition_without_quorum": sign_applied(ShardId(1), size.quorum() - 1),
        "applied_addition_of_former_committee": sign_applied(CONTROL_SHARD, size.quorum()),
        "own_handover": own_handover,
        "control_handover": control_handover,
        "proof": encode_proof(&network),
        "restored_genesis_json": serde_json::to_string(&restored.genesis).unwrap(),
        "restored_proof": encode_proof(&restored),
    })
}

/// Returns a genesis with two restores that have kept the block of `kept`, and proofs from before and after them.
fn describe_restored_network(network: &Network, kept: &OutcomeProof) -> Json {
    let header = &kept.certificate.header;
    let child = BlockHeader { height: header.height + 1, parent: header.compute_hash(), ..header.clone() };
    let mut tree = HeaderTree::new(header);
    tree.push(&child);
    let path = tree.build_path(header.height, |_| Ok::<_, ()>(HeaderTree::new(header))).unwrap();
    let restore_twice = |seed| {
        let mut restores =
            [0, seed].map(|seed| mojave_types::testing::build_restore(&[0, child.height.0], seed));
        restores[1].manifest[1].kept_headers = tree.clone();
        Network::new(mojave_types::Genesis { restores: restores.into(), ..network.genesis.clone() }).unwrap()
    };
    let (restored, drill) = (restore_twice(1), restore_twice(2));
    let encode_proof = |network: &Network, header| {
        encode_hex(&OutcomeProof {
            certificate: certify_header(network, header),
            proven: kept.proven.clone(),
        })
    };
    let later = BlockHeader { height: child.height + 1, epoch: restored.get_first_epoch(), ..header.clone() };
    json!({
        "genesis_json": serde_json::to_string(&restored.genesis).unwrap(),
        "committee_records": Vec::from_iter(restored.shards().map(|shard| restored.find_record_hash(shard))),
        "path": encode_hex(&path),
        "fork_proof": encode_proof(network, BlockHeader { ledger_time_ms: 1, ..header.clone() }),
        "later_proof": encode_proof(&restored, later.clone()),
        "drill_proof": encode_proof(&drill, later),
    })
}

/// Returns a genesis with coin keys, a draw with its seed, and the admissions of some accounts.
fn describe_draw() -> Json {
    use mojave_types::{Draw, DrawSchedule, DrawSeed, SeedShare, create_draw_base};
    use rand::SeedableRng;

    let mut genesis = mojave_types::testing::build_genesis(1, 7);
    genesis.protocol_version = mojave_types::ProtocolVersion::V5;
    let secrets = mojave_crypto::coin::deal(7, 5, &mut rand_chacha::ChaCha20Rng::seed_from_u64(1));
    for (validator, secret) in genesis.committees[0].validators.iter_mut().zip(&secrets) {
        validator.coin_key = secret.public_key();
    }
    let network = Network::new(genesis).unwrap();
    let describe_event = |number| {
        let event = EventId { number, ..EVENT };
        let base = create_draw_base(&network, event);
        let shares = [0_u8, 2, 3, 5, 6].map(|index| (index, secrets[usize::from(index)].create_share(&base)));
        let elements = shares.map(|(index, (_, element))| (usize::from(index), element));
        let seed = DrawSeed {
            value: network.genesis.committees[0].create_coin_verifier().combine_shares(&base, &elements),
            closing_height: Height(9),
            shares: shares
                .map(|(index, (share, _))| SeedShare { index: ValidatorIndex(index), share: share.into() })
                .into(),
        };
        assert!(seed.verify(&network, event));
        let rank = seed.compute_rank(SENDER);
        let schedule = DrawSchedule {
            closes_at_ms: 1_800_000_000_000,
            starts_at_ms: 1_800_000_060_000,
            ends_at_ms: 1_880_000_000_000,
        };
        let draw = Draw { event, revision: 1, schedule, seed: Some(seed) };
        let opened_at_ms = schedule.closes_at_ms + u64::from(number % 2);
        let admitted_at_ms = draw.compute_admission_time_ms(SENDER, opened_at_ms);
        json!({"draw": draw, "opened_at_ms": opened_at_ms, "rank": rank, "admitted_at_ms": admitted_at_ms})
    };
    let encode_copy = |cut_height| {
        let source_coins = network.list_source_coins(Height(cut_height));
        serde_json::to_string(&mojave_types::Genesis {
            source_coins,
            protocol_version: mojave_types::ProtocolVersion::V5,
            ..mojave_types::testing::build_genesis(1, 7)
        })
        .unwrap()
    };
    json!({
        "genesis": encode_hex(&network.genesis),
        "admissions": Vec::from_iter((0..4).map(describe_event)),
        "copy_genesis_json": encode_copy(9),
        "earlier_copy_genesis_json": encode_copy(8),
    })
}

fn build_vectors() -> Json {
    let (network, key, requests) = (build_network(), derive_key("sender"), list_requests());
    let entries = list_entries(&requests);
    let tree = MerkleTree::new(entries.iter().map(|entry| hash_leaf(&encode(entry))).collect());
    let totals = Totals { sent: Value { money: u64::MAX, tickets: 2 }, ..Totals::default() };
    let header = BlockHeader {
        shard: ShardId(1),
        height: Height(42),
        ledger_time_ms: 1_800_000_000_123,
        entries_root: tree.root(),
        totals,
        ..BlockHeader::default()
    };
    let certificate = certify_header(&network, header);
    let prove = |index: usize| ProvenEntry { entry: entries[index].clone(), path: tree.build_path(index) };
    let describe_entry = |(index, entry): (usize, &Entry)| {
        let (status, rejection) = match entry.status {
            Status::Rejected(code) => (json!("rejected"), Some(code)),
            status => (json!(status), None),
        };
        let mut vector = json!({"proven_entry": encode_hex(&prove(index)), "request_id": entry.key.id, "digest": entry.digest,
            "status": status, "rejection": rejection, "seats": entry.get_seats()});
        if let Some(leg_index) = entry.get_rejected_leg_index() {
            vector["leg_index"] = json!(leg_index);
        }
        if let Some(amount) = entry.get_debited_amount() {
            vector["debited_amount"] = json!(amount.to_string());
        }
        vector
    };
    let describe_request = |request: &Request| {
        json!({"request_id": request.key.id, "expires_at_ms": request.expires_at_ms, "digest": request.compute_digest(),
            "signed": encode_hex(&request.clone().sign(&network, &key))})
    };
    let proof = OutcomeProof { certificate: certificate.clone(), proven: prove(0) };
    json!({
        "genesis_json": serde_json::to_string(&network.genesis).unwrap(),
        "genesis": encode_hex(&network.genesis),
        "draws": describe_draw(),
        "network_id": network.id,
        "seed": const_hex::encode(key.to_seed()),
        "public_key": key.public_key(),
        "requests": requests.iter().map(describe_request).collect::<Vec<_>>(),
        "certificate": encode_hex(&certificate),
        "entries": entries.iter().enumerate().map(describe_entry).collect::<Vec<_>>(),
        "other_valid_proofs": list_other_valid_proofs(&network, &proof),
        "handovers": describe_handovers(&network, &proof),
        "added_shard": describe_added_shard(&network, &proof),
        "restored": describe_restored_network(&network, &proof),
        "invalid_proofs": list_invalid_proofs(&network, &proof),
    })
}

#[test]
fn committed_vectors_match_the_rust_encoding() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/test-vectors.json");
    let vectors = build_vectors();
    if std::env::var_os("UPDATE_TEST_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    let committed: Json = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert!(committed == vectors, "the wire format changed; see the comment at the top of {}", file!());
}

fn build_released_genesis() -> mojave_types::Genesis {
    mojave_types::Genesis { protocol_version: mojave_types::ProtocolVersion::V1, ..build_genesis(2, 4) }
}
