//! The issuer's changes to a sale: its rules, its presale, and the prices, opening times and rows of its seats.

use std::collections::BTreeSet;

use mojave_types::{
    AccountId, MAX_RESERVATION_MS, MAX_SEATS_PER_UPDATE, RejectCode, SaleRules, SeatRange, SeatSpan,
};

use crate::events::{check_range_count, replace_ranges};
use crate::managed_sale::{ManagedSale, load_buyer};
use crate::rows::{SaleKey, get_end_seat, get_seat_numbers, get_span_numbers};
use crate::seat_blocks::{build_mask, list_block_indexes, locate_seat, update_block};
use crate::seat_search::invalidate_bounds;
use crate::state::LedgerState;
use crate::step::{Environment, require};

/// Returns `range`, split at the ends of `span`, with `update` applied inside. A range that would not change stays whole.
fn split_range(range: SeatRange, span: SeatSpan, update: impl Fn(SeatRange) -> SeatRange) -> Vec<SeatRange> {
    let (seats, span) = (get_seat_numbers(&range), get_span_numbers(span));
    let [start, end] = [span.start, span.end].map(|seat| seat.clamp(seats.start, seats.end));
    if start == end || update(range) == range {
        return vec![range];
    }
    let parts = [(seats.start, start, range), (start, end, update(range)), (end, seats.end, range)];
    let parts = parts.into_iter().filter(|(start, end, _)| start < end);
    parts
        .map(|(start, end, range)| SeatRange {
            first_seat: start as u32,
            seat_count: (end - start) as u32,
            ..range
        })
        .collect()
}

impl ManagedSale {
    /// Stores `ranges`, of which equal neighbors merge if `is_mergeable` holds for their boundary, now or in an earlier call.
    /// Any other boundary may be the end of a row that was issued on its own.
    fn store_ranges(
        &self,
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        mut ranges: Vec<SeatRange>,
        is_mergeable: impl Fn(&u32) -> bool,
    ) -> Result<(), RejectCode> {
        let key = SaleKey::MergeableBoundaries(self.event);
        let old_boundaries: BTreeSet<u32> = state.load_sale_row(key);
        let (mut boundaries, mut merged_seats) = (old_boundaries.clone(), Vec::new());
        if environment.protocol.merges_seat_ranges {
            boundaries.extend(ranges.iter().map(|range| range.first_seat).filter(is_mergeable));
        }
        ranges.dedup_by(|next, range| {
            let is_merged = (get_end_seat(range), range.terms, range.opens_at_ms)
                == (next.first_seat, next.terms, next.opens_at_ms)
                && boundaries.remove(&next.first_seat);
            if is_merged {
                range.seat_count += next.seat_count;
                merged_seats.push(next.first_seat);
            }
            is_merged
        });
        check_range_count(environment, ranges.len())?;
        if ranges != self.row.ranges {
            replace_ranges(state, self.event, &self.row, &ranges);
        }
        if boundaries != old_boundaries {
            state.write_sale_row(key, &boundaries);
        }
        self.invalidate_seats(state, &merged_seats);
        Ok(())
    }

    pub fn set_rules(mut self, state: &mut impl LedgerState, rules: SaleRules) -> Result<(), RejectCode> {
        let is_too_late = rules.escrow_until_ms > Some(self.ledger_time_ms + MAX_RESERVATION_MS);
        require(rules.hold_ms != Some(0) && !is_too_late, RejectCode::InvalidArgument)?;
        let old_until_ms = self.sale.rules.escrow_until_ms;
        require(rules.escrow_until_ms >= old_until_ms, RejectCode::EscrowLocked)?;
        // Refunds of earlier sales would take the money of later ones.
        let starts_escrow = old_until_ms.is_none() && rules.escrow_until_ms.is_some();
        require(
            !starts_escrow || self.sale.unsold_count == self.row.count_seats(),
            RejectCode::InvalidArgument,
        )?;
        self.sale.rules = rules;
        self.save(state);
        Ok(())
    }

    pub fn admit_accounts(&self, state: &mut impl LedgerState, accounts: &[AccountId], is_admitted: bool) {
        for &account in accounts {
            let mut buyer = load_buyer(state, self.event, account, self.issuer_time_ms);
            buyer.is_admitted = is_admitted;
            state.write_sale_row(SaleKey::Buyer(self.event, account), &buyer);
        }
    }

    pub fn update_seats(
        &self,
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        span: SeatSpan,
        update: impl Fn(&mut SeatRange),
        is_withdrawn: Option<bool>,
    ) -> Result<(), RejectCode> {
        let seats = get_span_numbers(span);
        let is_within_limit = is_withdrawn.is_none() || span.seat_count <= MAX_SEATS_PER_UPDATE;
        require(is_within_limit && !self.row.find_ranges(&seats).is_empty(), RejectCode::InvalidArgument)?;
        let update = |mut range: SeatRange| {
            update(&mut range);
            range
        };
        let ranges: Vec<_> =
            self.row.ranges.iter().flat_map(|range| split_range(*range, span, update)).collect();
        let is_split = |seat: &u32| self.row.find_range(*seat).is_some_and(|range| range.first_seat != *seat);
        self.store_ranges(state, environment, ranges, is_split)?;
        if let Some(is_withdrawn) = is_withdrawn {
            for block_index in list_block_indexes(&seats) {
                let mask = build_mask(block_index, &seats);
                update_block(state, self.event, block_index, self.issuer_time_ms, |block| {
                    block.withdrawn_mask = block.withdrawn_mask & !mask | if is_withdrawn { mask } else { 0 };
                });
            }
            invalidate_bounds(state, self.event, &self.row, seats);
        }
        Ok(())
    }

    pub fn set_rows(
        &self,
        state: &mut impl LedgerState,
        environment: &Environment<'_>,
        first_seat: u32,
        row_lengths: &[u16],
    ) -> Result<(), RejectCode> {
        let seat_count = row_lengths.iter().copied().map(u32::from).sum();
        let is_valid = !row_lengths.contains(&0) && seat_count <= MAX_SEATS_PER_UPDATE;
        let end_seat =
            first_seat.checked_add(seat_count).filter(|_| is_valid).ok_or(RejectCode::InvalidArgument)?;
        let is_inside = |seat: &u32| first_seat < *seat && *seat < end_seat;
        self.store_ranges(state, environment, self.row.ranges.clone(), is_inside)?;
        // The seat after the last row starts another one.
        let seats = u64::from(first_seat)..u64::from(end_seat) + 1;
        let later_starts = row_lengths.iter().scan(first_seat, |seat, length| {
            *seat += u32::from(*length);
            Some(*seat)
        });
        let mut starts = [first_seat].into_iter().chain(later_starts).map(locate_seat).peekable();
        for block_index in list_block_indexes(&seats) {
            update_block(state, self.event, block_index, self.issuer_time_ms, |block| {
                block.row_start_mask &= !build_mask(block_index, &seats);
                while let Some((_, bit)) = starts.next_if(|(index, _)| *index == block_index) {
                    block.row_start_mask |= bit;
                }
            });
        }
        invalidate_bounds(state, self.event, &self.row, seats);
        Ok(())
    }
}
