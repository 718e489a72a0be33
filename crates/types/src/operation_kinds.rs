//! What routing and admission need to know of each operation.

use crate::{
    AccountId, CartLeg, MAX_ACCOUNTS_PER_ADMISSION, MAX_ROWS_PER_UPDATE, MAX_SEATS_PER_PURCHASE, Operation,
    ProtocolVersion, ScanToken, SeatChoice,
};

const SEATS_ERROR: &str = "seats must be 1 to 8, distinct and in ascending order";

fn check_length(length: usize, limit: usize, error: &'static str) -> Result<(), &'static str> {
    if (1..=limit).contains(&length) { Ok(()) } else { Err(error) }
}

fn check_seat_numbers(numbers: &[u32]) -> Result<(), &'static str> {
    check_length(numbers.len(), MAX_SEATS_PER_PURCHASE, SEATS_ERROR)?;
    if numbers.is_sorted_by(|a, b| a < b) { Ok(()) } else { Err(SEATS_ERROR) }
}

impl SeatChoice {
    #[inline]
    pub fn count_seats(&self) -> usize {
        match self {
            Self::Named(numbers) | Self::Held(numbers) => numbers.len(),
            Self::Any(count) | Self::Adjacent { count, .. } => usize::from(*count),
        }
    }

    pub(crate) fn check_form(&self) -> Result<(), &'static str> {
        match self {
            Self::Named(numbers) | Self::Held(numbers) => check_seat_numbers(numbers),
            Self::Any(_) | Self::Adjacent { .. } => {
                check_length(self.count_seats(), MAX_SEATS_PER_PURCHASE, SEATS_ERROR)
            }
        }
    }
}

