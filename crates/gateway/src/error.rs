//! Errors with a stable code, an HTTP status and a retry delay.

use std::time::Duration;

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use mojave_client::ClientError;
use mojave_indexer::IndexError;
use mojave_types::{Refusal, RejectCode, decode};
use serde::Serialize;
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{IntoResponses, PartialSchema, ToSchema};

/// A message can quote the input, which must not make an error large.
const MAX_MESSAGE_BYTES: usize = 512;

macro_rules! define_codes {
    ($($name:ident => $status:ident, $retry_after_ms:expr;)*) => {
        /// The codes other than rejections. One without a retry delay is final.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Code {
            $($name,)*
        }

        impl Code {
            const ALL: &[Self] = &[$(Self::$name,)*];

            fn get_status_and_delay(self) -> (StatusCode, Option<u32>) {
                match self {
                    $(Self::$name => (StatusCode::$status, $retry_after_ms),)*
                }
            }
        }
    };
}

define_codes! {
    InvalidParameter => BAD_REQUEST, None;
    Malformed => BAD_REQUEST, None;
    BadSignature => BAD_REQUEST, None;
    Unauthorized => UNAUTHORIZED, None;
    ForbiddenOrigin => FORBIDDEN, None;
    UnknownKey => FORBIDDEN, Some(1000);
    RouteNotFound => NOT_FOUND, None;
    IndexNotConfigured => NOT_FOUND, None;
    NotFound => NOT_FOUND, Some(1000);
    MethodNotAllowed => METHOD_NOT_ALLOWED, None;
    IdConflict => CONFLICT, None;
    ReferenceReleased => CONFLICT, None;
    ForeignCursor => CONFLICT, None;
    BrokenChain => CONFLICT, None;
    IdInFuture => CONFLICT, Some(5000);
    OutcomeUnknown => GONE, None;
    BodyTooLarge => PAYLOAD_TOO_LARGE, None;
    UnsupportedMediaType => UNSUPPORTED_MEDIA_TYPE, None;
    Internal => INTERNAL_SERVER_ERROR, Some(1000);
    Overloaded => SERVICE_UNAVAILABLE, Some(500);
    Unavailable => SERVICE_UNAVAILABLE, Some(1000);
    Timeout => GATEWAY_TIMEOUT, Some(100);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum ErrorCode {
    Gateway(Code),
    Rejection(RejectCode),
}

/// Returns the schema of a string that is one of `values`.
pub fn build_enum_schema(description: &str, values: impl Iterator<Item = impl Serialize>) -> RefOr<Schema> {
    let names = values.filter_map(|value| serde_json::to_value(value).ok());
    ObjectBuilder::new()
        .schema_type(Type::String)
        .description(Some(description))
        .enum_values(Some(names))
        .into()
}

impl PartialSchema for ErrorCode {
    fn schema() -> RefOr<Schema> {
        let rejections = (0..=u8::MAX).map_while(|tag| decode(&[tag]).ok()).map(Self::Rejection);
        let codes = Code::ALL.iter().copied().map(Self::Gateway).chain(rejections);
        build_enum_schema("A stable code. `docs/gateway.md` explains each.", codes)
    }
}

impl ToSchema for ErrorCode {}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ApiError {
    code: ErrorCode,
    /// For people. It may change between releases.
    message: String,
    /// Whether the same call will always fail in the same way. If not, resend the same bytes.
    is_final: bool,
    /// Present unless the error is final.
    #[serde(skip_serializing_if = "Option::is_none")]
    retry_after_ms: Option<u32>,
    /// Replaces `code` in metrics, where that has several causes.
    #[serde(skip)]
    cause: Option<&'static str>,
}

/// Removes the middle, since a parser's message starts with the field and ends with what it expected.
fn shorten_message(message: String) -> String {
    if message.len() <= MAX_MESSAGE_BYTES {
        return message;
    }
    let start = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES / 2)];
    let end = &message[message.ceil_char_boundary(message.len() - MAX_MESSAGE_BYTES / 2)..];
    format!("{start}...{end}")
}

impl ApiError {
    pub fn is_unavailable(&self) -> bool {
        matches!(self.code, ErrorCode::Gateway(Code::Unavailable))
    }

    pub fn new(code: Code, message: impl ToString) -> Self {
        let (_, retry_after_ms) = code.get_status_and_delay();
        let is_final = retry_after_ms.is_none();
        Self {
            code: ErrorCode::Gateway(code),
            message: shorten_message(message.to_string()),
            is_final,
            retry_after_ms,
            cause: None,
        }
    }

