//! Routing and applying receipts.

use mojave_types::{
    Account, AccountId, BucketId, Entry, EventId, RECEIPT_COST, Receipt, ReceiptBody, RejectCode, Seat,
    Status, Step, TicketState,
};

use super::operations::require;
use super::orders::Sale;
use super::{Outcome, get_receipt_value, to_change};
use crate::Executor;
use crate::channels::Message;
use crate::state::{AccountSlot, BucketStatus};

/// The result of one hop, before the balance is changed.
struct Hop {
    status: Status,
    balance_change: i64,
    seats: Vec<u32>,
    /// The addressees and bodies of the receipts that the hop emits, in order.
    emitted: Vec<(AccountId, ReceiptBody)>,
}

impl Hop {
    #[inline]
    fn new(status: Status, credit: u64) -> Self {
        Self { status, balance_change: to_change(credit), seats: Vec::new(), emitted: Vec::new() }
    }

    /// Returns a hop that continues with `body` to `sender`.
    fn reply(sender: AccountId, body: ReceiptBody) -> Self {
        Self { emitted: vec![(sender, body)], ..Self::new(Status::Saved, 0) }
    }
}

fn list_numbers(seats: &[Seat]) -> Vec<u32> {
    seats.iter().map(|seat| seat.number).collect()
}

impl Executor {
    /// Takes `receipt` from a channel.
    #[inline]
    pub(crate) fn accept_receipt(&mut self, receipt: Receipt) {
        let totals = &mut self.shard_state.header.totals;
        totals.received = totals.received.wrapping_add(get_receipt_value(&receipt.body));
        self.route_receipt(receipt);
    }

    /// Applies, parks or sends `receipt`, depending on where its bucket is.
    #[inline]
    pub(crate) fn route_receipt(&mut self, receipt: Receipt) {
        let bucket = receipt.account.bucket();
        match self.state.buckets[bucket.index()].status {
            BucketStatus::Active => self.apply_receipt(bucket, receipt),
            BucketStatus::AwaitingHandoff(id) => self.park_receipt(id, &receipt),
            BucketStatus::Absent => {
                let totals = &mut self.shard_state.header.totals;
                totals.sent = totals.sent.wrapping_add(get_receipt_value(&receipt.body));
                self.send_message(self.get_owner(bucket), Message::Receipt(receipt));
            }
        }
    }

    fn apply_receipt(&mut self, bucket: BucketId, receipt: Receipt) {
        let slot = self.state.load_account(bucket, receipt.account);
        let Hop { status, balance_change, seats, emitted } = self.execute_hop(&receipt, slot);
        self.add_cost(bucket, RECEIPT_COST * (1 + emitted.len() as u32));
        let Receipt { key, digest, account, body } = receipt;
        match body {
            ReceiptBody::Open { .. } | ReceiptBody::Credit { .. } | ReceiptBody::Ticket { .. } => {
                self.record_counterparty_hop(bucket, key, digest, status);
            }
            _ if status.is_final() => {
                self.record_sender_hop(bucket, key, Outcome { status, seats: seats.clone() })
            }
            _ => {}
        }
        // Only the counterparty can be unknown, because accounts are never deleted. Its hop then returns the value.
        let balance = slot.map_or(0, |slot| self.state.change_balance(slot, balance_change));
        let step = Step::Receipt(body);
        self.block.entries.push(&Entry {
            key,
            digest,
            account,
            step,
            status,
            balance_change,
            balance,
            seats,
        });
        for (account, body) in emitted {
            self.route_receipt(Receipt { key, digest, account, body });
        }
    }

