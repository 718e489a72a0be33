//! Tests that need no validators. `scripts/test-sdks` tests the gateway against a running network.

#![allow(clippy::unwrap_used)]

mod http;
mod vectors;
