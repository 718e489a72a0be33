//! A client that sends the most expensive messages that validators accept, on many connections, and reads no reply.

use std::sync::Arc;

use mojave_crypto::SecretKey;
use mojave_types::{
    AccountId, ClientMessage, EventId, Height, MAX_PAGE_SIZE, MAX_RANGES_PER_EVENT, MAX_READ_WEIGHT,
    MAX_SEATS_PER_ISSUE, MAX_SEATS_PER_PURCHASE, Micros, MoveId, Network, Operation, Plan, PlanAction, Query,
    Request, RequestId, RequestKey, SeatChoice, SeatRange, SignedRequest, TicketTerms,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::sampling::{CounterRange, choose_one, draw_size};

const MAX_FAULTY_CONNECTIONS: usize = 256;
const MAX_BURST_MESSAGE_COUNT: usize = 256;
/// The first requests are kept, to be resent and watched when they are old.
const MAX_KEPT_REQUESTS: usize = 16;
/// Its events do not collide with those of other traffic on the same account.
const FIRST_EVENT_NUMBER: u32 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    InvalidSignature,
    UnknownSigner,
    LargestIssue,
    LargestPurchase,
    Resend,
    WatchOldKey,
    WatchUnknownKey,
    LargestRead,
    GetBlocks,
    GetStatus,
    ProbeHeight,
    ForgedPlan,
}

pub struct FaultyClient {
    network: Arc<Network>,
    account: AccountId,
    secret_key: SecretKey,
    unknown_key: SecretKey,
    rng: ChaCha8Rng,
    kinds: Vec<Kind>,
    connection_count: usize,
    burst_message_count: usize,
    kept_requests: Vec<SignedRequest>,
    issue_count: u32,
}

impl FaultyClient {
    /// `secret_key` controls `account`. The kinds of messages, their rate and the connections depend on `seed`.
    pub fn new(network: Arc<Network>, account: AccountId, secret_key: SecretKey, seed: u64) -> Self {
        use Kind::*;
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut kinds = vec![
            InvalidSignature,
            UnknownSigner,
            LargestIssue,
            LargestPurchase,
            Resend,
            WatchOldKey,
            WatchUnknownKey,
            LargestRead,
            GetBlocks,
            GetStatus,
            ProbeHeight,
            ForgedPlan,
        ];
        let (first, probability) = (choose_one(&kinds, &mut rng), choose_one(&[0.0, 0.3, 1.0], &mut rng));
        kinds.retain(|kind| *kind == first || rng.random_bool(probability));
        let connection_count = draw_size(MAX_FAULTY_CONNECTIONS, &mut rng);
        let burst_message_count = draw_size(MAX_BURST_MESSAGE_COUNT, &mut rng);
        tracing::info!(?kinds, connection_count, burst_message_count, "drew a faulty client");
        Self {
            network,
            account,
            secret_key,
            unknown_key: SecretKey::from_seed(&rng.random()),
            rng,
            kinds,
            connection_count,
            burst_message_count,
            kept_requests: Vec::new(),
            issue_count: 0,
        }
    }

    /// Returns the messages of one step, each with its connection. `height` is that of the account's shard.
    pub fn compose_burst(&mut self, height: Height, now: Micros) -> Vec<(usize, ClientMessage)> {
        let message_count = self.burst_message_count;
        let compose = |_| {
            let kind = choose_one(&self.kinds, &mut self.rng);
            let kind = if self.kept_requests.is_empty() { Kind::LargestIssue } else { kind };
            (self.rng.random_range(0..self.connection_count), self.compose_message(kind, height, now))
        };
        (0..message_count).map(compose).collect()
    }

    fn draw_key(&mut self, now: Micros) -> RequestKey {
        RequestKey { account: self.account, id: RequestId::new(now / 1000, self.rng.random()) }
    }

    fn sign_request(&mut self, operation: Operation, now: Micros) -> SignedRequest {
        let request = Request { key: self.draw_key(now), expires_at_ms: None, reference: None, operation };
        let signed = request.sign(&self.network, &self.secret_key);
        self.kept_requests.extend((self.kept_requests.len() < MAX_KEPT_REQUESTS).then(|| signed.clone()));
        signed
    }