    /// `slot` is the addressee's account if it exists.
    #[inline]
    fn execute_hop(&mut self, receipt: &Receipt, slot: Option<AccountSlot>) -> Hop {
        let (account, sender) = (receipt.account, receipt.key.account);
        match receipt.body {
            ReceiptBody::Credit { amount } if slot.is_none() => {
                Hop::reply(sender, ReceiptBody::Return { amount, code: RejectCode::UnknownRecipient })
            }
            ReceiptBody::Credit { amount } | ReceiptBody::Refund { amount } => {
                Hop::new(Status::Settled, amount)
            }
            ReceiptBody::Royalty { amount } | ReceiptBody::Fee { amount } => Hop::new(Status::Saved, amount),
            ReceiptBody::Return { amount, code } => Hop::new(Status::Rejected(code), amount),
            ReceiptBody::Open { .. } if slot.is_some() => {
                Hop::new(Status::Rejected(RejectCode::AccountExists), 0)
            }
            ReceiptBody::Open { key, recovery_key } => {
                let contents = Account { balance: 0, key, recovery_key, is_frozen: false };
                self.state.create_account(account.bucket(), account, &contents);
                Hop::new(Status::Settled, 0)
            }
            ReceiptBody::Ticket { event, seat } if slot.is_none() => Hop::reply(
                sender,
                ReceiptBody::ReturnTicket { event, seat, code: RejectCode::UnknownRecipient },
            ),
            ReceiptBody::Ticket { event, seat } => {
                self.add_ticket(account, event, seat, TicketState::Held);
                Hop::new(Status::Settled, 0)
            }
            ReceiptBody::ReturnTicket { event, seat, code } => {
                self.add_ticket(account, event, seat, TicketState::Held);
                Hop::new(Status::Rejected(code), 0)
            }
            ReceiptBody::Delivery { event, ref seats, change } => {
                for seat in seats {
                    self.add_ticket(account, event, *seat, TicketState::Held);
                }
                Hop { seats: list_numbers(seats), ..Hop::new(Status::Settled, change) }
            }
            ReceiptBody::Order { event, ref seats, payment } => {
                match self.fill_order(account, slot, event, seats, payment) {
                    Ok(sale) => self.describe_sale(sender, event, sale),
                    Err(code) => Hop::reply(sender, ReceiptBody::Return { amount: payment, code }),
                }
            }
            ReceiptBody::RefundClaim { event, seat } => match self.accept_refund_claim(slot, event, seat) {
                Ok(()) => {
                    let amount = seat.terms.face_price;
                    Hop {
                        balance_change: -to_change(amount),
                        ..Hop::reply(sender, ReceiptBody::Refund { amount })
                    }
                }
                Err(code) => Hop::reply(sender, ReceiptBody::ReturnTicket { event, seat, code }),
            },
        }
    }

    fn describe_sale(&self, buyer: AccountId, event: EventId, sale: Sale) -> Hop {
        let Sale { seats, change, royalty, fee, proceeds } = sale;
        let numbers = list_numbers(&seats);
        let mut emitted = vec![(buyer, ReceiptBody::Delivery { event, seats, change })];
        if royalty > 0 {
            emitted.push((event.issuer, ReceiptBody::Royalty { amount: royalty }));
        }
        if fee > 0 {
            emitted.push((self.network.genesis.fee_account, ReceiptBody::Fee { amount: fee }));
        }
        Hop { seats: numbers, emitted, ..Hop::new(Status::Saved, proceeds) }
    }

    /// Keeps the ticket as void if the issuer, in `slot`, owes and has its face price.
    fn accept_refund_claim(
        &mut self,
        slot: Option<AccountSlot>,
        event: EventId,
        seat: Seat,
    ) -> Result<(), RejectCode> {
        require(self.load_event(event).is_some_and(|row| row.is_cancelled), RejectCode::EventNotCancelled)?;
        let issuer = slot.map(|slot| self.state.get_account(slot));
        let can_pay =
            issuer.is_some_and(|issuer| !issuer.is_frozen && issuer.balance >= seat.terms.face_price);
        require(can_pay, RejectCode::IssuerCannotPay)?;
        self.add_ticket(event.issuer, event, seat, TicketState::Void);
        Ok(())
    }
}
