//! The HTTP API and the dashboard. The gateway holds no keys: callers sign, and it routes, retries and verifies.

mod error;
mod extract;
mod guard;
mod overview;
mod routes;
mod server;
mod text;

pub use server::{CLIENT_COUNT, Gateway, GatewayConfig};
