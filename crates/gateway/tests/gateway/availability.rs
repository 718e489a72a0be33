//! The cached seat map, against a committee whose seats the test sets.

use std::io::{BufRead, BufReader, Read};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mojave_client::ClientConfig;
use mojave_gateway::{Authentication, GatewayConfig, TokenSet};
use mojave_types::SeatState::{self, Held, Sold, Withdrawn};
use mojave_types::{Availability, ProtocolVersion, RangeAvailability, SeatRange, TicketTerms};
use serde_json::{Value, json};

use crate::fixture::{Fixture, wait_until};
use crate::limits::open_stream;
use crate::mock_committee::{ShardState, start_committee};

const PATH: &str = "/v1/events/01010101010101010101010101010101/1/availability";
const TOKEN: &str = "mojave-token: backend-0123456789";

struct Sale {
    fixture: Fixture,
    state: Arc<Mutex<ShardState>>,
    tokens: TokenSet,
}

impl Sale {
    fn start() -> Self {
        let ((network, state), tokens) = (start_committee(), TokenSet::default());
        tokens.replace_tokens("backend-0123456789").unwrap();
        let authentication = Authentication::OptionalTokens(tokens.clone());
        let config = GatewayConfig { authentication, ..Default::default() };
        Self { fixture: Fixture::connect(network, ClientConfig::default(), config).unwrap(), state, tokens }
    }

    /// Sets the event in a new block. Its seats start at 10, and those after `states` are available.
    fn set_seats(&self, seat_count: u32, states: &[SeatState]) {
        let terms = TicketTerms { face_price: 5, royalty_bps: 0, resale_cap: 5 };
        let range = SeatRange { first_seat: 10, seat_count, terms, opens_at_ms: 0 };
        let states = states.iter().copied().chain(std::iter::repeat(SeatState::Available));
        let ranges = vec![RangeAvailability::from_states(range, states.take(seat_count as usize))];
        let mut state = self.state.lock().unwrap();
        state.availability = Some(Availability { is_cancelled: false, page_count: 1, ranges });
        state.header.height.0 += 1;
    }

    /// Returns the head, and the reader of the body.
    fn open_call(&self, suffix: &str, header: &str) -> (String, impl BufRead + use<>) {
        let call = format!("GET {PATH}{suffix} HTTP/1.0\r\nhost: localhost\r\n{header}\r\n\r\n");
        let (mut reader, mut head) = (BufReader::new(open_stream(&self.fixture, &call)), String::new());
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(reader.read_line(&mut head).unwrap(), 0);
        }
        (head, reader)
    }
}

fn get_header<'a>(head: &'a str, name: &str) -> &'a str {
    head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": ")).unwrap()
}

#[test]
fn map_has_states_and_counts_and_an_unchanged_one_is_not_sent_again() {
    let sale = Sale::start();
    assert_eq!(sale.fixture.get_path(PATH).get_error(), (404, "not_found", false));
    sale.set_seats(5, &[Held, Sold, Sold, Withdrawn]);
    let response = sale.fixture.get_path(&format!("{PATH}?max_age_ms=0"));
    let counts = json!({"available": 1, "held": 1, "sold": 2, "withdrawn": 1});
    let (body, range) = (&response.body, &response.body["ranges"][0]);
    assert_eq!((&body["counts"], &range["counts"], &range["states"]), (&counts, &counts, &json!("6QA=")));
    assert_eq!((&body["consistency"], &body["height"]), (&json!("bounded_stale"), &json!(2)));
    assert_eq!(body["subject"]["target"], format!("{PATH}?max_age_ms=0"));
    let counts_only = sale.fixture.get_path(&format!("{PATH}/counts"));
    assert_eq!((&counts_only.body["counts"], counts_only.body["ranges"][0].get("states")), (&counts, None));
    assert_eq!(get_header(&counts_only.head, "cache-control"), "public, max-age=1");
    assert_eq!(get_header(&sale.open_call("", TOKEN).0, "cache-control"), "private, max-age=1");

    let condition = format!("if-none-match: \"other\", {}", get_header(&response.head, "etag"));
    sale.set_seats(5, &[Held, Sold, Sold, Withdrawn]);
    let (head, _) = sale.open_call("?max_age_ms=0", &condition);
    assert_eq!((&head[9..12], get_header(&head, "mojave-height")), ("304", "3"));
    sale.set_seats(5, &[Sold, Held, Sold, Withdrawn]);
    assert_eq!(&sale.open_call("?max_age_ms=0", &condition).0[9..12], "200");
    assert_eq!(sale.fixture.get_path(&format!("{PATH}?page=1")).get_error(), (404, "not_found", false));
    let response = sale.fixture.get_path(&format!("{PATH}?max_age_ms=10001"));
    assert_eq!(response.get_error(), (400, "invalid_parameter", true));
}

