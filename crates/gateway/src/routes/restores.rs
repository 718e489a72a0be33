//! What verifies a proof from before a restore.

use axum::Json;
use mojave_types::{Height, ShardId};
use serde::Serialize;
use utoipa::ToSchema;

use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::Path;
use crate::services::{ApiResult, State};
use crate::text::Encoded;

#[derive(Serialize, ToSchema)]
pub struct KeptHeader {
    /// An encoded `HeaderPath`. It has the hash of the only header that was kept at that height.
    path: Encoded,
}

/// Read the path of a block that the newest restore has kept
///
/// A proof from before that restore verifies only with the path of its block. It is valid until the next restore.
#[utoipa::path(get, path = "/v1/shards/{shard}/kept-headers/{height}", tag = "network",
    params(("shard" = u16, Path, maximum = 65535), ("height" = u64, Path)),
    responses((status = OK, description = "The path", body = KeptHeader), ErrorResponses))]
pub async fn get_kept_header(
    services: State,
    Path((shard, height)): Path<(u16, i64)>,
) -> ApiResult<KeptHeader> {
    let describe_error =
        |_| ApiError::new(Code::InvalidParameter, format!("height must be at least 0, got {height}"));
    let (shard, height) = (ShardId(shard), Height(height.try_into().map_err(describe_error)?));
    if services.client.network().find_kept_headers(shard, height).is_none() {
        return Err(ApiError::new(
            Code::NotFound,
            format!("no restore lists block {height} of shard {shard}"),
        ));
    }
    let path = services.read_bucket(None, || services.client.get_header_path(shard, height)).await?;
    Ok(Json(KeptHeader { path: Encoded::new(&path) }))
}