    pub fn with_cause(self, cause: &'static str) -> Self {
        Self { cause: Some(cause), ..self }
    }

    pub fn with_retry_delay(self, delay: Duration) -> Self {
        Self { retry_after_ms: Some(delay.as_millis() as u32), ..self }
    }

    pub fn get_code(&self) -> ErrorCode {
        self.code
    }

    pub fn get_cause(&self) -> Option<&'static str> {
        self.cause
    }

    pub fn into_message(self) -> String {
        self.message
    }

    pub fn from_rejection(code: RejectCode) -> Self {
        Self {
            code: ErrorCode::Rejection(code),
            message: code.to_string(),
            is_final: true,
            retry_after_ms: None,
            cause: None,
        }
    }

    /// Builds the response with this error's status and `Retry-After` around `body`.
    pub fn wrap_body(&self, body: impl Serialize) -> Response {
        let status = match self.code {
            ErrorCode::Gateway(code) => code.get_status_and_delay().0,
            ErrorCode::Rejection(_) => StatusCode::UNPROCESSABLE_ENTITY,
        };
        let retry_after =
            self.retry_after_ms.map(|delay_ms| [(header::RETRY_AFTER, delay_ms.div_ceil(1000))]);
        let challenge =
            (status == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (status, retry_after, challenge, Json(body)).into_response()
    }
}

#[derive(Serialize, ToSchema)]
pub struct ErrorBody {
    error: ApiError,
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        self.wrap_body(ErrorBody { error: self.clone() })
    }
}

/// Describes the error responses of every route.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "only its schema is used")]
pub enum ErrorResponses {
    /// The call failed. `error.is_final` says whether to retry it.
    #[response(status = "4XX", headers(("Retry-After" = Option<u32>, description = "Seconds, unless final")))]
    Client(ErrorBody),
    /// The outcome is unknown. Retry the same call.
    #[response(status = "5XX", headers(("Retry-After" = u32, description = "Seconds")))]
    Server(ErrorBody),
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let (code, delay_ms) = match refusal {
            Refusal::WrongShard { .. } | Refusal::RecordUnavailable => (Code::Unavailable, None),
            Refusal::Migrating { retry_after_ms } => (Code::Unavailable, Some(retry_after_ms)),
            Refusal::Overloaded { retry_after_ms, .. } => (Code::Overloaded, Some(retry_after_ms)),
            Refusal::UnknownKey => (Code::UnknownKey, None),
            Refusal::BadSignature => (Code::BadSignature, None),
            Refusal::Malformed => (Code::Malformed, None),
            Refusal::IdInFuture => (Code::IdInFuture, None),
            Refusal::Expired => return Self::from_rejection(RejectCode::Expired),
            Refusal::OutcomeUnknown => (Code::OutcomeUnknown, None),
        };
        let error = Self::new(code, refusal);
        Self { retry_after_ms: delay_ms.or(error.retry_after_ms), ..error }
    }
}

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        let code = match &error {
            ClientError::Refused(refusal) => return (*refusal).into(),
            ClientError::TooManyCalls { .. } => Code::Overloaded,
            ClientError::Timeout { .. } => Code::Timeout,
            ClientError::IdConflict(_) => Code::IdConflict,
            ClientError::InvalidArgument(_) => Code::InvalidParameter,
            _ => Code::Unavailable,
        };
        Self::new(code, error)
    }
}

impl From<IndexError> for ApiError {
    fn from(error: IndexError) -> Self {
        match error {
            IndexError::ForeignCursor => Self::new(Code::ForeignCursor, error),
            IndexError::Pruned(_) => Self::new(Code::InvalidParameter, error),
            IndexError::OpenPeriod(period) if period.is_distant() => {
                Self::new(Code::InvalidParameter, period)
            }
            IndexError::BooksBehind { .. }
            | IndexError::OpenPeriod(_)
            | IndexError::ReplacedBalances
            | IndexError::SkippedBlocks(_)
            | IndexError::MissingFacts { .. } => Self::new(Code::Unavailable, error),
            IndexError::BrokenChain { .. } => Self::new(Code::BrokenChain, error),
            _ => {
                tracing::warn!(%error, "an index query failed");
                Self::new(Code::Unavailable, "the index database is unavailable")
            }
        }
    }
}
