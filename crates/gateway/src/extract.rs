//! axum's extractors, with failures reported as [`ApiError`].

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use serde::de::DeserializeOwned;

use crate::error::{ApiError, Code};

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
        let result = axum::extract::Query::try_from_uri(&parts.uri);
        result
            .map(|query| Self(query.0))
            .map_err(|error| ApiError::new(Code::InvalidParameter, error.body_text()))
    }
}

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        let result = axum::Json::from_request(request, state).await;
        result.map(|json| Self(json.0)).map_err(|error| match error.status() {
            StatusCode::UNSUPPORTED_MEDIA_TYPE => {
                ApiError::new(Code::UnsupportedMediaType, error.body_text())
            }
            _ => ApiError::new(Code::InvalidParameter, error.body_text()),
        })
    }
}
