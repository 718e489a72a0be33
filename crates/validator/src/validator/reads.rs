//! Starts the jobs that read the disk for peers and clients, and continues with their results.

use mojave_execution::StoreReads;
use mojave_types::storage::Log;
use mojave_types::{ClientMessage, Micros, OverloadCause, ValidatorId, ValidatorSet};

use super::Validator;
use crate::clients::ClientQuery;
use crate::cost::{self, Cost};
use crate::disk_reads::{FileResult, FinishedRead, ReadResult, Reader, StateTask};
use crate::effect::{JobQueue, JobResult};
use crate::message::ChannelPull;
use crate::message::PeerMessage;
use crate::peer_queue::MessageKind;
use crate::pipeline::Pipeline;
use crate::relay::build_pull_reply;

impl Validator {
    pub(super) fn start_disk_reads(&mut self, now: Micros) {
        for task in self.outbox.disk_reads.take_dropped() {
            match task {
                StateTask::Query(client, query) => self.clients.queries.drop_query(client, query),
                StateTask::Resend(client, signed) => {
                    let key = signed.request.key;
                    self.outbox.refuse(client, key, key.account, OverloadCause::NotReady.into());
                }
                StateTask::Pull(..) => {}
                StateTask::FindRange(record) => self.sealed.finish_lookup(record),
                StateTask::VerifyWitness(witness) => self.sealed.finish_lookup((witness.bucket, witness.key)),
            }
            self.outbox.schedule_poll(Some(now));
        }
        while let Some(job) = self.outbox.disk_reads.start_job(now) {
            self.outbox.run(JobQueue::Archive, || JobResult::DiskReads(job()));
        }
        self.outbox.schedule_poll(self.outbox.disk_reads.get_turn_time());
    }

    pub(super) fn finish_disk_reads(&mut self, results: Vec<FinishedRead>, now: Micros) {
        self.outbox.disk_reads.finish_job();
        for FinishedRead { reader, charged_cost, result } in results {
            let work = match result {
                ReadResult::State(task, reads) => self.resume_task(task, reads, now),
                ReadResult::File(result, read_cost) => read_cost + self.send_file_result(reader, result, now),
            };
            self.outbox.disk_reads.charge_reader(reader, work.saturating_sub(charged_cost), now);
            // The server of consensus has charged its replies already.
            if let Reader::Peer(class) = reader
                && class.kind != MessageKind::ConsensusRequest
            {
                self.peer_queue.charge_message(class, work, now);
            }
        }
    }

    /// Returns the work to charge.
    fn resume_task(&mut self, task: StateTask, reads: StoreReads, now: Micros) -> Cost {
        let can_read_state = self.can_read_state();
        let (executor, outbox) = (&mut self.pipeline.state.executor, &mut self.outbox);
        match task {
            StateTask::Query(client, query) => {
                self.clients.queries.push_admitted(client, ClientQuery::Resumed(Box::new(query), reads), now)
            }
            StateTask::Resend(client, signed) => {
                self.dispatch_client_message(client, ClientMessage::Submit(*signed), reads, now)
            }
            StateTask::Pull(peer, pull) => return self.serve_pull(peer, pull, reads, now),
            StateTask::FindRange(record) if can_read_state => {
                self.sealed.start_lookup(record, reads, executor, outbox, now)
            }
            StateTask::FindRange(record) => self.sealed.finish_lookup(record),
            StateTask::VerifyWitness(witness) => {
                self.sealed.insert_witness(witness, reads, executor, outbox, now)
            }
        }
        cost::MESSAGE
    }

    /// Returns the work to charge.
    fn send_file_result(&mut self, reader: Reader, result: FileResult, now: Micros) -> Cost {
        match (result, reader) {
            (FileResult::ClientReply(client, reply), _) => {
                self.clients.send_reply(client, reply, &mut self.outbox, now)
            }
            (FileResult::ConsensusReply(term_index, message, after), _)
                if term_index == self.get_term().index =>
            {
                self.send_file_result(
                    reader,
                    FileResult::PeerReply(PeerMessage::Consensus(message), after),
                    now,
                )
            }
            (FileResult::PeerReply(message, after), Reader::Peer(class)) => {
                let work = cost::estimate_message(&message);
                if after <= self.log.get_durable_end() {
                    self.outbox.send(class.peer, message);
                } else {
                    self.outbox.send_when_durable(
                        ValidatorSet::from_iter([class.peer.index]),
                        message,
                        after,
                    );
                }
                work
            }
            (FileResult::MissingBlock(client, query), _) => {
                self.clients.archive_queries.push_archive_query(client, query, now);
                0
            }
            (FileResult::PeerReply(..) | FileResult::ConsensusReply(..) | FileResult::NotFound, _) => 0,
        }
    }

    /// Returns the work to charge to `from`.
    pub(super) fn serve_pull(
        &mut self,
        from: ValidatorId,
        pull: ChannelPull,
        mut reads: StoreReads,
        now: Micros,
    ) -> Cost {
        if !self.can_read_state() {
            return 0;
        }
        let Self { pipeline: Pipeline { state, chain, .. }, relay, outbox, .. } = self;
        let build_reply = |executor: &mut _| build_pull_reply(from, pull, chain.tip.as_ref(), executor);
        match state.executor.try_read(&mut reads, build_reply) {
            Some(bundle) => relay.handle_pull(from, pull, bundle, &state.executor, outbox),
            None => {
                outbox.disk_reads.push_task(StateTask::Pull(from, pull), reads, now);
                cost::POLL
            }
        }
    }
}