    fn choose_kept_request(&mut self) -> SignedRequest {
        self.kept_requests[self.rng.random_range(0..self.kept_requests.len())].clone()
    }

    fn build_issue(&mut self) -> Operation {
        let (event_index, range_index) =
            (self.issue_count / MAX_RANGES_PER_EVENT as u32, self.issue_count % MAX_RANGES_PER_EVENT as u32);
        self.issue_count += 1;
        let range = SeatRange {
            first_seat: range_index * MAX_SEATS_PER_ISSUE,
            seat_count: MAX_SEATS_PER_ISSUE,
            terms: TicketTerms { face_price: 0, royalty_bps: 0, resale_cap: 0 },
            opens_at_ms: 0,
        };
        Operation::IssueTickets { event_number: FIRST_EVENT_NUMBER + event_index, range }
    }

    fn compose_message(&mut self, kind: Kind, height: Height, now: Micros) -> ClientMessage {
        let (account, id, limit) = (self.account, self.rng.random(), MAX_PAGE_SIZE);
        let event = EventId { issuer: account, number: FIRST_EVENT_NUMBER };
        let any_height = Height(CounterRange::Any.draw_counter(height.0, u64::MAX, &mut self.rng));
        match kind {
            Kind::InvalidSignature => {
                let mut signed = self.choose_kept_request();
                signed.request.key = self.draw_key(now);
                ClientMessage::Submit(signed)
            }
            Kind::UnknownSigner => {
                let request = Request { key: self.draw_key(now), ..self.choose_kept_request().request };
                ClientMessage::Submit(request.sign(&self.network, &self.unknown_key))
            }
            Kind::LargestIssue => {
                let operation = self.build_issue();
                ClientMessage::Submit(self.sign_request(operation, now))
            }
            Kind::LargestPurchase => {
                let seats = SeatChoice::Any(MAX_SEATS_PER_PURCHASE as u8);
                let operation = Operation::Purchase { seller: account, event, seats, max_total: 0 };
                ClientMessage::Submit(self.sign_request(operation, now))
            }
            Kind::Resend => ClientMessage::Submit(self.choose_kept_request()),
            Kind::WatchOldKey => {
                ClientMessage::Watch { key: self.choose_kept_request().request.key, account }
            }
            Kind::WatchUnknownKey => ClientMessage::Watch { key: self.draw_key(now), account },
            Kind::LargestRead => {
                let queries = [
                    Query::Accounts { bucket: account.bucket(), after: None, limit },
                    Query::Tickets { holder: account, after: None, limit },
                    Query::UnsoldSeats { event, first_seat: 0, limit },
                    Query::Event(event),
                    Query::Record { key: self.draw_key(now), account },
                    Query::Header,
                    Query::Ownership,
                    Query::Control,
                ];
                let query = &queries[self.rng.random_range(0..queries.len())];
                let queries = vec![query.clone(); MAX_READ_WEIGHT / query.get_weight()];
                if self.rng.random() {
                    return ClientMessage::Read { id, height: any_height, queries };
                }
                let height_count = draw_size(u32::MAX as usize, &mut self.rng);
                ClientMessage::ReadFrom {
                    id,
                    min_height: any_height,
                    height_count: height_count as u32,
                    queries,
                }
            }
            Kind::GetBlocks => ClientMessage::GetBlocks { id, first_height: any_height },
            Kind::GetStatus => ClientMessage::GetStatus { id },
            Kind::ProbeHeight => ClientMessage::ProbeHeight { id },
            Kind::ForgedPlan => {
                let plan = Plan { number: id, expires_at_ms: u64::MAX, action: PlanAction::Abort(MoveId(0)) };
                let mut signed = plan.sign(&self.network, &self.unknown_key);
                signed.public_key = self.network.genesis.operator_key;
                ClientMessage::SubmitPlan(Box::new(signed))
            }
        }
    }
}
