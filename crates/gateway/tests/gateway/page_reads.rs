//! One caller's backlog of pages, beside the reads of another.

use mojave_client::ClientConfig;
use mojave_gateway::{Authentication, GatewayConfig, TokenSet};
use mojave_types::AccountId;

use crate::fixture::{Fixture, wait_until};
use crate::limits::open_stream;
use crate::mock_committee::{MAX_QUEUED_PAGE_COUNT, start_committee};

#[test]
fn backlog_of_pages_blocks_no_read_of_another_caller() {
    let ((network, state), tokens) = (start_committee(), TokenSet::default());
    tokens.replace_tokens("broker-0123456789").unwrap();
    let config =
        GatewayConfig { authentication: Authentication::OptionalTokens(tokens), ..Default::default() };
    let client_config = ClientConfig { timeout: 600_000_000, ..Default::default() };
    let fixture = Fixture::connect(network, client_config, config).unwrap();
    let open_page = |number| {
        let path = format!("/v1/accounts/{}/tickets?timeout_ms=600000", AccountId([number; 16]));
        let headers = "host: localhost\r\nmojave-token: broker-0123456789";
        open_stream(&fixture, &format!("GET {path} HTTP/1.1\r\n{headers}\r\n\r\n"))
    };
    let _streams: Vec<_> = (0..64).map(open_page).collect();
    wait_until(|| {
        let queued_pages = &state.lock().unwrap().queued_pages;
        queued_pages.values().filter(|pages| pages.len() > MAX_QUEUED_PAGE_COUNT).count() >= 4
    });
    let account = AccountId([1; 16]);
    for path in [format!("/v1/accounts/{account}"), format!("/v1/events/{account}/1")] {
        let response = fixture.get_path(&format!("{path}?timeout_ms=60000"));
        assert_eq!(response.get_error(), (404, "not_found", false), "{path}");
    }
}
