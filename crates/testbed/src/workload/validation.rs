//! Range and consistency checks of a parsed workload.

use anyhow::{Context, Result, ensure};
use mojave_types::{BUCKET_COUNT, MAX_COMMITTEE_SIZE, WALLET_ROW_BYTES};

use super::{Fault, Phase, ShardSelector, ValidatorSelector, Workload};

/// Times within a run are stored as 32-bit milliseconds, and the report has a row per second.
const MAX_TIME_S: f64 = 86_400.0;
const MAX_RATE: f64 = 1e8;
const MAX_ZIPF_EXPONENT: f64 = 100.0;
const MAX_ADMISSION_DURATION_S: f64 = 86_400.0;
const MAX_DELAY_MS: f64 = 60_000.0;
const MAX_GATEWAY_COUNT: usize = 64;
const MAX_PROMOTER_ACCOUNTS: u64 = 1_000_000;
/// Shares such as 0.1, 0.2 and 0.7 do not add up to exactly 1 in floating point.
const SHARE_TOLERANCE: f64 = 1e-9;

fn require_range(name: &str, value: f64, max: f64) -> Result<()> {
    ensure!((0.0..=max).contains(&value), "{name} must be 0 to {max}, got {value}");
    Ok(())
}

fn require_weights<const N: usize>(name: &str, weights: [f64; N], is_used: bool) -> Result<()> {
    let total: f64 = weights.iter().sum();
    ensure!(
        total.is_finite() && weights.iter().all(|weight| *weight >= 0.0),
        "the weights of {name} must be finite and at least 0, got {weights:?}"
    );
    ensure!(
        !is_used || total > 0.0,
        "{name} needs a weight above 0, because its share of the traffic is above 0"
    );
    Ok(())
}

