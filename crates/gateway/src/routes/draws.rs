//! Linearizable reads of an event's draw and of a buyer's admission time. They need protocol 5.

use axum::{Extension, Json};
use mojave_types::{self as types, Answer};
use serde::Serialize;
use utoipa::ToSchema;

use super::tickets::{EventId, HolderPath};
use crate::access::CallerId;
use crate::error::{ApiError, Code, ErrorResponses};
use crate::extract::Path;
use crate::services::{ApiResult, State};
use crate::text::Digest;

/// Ledger times in milliseconds since the Unix epoch.
#[derive(Serialize, ToSchema)]
struct DrawSchedule {
    /// The seed is drawn then. An account that is opened later comes last.
    closes_at_ms: u64,
    /// The admission time of the lowest rank.
    starts_at_ms: u64,
    /// From then on, every account is admitted.
    ends_at_ms: u64,
}

#[derive(Serialize, ToSchema)]
struct SeedShare {
    /// That of a validator of shard 0.
    index: u8,
    /// Its share of the coin with the proof, as 256 hexadecimal digits.
    share: String,
}

#[derive(Serialize, ToSchema)]
struct DrawSeed {
    value: Digest,
    /// The block of shard 0 that closed the draw.
    closing_height: u64,
    shares: Vec<SeedShare>,
}

#[derive(Serialize, ToSchema)]
pub struct Draw {
    event: EventId,
    /// It grows with each `schedule_draw`.
    revision: u64,
    schedule: DrawSchedule,
    /// Null until the draw has closed.
    seed: Option<DrawSeed>,
}

impl Draw {
    fn new(event: EventId, types::Draw { revision, schedule, seed, .. }: types::Draw) -> Self {
        let types::DrawSchedule { closes_at_ms, starts_at_ms, ends_at_ms } = schedule;
        let convert_share =
            |share: &types::SeedShare| SeedShare { index: share.index.0, share: share.share.to_string() };
        let seed = seed.map(|seed| DrawSeed {
            value: Digest(seed.value),
            closing_height: seed.closing_height.0,
            shares: seed.shares.iter().map(convert_share).collect(),
        });
        let schedule = DrawSchedule { closes_at_ms, starts_at_ms, ends_at_ms };
        Self { event, revision, schedule, seed }
    }
}

#[derive(Serialize, ToSchema)]
pub struct Admission {
    /// As the account's shard enforces it.
    draw: Draw,
    /// 0 for an account that does not exist, or is from genesis or from before protocol 5.
    opened_at_ms: u64,
    /// Below 2^32; a lower rank is admitted earlier. Null until the draw has a seed.
    #[schema(format = Int64)]
    rank: Option<u32>,
    /// The first ledger time at which the account may order. Null until the draw has a seed.
    admitted_at_ms: Option<u64>,
}

/// Returns the draw, and the opening time of `account`.
async fn read_draw(
    services: &State,
    caller: CallerId,
    event: types::EventId,
    account: types::AccountId,
) -> Result<(types::Draw, u64), ApiError> {
    services.require_protocol(types::ProtocolVersion::V5, "draws")?;
    let select = |answer| {
        if let Answer::Draw { draw, opened_at_ms } = answer { Some((draw, opened_at_ms)) } else { None }
    };
    let (draw, opened_at_ms) =
        services.read_page(caller, types::Query::Draw { event, account }, select).await?;
    let build_error =
        || ApiError::new(Code::NotFound, format!("event {}/{} has no draw", event.issuer, event.number));
    Ok((*draw.ok_or_else(build_error)?, opened_at_ms))
}

/// Read an event's draw, with the shares that prove its seed
///
/// It needs protocol 5. Every rank follows from the seed, so one read serves all buyers.
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/draw", tag = "sales", params(EventId),
    responses((status = OK, description = "The draw", body = Draw), ErrorResponses))]
pub async fn get_draw(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(id): Path<EventId>,
) -> ApiResult<Draw> {
    let event = types::EventId::from(id);
    let (draw, _) = read_draw(&services, caller, event, event.issuer).await?;
    Ok(Json(Draw::new(id, draw)))
}

/// Read an account's rank and admission time in an event's draw
///
/// It needs protocol 5.
#[utoipa::path(get, path = "/v1/events/{issuer}/{number}/admissions/{account}", tag = "sales", params(EventId, HolderPath),
    responses((status = OK, description = "The admission", body = Admission), ErrorResponses))]
pub async fn get_admission(
    services: State,
    Extension(caller): Extension<CallerId>,
    Path(id): Path<EventId>,
    Path(path): Path<HolderPath>,
) -> ApiResult<Admission> {
    let account = path.account.0;
    let (draw, opened_at_ms) = read_draw(&services, caller, id.into(), account).await?;
    let rank = draw.seed.as_ref().map(|seed| seed.compute_rank(account));
    let admitted_at_ms = rank.map(|_| draw.compute_admission_time_ms(account, opened_at_ms));
    Ok(Json(Admission { draw: Draw::new(id, draw), opened_at_ms, rank, admitted_at_ms }))
}