#[deny(clippy::wildcard_enum_match_arm)]
impl Operation {
    /// Returns the first protocol version that has the operation.
    #[inline]
    pub fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::Purchase { seats: SeatChoice::Adjacent { .. } | SeatChoice::Held(_), .. }
            | Self::Payout { .. }
            | Self::ScanTicket { .. }
            | Self::RepriceListing { .. }
            | Self::SetSaleRules { .. }
            | Self::AdmitAccounts { .. }
            | Self::UpdateSeats { .. }
            | Self::SetRows { .. }
            | Self::HoldSeats { .. }
            | Self::ReleaseSeats { .. }
            | Self::HoldFunds { .. }
            | Self::CaptureFunds { .. }
            | Self::RecallTicket { .. }
            | Self::ReleaseEscrow { .. } => ProtocolVersion::V3,
            Self::ScheduleDraw { .. }
            | Self::SetResaleCap { .. }
            | Self::OpenControlledAccount { .. }
            | Self::AcceptController
            | Self::DebitAccount { .. }
            | Self::ControlAccount { .. }
            | Self::SetOrderLimits { .. }
            | Self::Cart { .. }
            | Self::ListTicketForBuyer { .. } => ProtocolVersion::V5,
            Self::OpenAccount { .. }
            | Self::Transfer { .. }
            | Self::IssueTickets { .. }
            | Self::ListTicket { .. }
            | Self::CancelListing { .. }
            | Self::Purchase { seats: SeatChoice::Named(_) | SeatChoice::Any(_), .. }
            | Self::TransferTicket { .. }
            | Self::RedeemTicket { .. }
            | Self::CancelEvent { .. }
            | Self::RefundTicket { .. }
            | Self::RotateKey { .. }
            | Self::FreezeAccount
            | Self::UnfreezeAccount => ProtocolVersion::V1,
        }
    }

    /// Returns the account of the second hop, if the operation has one. For a cart it is that of the first leg.
    pub fn get_counterparty(&self) -> Option<AccountId> {
        match self {
            Self::Cart { legs } => legs.first().map(CartLeg::get_account),
            Self::OpenControlledAccount { account, .. }
            | Self::DebitAccount { account, .. }
            | Self::ControlAccount { account, .. }
            | Self::OpenAccount { account, .. } => Some(*account),
            Self::Transfer { to, .. } | Self::Payout { to, .. } | Self::TransferTicket { to, .. } => {
                Some(*to)
            }
            Self::Purchase { seller, .. } => Some(*seller),
            Self::RefundTicket { ticket } => Some(ticket.event.issuer),
            Self::ScanTicket { token, .. } => Some(token.permit.holder),
            Self::HoldSeats { event, .. } | Self::ReleaseSeats { event, .. } => Some(event.issuer),
            Self::CaptureFunds { payer, .. } => Some(*payer),
            Self::RecallTicket { holder, .. } => Some(*holder),
            Self::IssueTickets { .. }
            | Self::ListTicket { .. }
            | Self::CancelListing { .. }
            | Self::RedeemTicket { .. }
            | Self::CancelEvent { .. }
            | Self::RotateKey { .. }
            | Self::AcceptController
            | Self::FreezeAccount
            | Self::UnfreezeAccount
            | Self::RepriceListing { .. }
            | Self::ListTicketForBuyer { .. }
            | Self::SetSaleRules { .. }
            | Self::AdmitAccounts { .. }
            | Self::UpdateSeats { .. }
            | Self::SetResaleCap { .. }
            | Self::SetRows { .. }
            | Self::HoldFunds { .. }
            | Self::ReleaseEscrow { .. }
            | Self::SetOrderLimits { .. }
            | Self::ScheduleDraw { .. } => None,
        }
    }

    /// Returns whether the last hop is always on the sender's account, and may follow work on other shards.
    pub fn is_round_trip(&self) -> bool {
        match self {
            Self::Purchase { .. }
            | Self::Cart { .. }
            | Self::RefundTicket { .. }
            | Self::CancelEvent { .. }
            | Self::DebitAccount { .. }
            | Self::CaptureFunds { .. }
            | Self::RecallTicket { .. } => true,
            Self::OpenAccount { .. }
            | Self::Transfer { .. }
            | Self::Payout { .. }
            | Self::IssueTickets { .. }
            | Self::ListTicket { .. }
            | Self::CancelListing { .. }
            | Self::TransferTicket { .. }
            | Self::RedeemTicket { .. }
            | Self::RotateKey { .. }
            | Self::OpenControlledAccount { .. }
            | Self::AcceptController
            | Self::ControlAccount { .. }
            | Self::FreezeAccount
            | Self::UnfreezeAccount
            | Self::ScanTicket { .. }
            | Self::RepriceListing { .. }
            | Self::ListTicketForBuyer { .. }
            | Self::SetSaleRules { .. }
            | Self::AdmitAccounts { .. }
            | Self::UpdateSeats { .. }
            | Self::SetResaleCap { .. }
            | Self::SetRows { .. }
            | Self::HoldSeats { .. }
            | Self::ReleaseSeats { .. }
            | Self::HoldFunds { .. }
            | Self::ReleaseEscrow { .. }
            | Self::SetOrderLimits { .. }
            | Self::ScheduleDraw { .. } => false,
        }
    }

    /// Returns the legs of a cart, and none for any other operation.
    #[inline]
    pub fn get_legs(&self) -> &[CartLeg] {
        if let Self::Cart { legs } = self { legs } else { &[] }
    }

    /// Returns whether it is a one-way request of a buyer to an issuer.
    pub fn is_seat_hold_or_release(&self) -> bool {
        matches!(self, Self::HoldSeats { .. } | Self::ReleaseSeats { .. })
    }

    #[inline]
    pub fn get_scan_token(&self) -> Option<&ScanToken> {
        if let Self::ScanTicket { token, .. } = self { Some(token) } else { None }
    }

    /// Returns whether the variable-size fields are within their limits. Other requests are never ordered.
    #[inline]
    pub fn is_well_formed(&self) -> bool {
        self.check_form().is_ok()
    }

    /// Returns why the operation is not well-formed.
    #[inline]
    pub fn check_form(&self) -> Result<(), &'static str> {
        match self {
            Self::Cart { legs } => crate::cart::check_cart_form(legs),
            Self::HoldSeats { seats: SeatChoice::Held(_), .. } => {
                Err("seats of a hold must be named, any or adjacent")
            }
            Self::Purchase { seats, .. } | Self::HoldSeats { seats, .. } => seats.check_form(),
            Self::ReleaseSeats { seats, .. } => check_seat_numbers(seats),
            Self::AdmitAccounts { accounts, .. } => {
                check_length(accounts.len(), MAX_ACCOUNTS_PER_ADMISSION, "accounts must have 1 to 32 items")
            }
            Self::SetRows { row_lengths, .. } => {
                check_length(row_lengths.len(), MAX_ROWS_PER_UPDATE, "row_lengths must have 1 to 256 items")
            }
            Self::FreezeAccount
            | Self::OpenControlledAccount { .. }
            | Self::AcceptController
            | Self::DebitAccount { .. }
            | Self::ControlAccount { .. }
            | Self::UnfreezeAccount
            | Self::OpenAccount { .. }
            | Self::Transfer { .. }
            | Self::Payout { .. }
            | Self::IssueTickets { .. }
            | Self::ListTicket { .. }
            | Self::CancelListing { .. }
            | Self::TransferTicket { .. }
            | Self::RedeemTicket { .. }
            | Self::CancelEvent { .. }
            | Self::RefundTicket { .. }
            | Self::RotateKey { .. }
            | Self::ScanTicket { .. }
            | Self::RepriceListing { .. }
            | Self::ListTicketForBuyer { .. }
            | Self::SetSaleRules { .. }
            | Self::UpdateSeats { .. }
            | Self::SetResaleCap { .. }
            | Self::HoldFunds { .. }
            | Self::CaptureFunds { .. }
            | Self::RecallTicket { .. }
            | Self::ReleaseEscrow { .. }
            | Self::SetOrderLimits { .. }
            | Self::ScheduleDraw { .. } => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Account, Operation, ReceiptBody, TicketState};

    /// Every request, receipt and row pays for the largest variant, so a larger one must be boxed.
    #[test]
    fn hot_types_keep_their_sizes() {
        let sizes = [
            size_of::<Operation>(),
            size_of::<ReceiptBody>(),
            size_of::<TicketState>(),
            size_of::<Account>(),
        ];
        assert_eq!(sizes, [88, 72, 16, 80]);
    }
}
