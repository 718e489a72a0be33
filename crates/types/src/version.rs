//! The independent versions of documents, disks, connections and the protocol.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::PublicKey;
use serde::{Deserialize, Serialize};

/// The `format_version` of the files that users keep, such as genesis and key files.
pub const DOCUMENT_VERSION: u16 = 1;
/// The layout of a validator's data directory. An older directory is migrated on start.
pub const DISK_VERSION: u16 = 3;
/// The message formats that this release speaks. A connection uses the highest that both ends support.
pub const WIRE_VERSIONS: RangeInclusive<u16> = 2..=5;

/// Selects every rule that decides the contents or the order of blocks. It is replicated state.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ProtocolVersion(pub u16);

impl ProtocolVersion {
    /// The rules of release 0.1.0.
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    /// The highest version that this release supports. New networks start with it.
    pub const LATEST: Self = Self(PROTOCOL_CONFIGS.len() as u16);

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the rules of this version, or `None` if this release does not support it.
    pub fn find_config(self) -> Option<&'static ProtocolConfig> {
        PROTOCOL_CONFIGS.get(usize::from(self.0).checked_sub(1)?)
    }

    /// Returns the rules of a version that was checked with [`Self::find_config`].
    pub fn get_config(self) -> &'static ProtocolConfig {
        self.find_config().expect("an unsupported protocol version is never activated")
    }
}