#[test]
fn large_map_is_compressed_for_a_caller_that_accepts_gzip() {
    let sale = Sale::start();
    sale.set_seats(60_000, &[Sold, Held]);
    let (head, body) = sale.open_call("", "accept-encoding: br, gzip;q=0.5");
    assert_eq!(get_header(&head, "content-encoding"), "gzip");
    assert!(get_header(&head, "content-length").parse::<usize>().unwrap() < 1000);
    let mut text = String::new();
    flate2::read::GzDecoder::new(body).read_to_string(&mut text).unwrap();
    let (head, plain) = sale.open_call("", "accept-encoding: gzip;q=0");
    assert!(!head.contains("content-encoding"));
    let (object, plain): (Value, Value) =
        (serde_json::from_str(&text).unwrap(), serde_json::from_reader(plain).unwrap());
    assert_eq!((&object["ranges"], &object["subject"]), (&plain["ranges"], &plain["subject"]));
    assert_eq!(object["counts"]["available"], 59_998);
}

#[test]
fn callers_share_five_reads_per_second() {
    let (sale, started_at) = (Sale::start(), Instant::now());
    sale.set_seats(5, &[]);
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| (0..100).for_each(|_| assert_eq!(sale.fixture.get_path(PATH).status, 200)));
        }
    });
    let call = "GET /metrics HTTP/1.0\r\n\r\n";
    let metrics = std::io::read_to_string(open_stream(&sale.fixture, call)).unwrap();
    let line =
        metrics.lines().find_map(|line| line.strip_prefix("mojave_gateway_availability_refreshes_total"));
    let read_count: f64 = line.unwrap().rsplit(' ').next().unwrap().parse().unwrap();
    assert!(read_count <= 1.0 + 5.0 * started_at.elapsed().as_secs_f64(), "{read_count}");
}

#[test]
fn map_is_not_served_beyond_its_maximum_age() {
    let sale = Sale::start();
    sale.set_seats(5, &[]);
    assert_eq!(sale.fixture.get_path(PATH).status, 200);
    sale.state.lock().unwrap().read_delay = Duration::from_secs(3600);
    std::thread::sleep(Duration::from_millis(1001));
    let status = sale.fixture.get_path(&format!("{PATH}?timeout_ms=300")).status;
    assert!([503, 504].contains(&status), "{status}");
}

#[test]
fn older_protocol_is_named_and_gets_no_query() {
    let sale = Sale::start();
    sale.state.lock().unwrap().control.system_config.protocol_version = ProtocolVersion::V4;
    wait_until(|| sale.fixture.get_path(PATH).body.to_string().contains("needs protocol 5"));
}

#[test]
fn stream_has_a_snapshot_and_deltas_and_ends_with_its_token() {
    let sale = Sale::start();
    sale.set_seats(1000, &[Held]);
    let (head, body) = sale.open_call("/stream", TOKEN);
    assert_eq!(get_header(&head, "content-type"), "text/event-stream");
    let mut events = body
        .lines()
        .map(Result::unwrap)
        .filter(|line| !line.is_empty())
        .map(|line| serde_json::from_str::<Value>(line.strip_prefix("data: ").unwrap()).unwrap());
    assert_eq!(events.next().unwrap()["type"], "snapshot");
    assert_eq!(events.next().unwrap()["type"], "heartbeat");
    let mut changes = events.filter(|event| event["type"] != "heartbeat");
    sale.set_seats(1000, &[SeatState::Available, Sold, Sold]);
    let delta = changes.next().unwrap();
    assert_eq!(delta["changes"], json!({"available": [10], "held": [], "sold": [11, 12], "withdrawn": []}));
    assert_eq!((&delta["type"], &delta["height"]), (&json!("delta"), &json!(3)));
    for seat_count in [1000, 1001] {
        sale.set_seats(seat_count, &[Sold; 900]);
        let event = changes.next().unwrap();
        assert_eq!(
            (&event["type"], &event["counts"]["available"]),
            (&json!("snapshot"), &json!(seat_count - 900))
        );
    }
    sale.tokens.replace_tokens("another-0123456789").unwrap();
    assert!(changes.next().is_none());
}
