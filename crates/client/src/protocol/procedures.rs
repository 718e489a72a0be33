//! Calls that consist of consecutive reads: status look-ups, proofs by key, waits for returned outcomes and plans.

use mojave_types::{
    AccountId, Answer, CONTROL_SHARD, ClientMessage, Micros, Query, Refusal, RequestKey, SignedPlan,
    ValidatorSet,
};

use super::context::Context;
use super::outcome_wait::OutcomeWait;
use super::reads::Target;
use super::submissions::Submission;
use crate::{CallId, ClientError, ClientEvent, ReadResult, RequestRecord};

/// The pause between reads that wait for a verdict or for a request's first record.
pub const POLL_INTERVAL: Micros = 100_000;

pub enum Procedure {
    /// `sender_record` is set while the counterparty's record is being read.
    LookUp {
        key: RequestKey,
        sender_record: Option<RequestRecord>,
        /// Set once the counterparty's bucket has refused a current id as pruned.
        outcome_deadline: Option<Micros>,
    },
    Prove {
        key: RequestKey,
    },
    AwaitOutcome(OutcomeWait),
    Plan {
        signed: Box<SignedPlan>,
        resend_at: Micros,
    },
}

/// What a procedure does next.
pub enum Continuation {
    Read { query: Query, target: Target, delay: Micros },
    Watch(Box<Submission>),
    Finish(Box<ClientEvent>),
}

pub fn read_record(key: RequestKey, account: AccountId, delay: Micros) -> Continuation {
    Continuation::Read { query: Query::Record { key, account }, target: Target::Owner, delay }
}

pub fn finish(event: ClientEvent) -> Continuation {
    Continuation::Finish(Box::new(event))
}

impl Procedure {
    /// Sends a plan if that is due, and returns the first read.
    pub fn start(&mut self, context: &mut Context) -> Continuation {
        match self {
            Self::LookUp { key, .. } | Self::Prove { key } => read_record(*key, key.account, 0),
            Self::AwaitOutcome(wait) => wait.start_read(0),
            Self::Plan { signed, resend_at } => {
                if *resend_at <= context.now {
                    // Plans are rare and repeats are ignored, so one of f+1 recipients is made to be honest.
                    let (message, mut tried) =
                        (ClientMessage::SubmitPlan(signed.clone()), ValidatorSet::default());
                    for _ in 0..context.network.committee_size.weak_quorum() {
                        let validator = context.choose_writer(CONTROL_SHARD, &mut tried);
                        context.send(validator, &message);
                    }
                    *resend_at = context.compute_resend_time(CONTROL_SHARD, 10 * POLL_INTERVAL, 4);
                }
                Continuation::Read { query: Query::Control, target: Target::Owner, delay: POLL_INTERVAL }
            }
        }
    }

    pub fn handle_read(
        &mut self,
        call: CallId,
        started_at: Micros,
        result: Result<ReadResult, ClientError>,
        context: &mut Context,
    ) -> Continuation {
        let ReadResult { shard, height, answer } = match (result, &mut *self) {
            (Ok(read), _) => read,
            (error, Self::AwaitOutcome(wait)) => return wait.handle_read(call, started_at, error, context),
            // The counterparty's ledger time is ahead, so its shard returns the outcome to the sender's record.
            (
                Err(ClientError::Refused(Refusal::OutcomeUnknown)),
                Self::LookUp { key, sender_record, outcome_deadline },
            ) if context.is_id_current(key.id) && sender_record.is_some() => {
                let next_hop = sender_record.take().and_then(|sender| sender.record.next_hop);
                let counterparty = next_hop.unwrap_or(key.account);
                let shard = context.routes.get_owner(counterparty.bucket());
                let deadline =
                    outcome_deadline.get_or_insert_with(|| context.compute_outcome_deadline(key.id, shard));
                if context.now < *deadline {
                    return read_record(*key, key.account, POLL_INTERVAL);
                }
                *self = Self::AwaitOutcome(OutcomeWait::new(*key, counterparty, false, context));
                return self.start(context);
            }
            (Err(error), Self::LookUp { .. }) => {
                return finish(ClientEvent::LookedUp { call, result: Err(error) });
            }
            (Err(error), Self::Prove { .. }) => {
                return finish(ClientEvent::Finished { call, result: Err(error) });
            }
            (Err(error), Self::Plan { .. }) => {
                return finish(ClientEvent::PlanDecided { call, result: Err(error) });
            }
        };
        match (&mut *self, answer) {
            (Self::LookUp { key, sender_record, .. }, Answer::Record(Some(record))) => {
                let account = sender_record.as_ref().and_then(|sender| sender.record.next_hop);
                let next_hop = record.next_hop.filter(|_| sender_record.is_none());
                let found = Some(RequestRecord { account: account.unwrap_or(key.account), shard, record });
                let Some(next_hop) = next_hop else {
                    return finish(ClientEvent::LookedUp { call, result: Ok(found) });
                };
                *sender_record = found;
                read_record(*key, next_hop, 0)
            }
            (Self::LookUp { sender_record, .. }, _) => {
                finish(ClientEvent::LookedUp { call, result: Ok(sender_record.take()) })
            }
            (Self::Prove { key }, Answer::Record(Some(record))) => {
                let submission =
                    Submission::watch(call, *key, record.digest, record.next_hop, started_at, context);
                Continuation::Watch(Box::new(submission))
            }
            (Self::AwaitOutcome(wait), answer) => {
                wait.handle_read(call, started_at, Ok(ReadResult { shard, height, answer }), context)
            }
            (Self::Prove { key }, _) => read_record(*key, key.account, POLL_INTERVAL),
            (Self::Plan { signed, .. }, answer) => {
                let verdicts = if let Answer::Control(view) = answer { view.verdicts } else { Vec::new() };
                let digest = signed.plan.compute_digest();
                let is_from_operator =
                    context.network.get_known_governance().settings.is_operator_key(&signed.public_key);
                let mut verdicts =
                    verdicts.into_iter().filter(|verdict| verdict.is_from_operator == is_from_operator);
                match verdicts.find(|verdict| verdict.digest == digest) {
                    Some(verdict) => finish(ClientEvent::PlanDecided { call, result: Ok(verdict) }),
                    None => self.start(context),
                }
            }
        }
    }
}