impl Workload {
    pub(super) fn validate(&self) -> Result<()> {
        let (shards, size) = (self.network.shards, self.network.validators_per_shard);
        ensure!(
            (1..=BUCKET_COUNT).contains(&shards),
            "network.shards must be 1 to {BUCKET_COUNT}, got {shards}"
        );
        ensure!(
            size % 3 == 1 && (4..=MAX_COMMITTEE_SIZE).contains(&size),
            "network.validators_per_shard must be 3f+1 (4, 7, 10, ... {MAX_COMMITTEE_SIZE}), got {size}"
        );
        self.validate_population()?;
        ensure!(!self.phases.is_empty(), "a workload needs at least one [[phases]] table");
        for (index, phase) in self.phases.iter().enumerate() {
            self.validate_phase(phase).with_context(|| format!("phases[{index}]"))?;
        }
        require_range("the total of duration_s", self.get_duration_s(), MAX_TIME_S)?;
        ensure!(self.get_duration_s() > 0.0, "the total of duration_s must be above 0");
        if let Some(wan) = &self.wan {
            require_range("wan.rtt_ms", wan.rtt_ms.unwrap_or(0.0), MAX_DELAY_MS)?;
            require_range("wan.jitter_ms", wan.jitter_ms, MAX_DELAY_MS)?;
            require_range("wan.loss_percent", wan.loss_percent, 100.0)?;
        }
        self.build_links()?;
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault).with_context(|| format!("faults[{index}]"))?;
        }
        self.validate_gateways()?;
        for (index, operator_move) in self.moves.iter().enumerate() {
            require_range(&format!("moves[{index}].at_s"), operator_move.at_s, MAX_TIME_S)?;
            self.require_promoter(&operator_move.promoter).with_context(|| format!("moves[{index}]"))?;
            ensure!(shards > 1, "moves[{index}] needs network.shards of at least 2, got {shards}");
        }
        ensure!(
            self.resources.cpus_per_shard != Some(0),
            "resources.cpus_per_shard must be at least 1, got 0"
        );
        require_range("planner.start_at_s", self.planner.start_at_s, MAX_TIME_S)?;
        self.build_parameters().map(drop)
    }

    fn require_promoter(&self, name: &str) -> Result<()> {
        ensure!(self.find_promoter(name).is_some(), "no [[promoters]] table has the name {name:?}");
        Ok(())
    }

    fn validate_population(&self) -> Result<()> {
        ensure!(self.population.wallets > 0, "population.wallets must be at least 1, got 0");
        require_range("population.zipf_exponent", self.population.zipf_exponent, MAX_ZIPF_EXPONENT)?;
        let (mut promoter_account_count, mut extra_wallet_count) = (0_u64, 0_u128);
        for (index, promoter) in self.promoters.iter().enumerate() {
            let name = &promoter.name;
            ensure!(self.find_promoter(name) == Some(index), "the promoter name {name:?} is repeated");
            ensure!(promoter.accounts > 0, "promoters[{index}].accounts must be at least 1, got 0");
            ensure!(promoter.hold_ms != Some(0), "promoters[{index}].hold_ms must be at least 1, got 0");
            ensure!(
                promoter.draw_at_s.is_some() == promoter.admission_duration_s.is_some(),
                "promoters[{index}] needs both draw_at_s and admission_duration_s, or neither"
            );
            require_range(
                &format!("promoters[{index}].draw_at_s"),
                promoter.draw_at_s.unwrap_or(0.0),
                self.get_duration_s(),
            )?;
            require_range(
                &format!("promoters[{index}].admission_duration_s"),
                promoter.admission_duration_s.unwrap_or(0.0),
                MAX_ADMISSION_DURATION_S,
            )?;
            promoter_account_count += u64::from(promoter.accounts);
            extra_wallet_count += u128::from(promoter.extra_state_bytes.div_ceil(WALLET_ROW_BYTES));
        }
        ensure!(
            promoter_account_count <= MAX_PROMOTER_ACCOUNTS,
            "the promoters may have {MAX_PROMOTER_ACCOUNTS} accounts in total, got {promoter_account_count}"
        );
        ensure!(
            extra_wallet_count <= u128::from(u32::MAX),
            "the total of extra_state_bytes must be at most {}",
            u64::from(u32::MAX) * WALLET_ROW_BYTES
        );
        let wallet_count =
            self.population.wallets.checked_add(self.count_bot_accounts()).with_context(|| {
                format!("the sum of population.wallets and bot_accounts must be at most {}", u32::MAX)
            })?;
        let account_count =
            u128::from(wallet_count) + u128::from(promoter_account_count) + extra_wallet_count;
        let balance = self.population.initial_balance;
        ensure!(
            account_count * u128::from(balance) <= i64::MAX as u128,
            "{account_count} accounts with population.initial_balance {balance} exceed the maximum supply of {}",
            i64::MAX
        );
        Ok(())
    }

    fn validate_phase(&self, phase: &Phase) -> Result<()> {
        require_range("duration_s", phase.duration_s, MAX_TIME_S)?;
        require_range("rate_start", phase.rate_start, MAX_RATE)?;
        require_range("rate_end", phase.rate_end, MAX_RATE)?;
        require_range("ticket_zipf_exponent", phase.ticket_zipf_exponent, MAX_ZIPF_EXPONENT)?;
        require_range("duplicate_fraction", phase.duplicate_fraction, 1.0)?;
        require_range("double_spend_fraction", phase.double_spend_fraction, 1.0)?;
        require_range("old_request_fraction", phase.old_request_fraction, 1.0)?;
        require_range("invalid_fraction", phase.invalid_fraction, 1.0)?;
        self.validate_bots_and_readers(phase)?;
        let (mut has_background, mut has_promoters) = (false, false);
        for (key, shares) in [
            ("promoter_share_start", &phase.promoter_share_start),
            ("promoter_share_end", &phase.promoter_share_end),
        ] {
            for (name, share) in shares {
                self.require_promoter(name).context(key)?;
                require_range(&format!("{key}.{name}"), *share, 1.0)?;
                let has_holds = self
                    .promoters
                    .iter()
                    .any(|promoter| promoter.name == *name && promoter.hold_ms.is_some());
                ensure!(
                    has_holds || *share == 0.0 || phase.promoter_mix.checkout == 0.0,
                    "promoter_mix.checkout needs hold_ms in the [[promoters]] table of {name:?}"
                );
            }
            let total: f64 = shares.values().sum();
            ensure!(total <= 1.0 + SHARE_TOLERANCE, "the total of {key} must be at most 1, got {total}");
            has_background |= total < 1.0 - SHARE_TOLERANCE;
            has_promoters |= total > 0.0;
        }
        let has_traffic = phase.rate_start + phase.rate_end > 0.0;
        require_weights("background_mix", phase.background_mix.get_weights(), has_traffic && has_background)?;
        require_weights("promoter_mix", phase.promoter_mix.get_weights(), has_traffic && has_promoters)
    }

    fn validate_gateways(&self) -> Result<()> {
        let count = self.gateways.count;
        ensure!(count <= MAX_GATEWAY_COUNT, "gateways.count must be 0 to {MAX_GATEWAY_COUNT}, got {count}");
        for (index, fault) in self.gateway_faults.iter().enumerate() {
            require_range(&format!("gateway_faults[{index}].at_s"), fault.at_s, MAX_TIME_S)?;
            require_range(&format!("gateway_faults[{index}].duration_s"), fault.duration_s, MAX_TIME_S)?;
            ensure!(
                fault.gateway < count,
                "gateway_faults[{index}].gateway must be below gateways.count ({count}), got {}",
                fault.gateway
            );
        }
        self.validate_reconfigurations()
    }

    fn validate_bots_and_readers(&self, phase: &Phase) -> Result<()> {
        require_range("availability_read_rate", phase.availability_read_rate, MAX_RATE)?;
        ensure!(
            phase.availability_read_rate == 0.0 || self.promoters.iter().any(|promoter| promoter.tickets > 0),
            "availability_read_rate needs a [[promoters]] table with tickets above 0"
        );
        require_range("bot_rate", phase.bot_rate, MAX_RATE)?;
        require_range("bot_bad_signature_fraction", phase.bot_bad_signature_fraction, 1.0)?;
        require_range("bot_duplicate_fraction", phase.bot_duplicate_fraction, 1.0)?;
        let total = phase.bot_bad_signature_fraction + phase.bot_duplicate_fraction;
        ensure!(
            total <= 1.0 + SHARE_TOLERANCE,
            "the sum of bot_bad_signature_fraction and bot_duplicate_fraction must be at most 1, got {total}"
        );
        if phase.bot_rate > 0.0 {
            ensure!(phase.bot_accounts > 0, "bot_accounts must be at least 1 if bot_rate is above 0, got 0");
            ensure!(
                self.promoters.iter().any(|promoter| promoter.tickets > 0),
                "bot_rate needs a [[promoters]] table with tickets above 0"
            );
        }
        Ok(())
    }

    fn validate_fault(&self, fault: &Fault) -> Result<()> {
        require_range("at_s", fault.at_s, MAX_TIME_S)?;
        require_range("duration_s", fault.duration_s, MAX_TIME_S)?;
        let (shards, size) = (self.network.shards, self.network.validators_per_shard);
        match fault.validators {
            ValidatorSelector::Count(count) => ensure!(
                count <= size,
                "validators must be at most network.validators_per_shard ({size}), got {count}"
            ),
            ValidatorSelector::Site(site) => {
                let site_count = self.count_sites().context("site needs wan.site_rtts_ms")?;
                ensure!(
                    site < site_count,
                    "site must be below the number of sites ({site_count}), got {site}"
                );
            }
        }
        match fault.shard {
            ShardSelector::Number(shard) => {
                ensure!(shard < shards, "shard must be below network.shards ({shards}), got {shard}");
            }
            ShardSelector::MigrationSource | ShardSelector::MigrationDestination => {
                ensure!(shards > 1, "a fault on a move needs network.shards of at least 2, got {shards}");
            }
            ShardSelector::All | ShardSelector::Control | ShardSelector::Hot => {}
        }
        Ok(())
    }
}
