//! axum's extractors, with failures reported as [`ApiError`].

use axum::body::to_bytes;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri};
use serde::de::DeserializeOwned;

use crate::error::{ApiError, Code};

/// Far more than any request in hexadecimal.
const MAX_STRING_BYTES: usize = 16 << 10;

pub struct Path<T>(pub T);

pub struct Query<T>(pub T);

/// Requires `Content-Type: application/json`, which a page of another origin cannot send without permission.
pub struct JsonBody<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let result = axum::extract::Path::from_request_parts(parts, state).await;
        result
            .map(|path| Self(path.0))
            .map_err(|error| ApiError::new(Code::InvalidParameter, error.body_text()))
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        parse_query(&parts.uri).map(Self)
    }
}

pub fn parse_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, ApiError> {
    let result = axum::extract::Query::try_from_uri(uri);
    result.map(|query| query.0).map_err(|error| ApiError::new(Code::InvalidParameter, error.body_text()))
}

/// serde quotes an unexpected string in its error, at up to six times its size and in several copies.
fn require_short_strings(json: &[u8]) -> Result<(), ApiError> {
    let is_escaped =
        |offset: usize| json[..offset].iter().rev().take_while(|byte| **byte == b'\\').count() % 2 == 1;
    let mut quote_offsets = memchr::memchr_iter(b'"', json).filter(|offset| !is_escaped(*offset));
    while let (Some(start), Some(end)) = (quote_offsets.next(), quote_offsets.next()) {
        let length = end - start - 1;
        if length > MAX_STRING_BYTES {
            let message =
                format!("the string at byte {start} has {length} bytes, expected at most {MAX_STRING_BYTES}");
            return Err(ApiError::new(Code::InvalidParameter, message));
        }
    }
    Ok(())
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        let (head, body) = request.into_parts();
        // The guard has already received the body within its limit.
        let json = to_bytes(body, usize::MAX).await.map_err(|error| ApiError::new(Code::Internal, error))?;
        require_short_strings(&json)?;
        let mut request = Request::from_parts(head, json.into());
        // The guard has applied its own limit, which is above axum's.
        axum::extract::DefaultBodyLimit::disable().apply(&mut request);
        let result = axum::Json::from_request(request, state).await;
        result.map(|json| Self(json.0)).map_err(|error| match error.status() {
            StatusCode::UNSUPPORTED_MEDIA_TYPE => {
                ApiError::new(Code::UnsupportedMediaType, error.body_text())
            }
            _ => ApiError::new(Code::InvalidParameter, error.body_text()),
        })
    }
}
