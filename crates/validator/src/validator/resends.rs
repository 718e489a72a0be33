//! Answers a resend although a channel of its request is blocked. Its replay sends nothing.

use mojave_execution::StoreReads;
use mojave_types::{ClientId, ClientMessage, Micros};

use super::Validator;
use crate::disk_reads::StateTask;

impl Validator {
    /// Returns true if it has admitted or refused `message`, or left it to a job. Only a request that needs a blocked
    /// channel has its record read here.
    #[inline]
    pub(super) fn handle_blocked_resend(
        &mut self,
        client: ClientId,
        message: &ClientMessage,
        reads: &mut StoreReads,
        now: Micros,
    ) -> bool {
        let ClientMessage::Submit(signed) = message else { return false };
        let (clients, mut context) = self.borrow_clients(now);
        if !context.can_read_state || !clients.needs_blocked_channel(signed, &context) {
            return false;
        }
        let key = signed.request.key;
        match context.executor.try_read(reads, |executor| executor.get_record(key, key.account)) {
            Some(Ok(None)) => return false,
            // Execution also tells why a record is unknown.
            Some(_) => {
                clients.submit_request(client, signed.clone(), true, StoreReads::default(), &mut context)
            }
            None => {
                let task = StateTask::Resend(client, Box::new(signed.clone()));
                context.outbox.disk_reads.push_task(task, std::mem::take(reads), now);
            }
        }
        true
    }
}