impl Default for ProtocolVersion {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The rules that differ between protocol versions. Code tests these fields, never a version number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProtocolConfig {
    pub version: ProtocolVersion,
    /// Whether the coin's permutation of the authors orders a whole commit. Otherwise older rounds come first.
    pub orders_commit_by_author: bool,
    /// Whether the leaders' own timestamps count for a commit's time. Otherwise only the last leader's parents do.
    pub takes_block_time_from_leaders: bool,
    /// A commit has at most this many batches of one author, and each of them once.
    pub max_author_batches_per_commit: Option<usize>,
    /// Whether old request records leave the state for volumes.
    pub seals_records: bool,
    /// Whether a batch with an invalid item is skipped whole. Otherwise its valid items are executed, and finding them
    /// costs several times as much as verifying the batch.
    pub voids_invalid_batches: bool,
    /// A commit starts another block once the entries and events of one reach this size. The last segment or group of
    /// items may pass it, by far less than the rest of a reply frame.
    pub block_limit_bytes: usize,
    /// Whether a commit executes equal `Item::Prove`s once.
    pub deduplicates_proofs: bool,
    /// Whether a cancellation reaches every shard before it settles, and stops resales, listings and redemptions.
    pub has_global_cancellation: bool,
    /// Whether an event's ranges fill small rows. Otherwise each issue rewrites all of them.
    pub has_paged_events: bool,
    /// Whether an expired request stays expired when its bucket moves, which allows `Refusal::Expired`.
    pub has_final_expiry: bool,
    /// Whether a channel message that does not decode stops the validator. Otherwise it is skipped and acknowledged.
    pub halts_on_undecodable_message: bool,
    /// Whether a seal without a quorum is given up in time. Otherwise no row expires until it ends.
    pub abandons_stale_seals: bool,
    /// Whether the size of a bucket includes its late records.
    pub counts_late_records: bool,
    /// Whether a move leaves a bucket's old records on the source, which seals them after the handoff.
    pub leaves_residues: bool,
    /// Whether the validators of a destination share the download of a bucket. It decides no block, but an older release
    /// relays no chunk.
    pub relays_chunks: bool,
    /// Whether a destination waits longer for its last eligible validators, the longer the copy has taken.
    pub scales_staging_grace: bool,
    /// Whether a move with a small backlog switches as soon as its copy is staged, without waiting for the source.
    pub switches_on_staging: bool,
    /// Whether a parked receipt starts a block if it would directly follow its request. Otherwise the entries do not tell
    /// it from a receipt that was applied at once, which leaves other records.
    pub separates_parked_receipts: bool,
    /// Whether the loads in the control state include those expected of sales that open soon.
    pub forecasts_sales: bool,
    /// The limits of forecasts treat a lower measured load as this cost per second.
    pub min_forecast_base_cost: u64,
    /// Loads include refused requests and reads instead of a forecast, and a plan may spread the seats of a sale.
    pub reports_demand: bool,
    /// The largest segment of a channel. A block that sends more makes several, which several authors can order.
    pub segment_limit_bytes: usize,
    /// Whether segments are relayed before their block is certified. It decides no block, but a committee must switch
    /// together, and an older release does not understand the messages.
    pub has_early_relay: bool,
    /// Whether an account has daily quotas on the state that it creates for free, and on the tickets that it is sent.
    pub has_state_quotas: bool,
    /// Whether a block may be signed before its decision. Its order then comes from the coin of its own round instead of
    /// the next, and its header depends on the consensus position.
    pub has_tentative_blocks: bool,
    /// Whether first receipts and the records of transfers leave out a digest that follows from their other fields.
    pub omits_implied_digests: bool,
    /// Whether grace periods, snapshots, seals and load control go on while ledger time is ahead of the clocks and stands still.
    pub has_shard_timer: bool,
    /// Whether the time of a copy counts for the grace period only as far as its size explains it.
    pub bounds_staging_grace: bool,
    /// Whether the records in the backlog of a move expire. Otherwise they stay until they are sent.
    pub expires_backlog_records: bool,
    /// Whether all shards refuse requests for a bucket whose parked receipts are over the backlog limit.
    pub bounds_parked_receipts: bool,
    /// Whether all shards refuse requests from and to a moving bucket whose deltas go to a channel over the backlog limit.
    pub bounds_move_deltas: bool,
    /// Whether a move is aborted if its destination's ledger time is ahead of its source's.
    pub aborts_moves_to_leading_shards: bool,
    /// Whether the limit on future ids follows the ledger time of a bucket's previous owners too.
    pub accepts_inherited_id_times: bool,
    /// Whether a last hop whose id is pruned on the counterparty's bucket sends its outcome to the sender's record.
    pub returns_pruned_outcomes: bool,
    /// Whether the receipts in transit at a restore are delivered over several commits. Otherwise the first delivers all.
    pub paces_restored_receipts: bool,
    /// Whether load reports are dropped while the channel to the control shard is half full.
    pub bounds_load_reports: bool,
    /// Whether a volume with records of a bucket that has left outlasts a jump of this shard's ledger time.
    pub keeps_volumes_of_moved_buckets: bool,
    /// Whether a residue is sealed from the watermark of its cut, however far the source's ledger time has advanced since.
    pub pins_residue_watermarks: bool,
    /// Whether a payout whose money returns frees its slot. Otherwise the slot stays paid.
    pub frees_returned_payouts: bool,
    /// Whether a payout of 0 uses a state unit only if it stores a new page. Otherwise each one does.
    pub charges_payout_pages: bool,
    /// Whether a recall that fails first repays what the issuer advanced for other refunds. Otherwise it refills the escrow.
    pub repays_escrow_advances: bool,
    /// Whether a hold of funds can be captured while its payer is frozen.
    pub captures_from_frozen_payers: bool,
    /// Whether the entry of a free ticket's failed `RefundClaim` lists its seat. Otherwise it equals that of a successful one.
    pub lists_seats_of_failed_free_claims: bool,
    /// Whether the control shard ignores the plans of a revoked planner key.
    pub ignores_revoked_planner: bool,
    /// Whether the issuer's bucket remembers a cancellation. Otherwise a shard that has not heard of it accepts another.
    pub rejects_repeated_cancellations: bool,
    /// Whether a revocation is kept until a new one needs its room. Otherwise ledger time, which may be ahead, prunes it.
    pub keeps_expired_revocations: bool,
    /// Whether only an author's newest committed vertex signals a version. Otherwise its highest signal counts for ever.
    pub replaces_version_signals: bool,
    /// Whether the parts of a split seat range merge once they are equal again.
    pub merges_seat_ranges: bool,
    /// Whether too many seat ranges are rejected as `RangeLimitExceeded`. Otherwise the code is `InvalidArgument`.
    pub has_range_limit_code: bool,
    /// Whether a recall is refused while another of its seat is in transit, and rejected at once if the ticket is void.
    pub serializes_recalls: bool,
    /// Whether some snapshots and all staged buckets get certified roots, and a header covers the digest of its commit.
    pub has_checkpoints: bool,
    /// Whether events have order rates, and a granted hold sends a `SeatGrant` to the buyer.
    pub has_order_rates: bool,
    /// Whether events can have draws, and the opening time of an account is stored.
    pub has_draws: bool,
    /// Whether proposals change the role keys, the parameters, the addresses and the shards.
    pub has_proposals: bool,
    /// Whether the returned offers of a listed ticket, or of an escrow that may be released, limit later legs.
    pub limits_failing_carts: bool,
    /// Whether a commit ends with no credit for sending a move's backlog. Otherwise that of a cart's timeout carries over.
    pub ends_backlog_credit_with_commit: bool,
    /// Whether a snapshot stores a large value outside buckets as several rows. Otherwise one row can exceed a frame.
    pub splits_large_rows: bool,
    /// Whether the keys of a retired shard can no longer announce an address.
    pub refuses_retired_keys: bool,
    /// Whether an order rate is divided among the shards that own a bucket. Otherwise every shard counts, even a retired one.
    pub shares_rates_among_owners: bool,
    /// Whether a source chooses the exporters of a move, and sends `Manifest` at once. Otherwise f+1 must attest first.
    pub sends_manifest_with_snapshot: bool,
    /// Whether a retry is refused while a rejected cart of its sender has a leg whose seats the same seller may not have back.
    pub orders_retries_after_returns: bool,
    /// Whether an issuer's order rate follows later openings, draws and presales. Otherwise only orders renew it.
    pub extends_issuer_rates: bool,
    /// Whether each commit reports what it has sent to hot shards, and their loads are at least that.
    pub reports_inflows: bool,
    /// Whether a shard keeps the hash chain of the segments that it has executed. Otherwise it only counts them.
    pub chains_received_segments: bool,
    /// Whether the record of a settled debit has the amount taken.
    pub records_debited_amounts: bool,
    /// Whether a rejection as `DuplicateReference` names the request that claims the reference.
    pub names_claimants: bool,
    /// Whether a handoff takes the timeouts of its bucket's carts along. Otherwise the former owner sends them.
    pub moves_cart_timeouts: bool,
    /// Whether a returned leg stops counting toward `max_holds_per_account`. Otherwise it counts for ever.
    pub frees_holds_of_failed_carts: bool,
    /// Whether refused orders start an automatic rate that the issuer's shard can execute. Otherwise only executed ones count.
    pub adapts_automatic_rates: bool,
    /// Whether a ledger time that stands still gains 1 ms per snapshot interval. Otherwise no new record is sealed.
    pub steps_standing_ledger_time: bool,
    /// Whether a restore keeps the certificate that proves inherited times, unless it discards that block.
    pub keeps_lead_certificate: bool,
    /// Whether a large introduction is sent in parts. Otherwise the governance must fit in one segment.
    pub splits_introductions: bool,
    /// Whether holders may claim refunds from the locked escrow of a closed issuer, although the event is not cancelled.
    pub refunds_closed_issuers: bool,
    /// Whether other senders can still give an account some tickets once its daily quota is used up.
    pub shares_gift_quotas: bool,
    /// Whether the operations that only execution reproduces wait until f+1 validators attest that the archive has checkpoints.
    pub awaits_restorable_archive: bool,
}

/// Indexed by version, from 1. The entry of a released version never changes.
const PROTOCOL_CONFIGS: &[ProtocolConfig] =
    &[PROTOCOL_1, PROTOCOL_2, PROTOCOL_3, PROTOCOL_4, PROTOCOL_5, PROTOCOL_6];

const PROTOCOL_1: ProtocolConfig = ProtocolConfig {
    version: ProtocolVersion::V1,
    orders_commit_by_author: false,
    takes_block_time_from_leaders: false,
    max_author_batches_per_commit: None,
    seals_records: false,
    voids_invalid_batches: false,
    block_limit_bytes: usize::MAX,
    deduplicates_proofs: false,
    has_global_cancellation: false,
    has_paged_events: false,
    has_final_expiry: false,
    halts_on_undecodable_message: false,
    abandons_stale_seals: false,
    counts_late_records: false,
    leaves_residues: false,
    relays_chunks: false,
    scales_staging_grace: false,
    switches_on_staging: false,
    separates_parked_receipts: false,
    forecasts_sales: false,
    min_forecast_base_cost: 25_000,
    reports_demand: false,
    segment_limit_bytes: 128 << 10,
    has_early_relay: false,
    has_state_quotas: false,
    has_tentative_blocks: false,
    omits_implied_digests: false,
    has_shard_timer: false,
    bounds_staging_grace: false,
    expires_backlog_records: false,
    bounds_parked_receipts: false,
    bounds_move_deltas: false,
    aborts_moves_to_leading_shards: false,
    accepts_inherited_id_times: false,
    returns_pruned_outcomes: false,
    paces_restored_receipts: false,
    bounds_load_reports: false,
    keeps_volumes_of_moved_buckets: false,
    pins_residue_watermarks: false,
    frees_returned_payouts: false,
    charges_payout_pages: false,
    repays_escrow_advances: false,
    captures_from_frozen_payers: false,
    lists_seats_of_failed_free_claims: false,
    ignores_revoked_planner: false,
    rejects_repeated_cancellations: false,
    keeps_expired_revocations: false,
    replaces_version_signals: false,
    merges_seat_ranges: false,
    has_range_limit_code: false,
    serializes_recalls: false,
    has_checkpoints: false,
    has_proposals: false,
    has_order_rates: false,
    has_draws: false,
    limits_failing_carts: false,
    ends_backlog_credit_with_commit: false,
    splits_large_rows: false,
    refuses_retired_keys: false,
    shares_rates_among_owners: false,
    sends_manifest_with_snapshot: false,
    orders_retries_after_returns: false,
    extends_issuer_rates: false,
    reports_inflows: false,
    chains_received_segments: false,
    records_debited_amounts: false,
    names_claimants: false,
    moves_cart_timeouts: false,
    frees_holds_of_failed_carts: false,
    adapts_automatic_rates: false,
    steps_standing_ledger_time: false,
    keeps_lead_certificate: false,
    splits_introductions: false,
    refunds_closed_issuers: false,
    shares_gift_quotas: false,
    awaits_restorable_archive: false,
};

const PROTOCOL_2: ProtocolConfig = ProtocolConfig {
    version: ProtocolVersion::V2,
    orders_commit_by_author: true,
    takes_block_time_from_leaders: true,
    max_author_batches_per_commit: Some(32),
    seals_records: true,
    voids_invalid_batches: true,
    block_limit_bytes: 8 << 20,
    deduplicates_proofs: true,
    has_global_cancellation: true,
    has_paged_events: true,
    has_final_expiry: true,
    halts_on_undecodable_message: true,
    abandons_stale_seals: false,
    counts_late_records: false,
    leaves_residues: false,
    relays_chunks: false,
    scales_staging_grace: false,
    switches_on_staging: false,
    separates_parked_receipts: false,
    min_forecast_base_cost: 25_000,
    reports_demand: false,
    forecasts_sales: false,
    segment_limit_bytes: 128 << 10,
    has_early_relay: false,
    has_state_quotas: false,
    has_tentative_blocks: false,
    omits_implied_digests: false,
    has_shard_timer: false,
    bounds_staging_grace: false,
    expires_backlog_records: false,
    bounds_parked_receipts: false,
    bounds_move_deltas: false,
    aborts_moves_to_leading_shards: false,
    accepts_inherited_id_times: false,
    returns_pruned_outcomes: false,
    paces_restored_receipts: false,
    bounds_load_reports: false,
    keeps_volumes_of_moved_buckets: false,
    pins_residue_watermarks: false,
    frees_returned_payouts: false,
    charges_payout_pages: false,
    repays_escrow_advances: false,
    captures_from_frozen_payers: false,
    lists_seats_of_failed_free_claims: false,
    ignores_revoked_planner: false,
    rejects_repeated_cancellations: false,
    keeps_expired_revocations: false,
    replaces_version_signals: false,
    merges_seat_ranges: false,
    has_range_limit_code: false,
    serializes_recalls: false,
    has_checkpoints: false,
    has_proposals: false,
    has_order_rates: false,
    has_draws: false,
    limits_failing_carts: false,
    ends_backlog_credit_with_commit: false,
    splits_large_rows: false,
    refuses_retired_keys: false,
    shares_rates_among_owners: false,
    sends_manifest_with_snapshot: false,
    orders_retries_after_returns: false,
    extends_issuer_rates: false,
    reports_inflows: false,
    chains_received_segments: false,
    records_debited_amounts: false,
    names_claimants: false,
    moves_cart_timeouts: false,
    frees_holds_of_failed_carts: false,
    adapts_automatic_rates: false,
    steps_standing_ledger_time: false,
    keeps_lead_certificate: false,
    splits_introductions: false,
    refunds_closed_issuers: false,
    shares_gift_quotas: false,
    awaits_restorable_archive: false,
};

const PROTOCOL_3: ProtocolConfig = ProtocolConfig {
    version: ProtocolVersion::V3,
    abandons_stale_seals: true,
    counts_late_records: true,
    leaves_residues: true,
    relays_chunks: true,
    scales_staging_grace: true,
    switches_on_staging: true,
    separates_parked_receipts: true,
    forecasts_sales: true,
    segment_limit_bytes: 24 << 10,
    has_early_relay: true,
    has_state_quotas: true,
    has_tentative_blocks: true,
    omits_implied_digests: true,
    ..PROTOCOL_2
};

const PROTOCOL_4: ProtocolConfig = ProtocolConfig {
    version: ProtocolVersion::V4,
    min_forecast_base_cost: 0,
    has_shard_timer: true,
    bounds_staging_grace: true,
    expires_backlog_records: true,
    bounds_parked_receipts: true,
    bounds_move_deltas: true,
    aborts_moves_to_leading_shards: true,
    accepts_inherited_id_times: true,
    returns_pruned_outcomes: true,
    paces_restored_receipts: true,
    bounds_load_reports: true,
    keeps_volumes_of_moved_buckets: true,
    pins_residue_watermarks: true,
    frees_returned_payouts: true,
    charges_payout_pages: true,
    repays_escrow_advances: true,
    captures_from_frozen_payers: true,
    lists_seats_of_failed_free_claims: true,
    ignores_revoked_planner: true,
    rejects_repeated_cancellations: true,
    keeps_expired_revocations: true,
    replaces_version_signals: true,
    ..PROTOCOL_3
};

const PROTOCOL_5: ProtocolConfig = ProtocolConfig {
    version: ProtocolVersion::V5,
    merges_seat_ranges: true,
    has_range_limit_code: true,
    serializes_recalls: true,
    has_checkpoints: true,
    has_order_rates: true,
    has_draws: true,
    has_proposals: true,
    reports_demand: true,
    ..PROTOCOL_4
};

const PROTOCOL_6: ProtocolConfig = ProtocolConfig {
    version: ProtocolVersion::V6,
    limits_failing_carts: true,
    ends_backlog_credit_with_commit: true,
    splits_large_rows: true,
    refuses_retired_keys: true,
    shares_rates_among_owners: true,
    sends_manifest_with_snapshot: true,
    orders_retries_after_returns: true,
    extends_issuer_rates: true,
    reports_inflows: true,
    chains_received_segments: true,
    records_debited_amounts: true,
    names_claimants: true,
    moves_cart_timeouts: true,
    frees_holds_of_failed_carts: true,
    adapts_automatic_rates: true,
    steps_standing_ledger_time: true,
    keeps_lead_certificate: true,
    splits_introductions: true,
    refunds_closed_issuers: true,
    shares_gift_quotas: true,
    awaits_restorable_archive: true,
    ..PROTOCOL_5
};

/// The configuration that every shard replicates. The operator changes it, at an epoch boundary.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SystemConfig {
    pub protocol_version: ProtocolVersion,
    /// The keys of revoked client credentials, each with its expiry in milliseconds, after which it may be forgotten.
    pub revoked_credentials: BTreeMap<PublicKey, u64>,
}
