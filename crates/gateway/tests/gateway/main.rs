//! Tests that need no real validators. `scripts/test-sdks` tests the gateway against a running network.

#![allow(clippy::unwrap_used)]

mod access;
mod availability;
mod fixture;
mod http;
mod index_lag;
mod limits;
mod mock_committee;
mod multiplexing;
mod overview;
mod page_reads;
mod sdk_versions;
mod vectors;
mod waiting_calls;
