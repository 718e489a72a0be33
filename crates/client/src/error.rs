//! The ways in which a call fails.

use mojave_types::{CredentialError, Height, ProtocolVersion, Refusal, ShardId};

use crate::Outcome;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error("the calls in flight are at max_in_flight = {limit}")]
    TooManyCalls { limit: usize },
    /// The outcome of a write is unknown. Resending the same request is safe.
    #[error("no final answer before the timeout{}", describe_refusal(*.last_refusal))]
    Timeout { last_refusal: Option<Refusal> },
    /// Like `Timeout`, but the shard sent nothing at all during the call.
    #[error("no answer from shard {shard}; check that it runs at the addresses in genesis")]
    Unreachable { shard: ShardId },
    /// f+1 validators of one shard refused the connection. The outcome of a write that was sent before is unknown.
    #[error("access denied: {0}")]
    CredentialRefused(CredentialError),
    /// The client itself confirms `BadSignature` and `Malformed`, so those bytes never execute. Any other refusal
    /// came from f+1 validators and proves only that they have not executed the request so far. After `Overloaded`,
    /// this call has sent nothing: its send queue was full, or did not reach it in time.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// f+1 validators refused an operation of a later protocol. The request may execute after the activation.
    #[error(
        "the operation needs protocol {required}, which is not active; the operator must run `mojave protocol activate`"
    )]
    InactiveOperation { required: ProtocolVersion },
    /// The outcome belongs to the other body.
    #[error("a different request was executed under id {}", .0.entry().key.id)]
    IdConflict(Box<Outcome>),
    #[error("the validators of shard {shard} no longer have block {height}")]
    BlocksUnavailable { shard: ShardId, height: Height, next_height: Option<Height> },
    #[error("the validators of shard {shard} no longer have the state at height {height}")]
    HeightUnavailable { shard: ShardId, height: Height },
    /// f+1 validators of one shard sign under a committee record that genesis lacks. The outcome of a write is unknown.
    #[error(
        "the validators run restore {generation}, which genesis.json lacks; install the new file unless they are a drill"
    )]
    UnknownCommittee { generation: usize },
    #[error(
        "the validators of shard {shard} cannot build the path of block {height} from the archive; their logs have the cause"
    )]
    HeaderPathUnavailable { shard: ShardId, height: Height },
    #[error("{0}")]
    InvalidArgument(String),
    #[error("the client has stopped")]
    Stopped,
}

fn describe_refusal(refusal: Option<Refusal>) -> String {
    refusal.map(|refusal| format!(" (last refusal: {refusal})")).unwrap_or_default()
}
