//! Guards and errors, on a gateway whose validators never answer.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};

use mojave_client::ClientConfig;
use serde_json::{Value, json};

use crate::fixture::Fixture;

#[test]
fn other_origins_and_unknown_host_names_are_refused() {
    let fixture = Fixture::start(ClientConfig::default());
    let allowed: [&[&str]; 6] = [
        &["host: ledger.example", "origin: https://ledger.example:8443", "sec-fetch-site: same-origin"],
        &["host: 127.0.0.1:8640"],
        &["host: [::1]:8640"],
        &["host: localhost:8640", "origin: http://localhost:8640", "sec-fetch-site: same-origin"],
        &["host: Ledger.Example", "origin: https://ledger.example"],
        &["host: localhost", "sec-fetch-site: cross-site", "sec-fetch-dest: document"],
    ];
    for headers in allowed {
        let response = fixture.send_call("GET /v1/network", headers, "");
        assert_eq!(response.status, 200, "{headers:?}");
        assert!(!response.head.contains("access-control"));
    }
    let refused: [&[&str]; 8] = [
        &["host: ledger.example", "origin: https://ledger.example:8443"],
        &["host: ledger.example", "origin: https://other.example:8443", "sec-fetch-site: same-origin"],
        &["host: other.example:8640", "origin: http://other.example:8640"],
        &["host: localhost.other.example"],
        &["host: localhost:8640", "origin: http://other.example"],
        &["host: localhost:8640", "origin: http://localhost:3000"],
        &["host: localhost:8640", "origin: null"],
        &["host: localhost", "sec-fetch-site: cross-site", "sec-fetch-dest: script"],
    ];
    for headers in refused {
        let response = fixture.send_call("GET /v1/network", headers, "");
        assert_eq!(response.get_error(), (403, "forbidden_origin", true), "{headers:?}");
    }
    let body = json!({"request": fixture.sign_request()}).to_string();
    let form_post =
        fixture.send_call("POST /v1/requests", &["host: localhost", "content-type: text/plain"], &body);
    assert_eq!(form_post.get_error(), (415, "unsupported_media_type", true));
    assert!(fixture.get_path("/").head.contains("frame-ancestors 'none'"));
}

#[test]
fn cross_site_request_over_plain_http_is_refused() {
    // `fetch(url, { mode: "no-cors", referrerPolicy: "no-referrer" })` has no `Sec-Fetch-Site` without TLS.
    let fixture = Fixture::start(ClientConfig::default());
    for (host, header, expected_status) in [
        ("host: ledger.example", "accept: */*", 403),
        ("host: 192.0.2.1:8640", "accept: */*", 403),
        ("host: 127.0.0.1:8640", "accept: */*", 200),
        ("host: ledger.example", "sec-fetch-site: same-origin", 200),
        ("host: ledger.example", "x-requested-with: fetch", 200),
    ] {
        let response = fixture.send_call("GET /v1/network", &[host, header, "user-agent: Mozilla/5.0"], "");
        assert_eq!(response.status, expected_status, "{host}, {header}");
    }
}

#[test]
fn timeout_is_not_final_and_has_retry_after() {
    let fixture = Fixture::start(ClientConfig::default());
    let response =
        fixture.post_json("/v1/requests", &json!({"request": fixture.sign_request(), "timeout_ms": 1}));
    assert_eq!(response.get_error(), (504, "timeout", false));
    assert!(response.head.contains("retry-after: 1"), "{}", response.head);
}

#[test]
fn batch_reports_each_request_separately() {
    let fixture = Fixture::start(ClientConfig { max_in_flight: 1, ..ClientConfig::default() });
    // An account's first request and its further ones use different clients.
    let sign = || fixture.sign_request();
    let requests = [sign(), "zz".into(), sign() + "00", sign(), sign()];
    let response = fixture.post_json("/v1/batches", &json!({"requests": requests, "timeout_ms": 2000}));
    assert_eq!(response.status, 200);
    let results = response.body["results"].as_array().unwrap();
    let codes: Vec<_> = results.iter().map(|result| &result["error"]["code"]).collect();
    assert_eq!(codes, ["timeout", "malformed", "malformed", "timeout", "overloaded"]);
}

#[test]
fn invalid_parameters_are_named_with_their_limits() {
    let fixture = Fixture::start(ClientConfig::default());
    let account = "00".repeat(16);
    for (response, expected) in [
        (fixture.get_path("/v1/accounts/alice"), "32 hexadecimal digits, got \"alice\""),
        (
            fixture.get_path(&format!("/v1/accounts/{account}/tickets?limit=1001")),
            "limit: must be 1 to 1000, got 1001",
        ),
        (fixture.get_path("/v1/changes?cursor=00"), "cursor: must be the next_cursor"),
        (
            fixture.post_json("/v1/batches", &json!({"requests": vec![""; 1001]})),
            "must be 1 to 1000, got 1001",
        ),
        (
            fixture.post_json("/v1/requests", &json!({"request": "", "timeout_ms": 0})),
            "timeout_ms: must be 1 to 600000",
        ),
        (fixture.post_json("/v1/requests", &json!({"request": "", "wait": "saved"})), "unknown field `wait`"),
    ] {
        assert_eq!(response.get_error(), (400, "invalid_parameter", true));
        assert!(response.body["error"]["message"].as_str().unwrap().contains(expected), "{}", response.body);
    }
    assert_eq!(fixture.get_path("/v1/changes").get_error(), (404, "index_not_configured", true));
    assert_eq!(fixture.get_path("/v2").get_error(), (404, "route_not_found", true));
    assert_eq!(fixture.get_path("/v1/batches").get_error(), (405, "method_not_allowed", true));
}

#[test]
fn manual_lists_every_route_and_error_code() {
    let document = Fixture::start(ClientConfig::default()).get_path("/openapi.json").body;
    let manual =
        [include_str!("../../../../docs/gateway.md"), include_str!("../../../../docs/wire-format.md")]
            .concat();
    let codes = document["components"]["schemas"]["ErrorCode"]["enum"].as_array().unwrap();
    let paths = document["paths"].as_object().unwrap().keys().map(String::as_str);
    for name in codes.iter().map(|code| code.as_str().unwrap()).chain(paths) {
        assert!(manual.contains(&format!("{name}`")), "{name} is not documented");
    }
}

#[test]
fn api_description_defines_every_schema_that_it_references() {
    let document = Fixture::start(ClientConfig::default()).get_path("/openapi.json").body;
    for text in document.to_string().split(r##""$ref":"#"##).skip(1) {
        let (pointer, _) = text.split_once('"').unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer} is not defined");
    }
}

#[test]
fn every_route_names_an_unknown_parameter_and_its_subject() {
    let fixture = Fixture::start(ClientConfig::default());
    for (template, methods) in fixture.get_path("/openapi.json").body["paths"].as_object().unwrap() {
        let method = methods.as_object().unwrap().keys().next().unwrap().to_uppercase();
        for name in ["at", "account"] {
            let target = format!("{}?{name}=1", template.replace(['{', '}'], ""));
            let response = fixture.send_call(&format!("{method} {target}"), &["host: localhost"], "");
            assert_eq!(response.get_error(), (400, "invalid_parameter", true));
            assert!(
                response.body.to_string().contains(&format!("unknown query parameter `{name}`")),
                "{target}"
            );
            assert_eq!(response.body["subject"], json!({"network_id": fixture.network.id, "target": target}));
        }
    }
    let statement_path = format!("/v1/accounts/{}/statement", "00".repeat(16));
    for (response, expected) in [
        (
            fixture.get_path(&format!("{statement_path}?wait_ms=1")),
            "accepts cursor, limit, since_ms, until_ms, timeout_ms",
        ),
        (fixture.get_path("/v1/changes?limit=1&limit=2"), "duplicate field `limit`"),
        (fixture.send_call("GET /v1/changes", &["host: localhost"], "{}"), "a read must have no body"),
    ] {
        assert!(response.status == 400 && response.body.to_string().contains(expected), "{}", response.body);
    }
}

#[test]
fn read_without_a_quorum_ends_at_its_timeout() {
    let fixture = Fixture::start(ClientConfig::default());
    let response = fixture.get_path(&format!("/v1/accounts/{}?timeout_ms=5", "00".repeat(16)));
    assert_eq!(response.get_error(), (504, "timeout", false));
    assert!(response.body.to_string().contains("timeout_ms = 5"), "{}", response.body);
}

#[test]
fn streamed_batch_has_each_result_before_the_slowest() {
    let fixture = Fixture::start(ClientConfig::default());
    let body = json!({"requests": [fixture.sign_request(), "zz"], "timeout_ms": 1500}).to_string();
    let head = "POST /v1/batches HTTP/1.0\r\nhost: localhost\r\ncontent-type: application/json\r\naccept: application/x-ndjson";
    let mut stream = fixture.connect_stream();
    write!(stream, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
    let lines =
        BufReader::new(stream).lines().map(Result::unwrap).skip_while(|line| !line.is_empty()).skip(1);
    let summaries = lines.map(|line| {
        let line: serde_json::Value = serde_json::from_str(&line).unwrap();
        json!([line["subject"]["target"], line["indexes"], line["results"][0]["error"]["code"]])
    });
    let expected = [json!(["/v1/batches", [1], "malformed"]), json!(["/v1/batches", [0], "timeout"])];
    assert_eq!(summaries.collect::<Vec<_>>(), expected);
}

/// Returns the bounds of an integer parameter, of which its format gives the default maximum.
fn find_integer_bounds(document: &Value, parameter: &Value) -> Option<[i128; 2]> {
    let schema = &parameter["schema"];
    let schema = schema["$ref"].as_str().map_or(schema, |path| document.pointer(&path[1..]).unwrap());
    (schema["type"] == "integer").then(|| {
        let format_maximum = if schema["format"] == "int32" { i32::MAX.into() } else { i64::MAX };
        [schema["minimum"].as_i64().unwrap(), schema["maximum"].as_i64().unwrap_or(format_maximum)]
            .map(i128::from)
    })
}

/// Returns a call of the route with `value` for the parameter `name`, and valid values for the other required ones.
fn build_target(template: &str, parameters: &[Value], name: &str, value: i128) -> String {
    let (mut path, mut pairs) = (template.to_owned(), Vec::new());
    for parameter in parameters {
        let other_name = parameter["name"].as_str().unwrap();
        let text = match other_name {
            _ if other_name == name => value.to_string(),
            "account" | "ids" | "issuer" | "request_id" => "00".repeat(16),
            "timeout_ms" => "1".to_owned(),
            _ if parameter["required"] == true => "1".to_owned(),
            _ => continue,
        };
        if parameter["in"] == "path" {
            path = path.replace(&format!("{{{other_name}}}"), &text);
        } else {
            pairs.push(format!("{other_name}={text}"));
        }
    }
    format!("{path}?{}", pairs.join("&"))
}

#[test]
fn every_integer_parameter_has_the_bounds_of_its_schema() {
    let fixture = Fixture::start(ClientConfig::default());
    let (document, mut names) = (fixture.get_path("/openapi.json").body, BTreeSet::new());
    for (template, methods) in document["paths"].as_object().unwrap() {
        let parameters = methods["get"]["parameters"].as_array().map_or(&[][..], Vec::as_slice);
        for parameter in parameters {
            let Some([minimum, maximum]) = find_integer_bounds(&document, parameter) else { continue };
            let name = parameter["name"].as_str().unwrap();
            names.insert(name);
            for value in [minimum - 1, minimum, maximum, maximum + 1] {
                // A read that needs the silent validators would wait for all of it.
                if (name, value) == ("timeout_ms", maximum) && template != "/v1/changes" {
                    continue;
                }
                let target = build_target(template, parameters, name, value);
                let is_valid = (minimum..=maximum).contains(&value);
                assert_eq!(fixture.get_path(&target).status != 400, is_valid, "{target}");
            }
        }
    }
    let expected = [
        "code",
        "height",
        "limit",
        "max_age_ms",
        "number",
        "page",
        "seat",
        "shard",
        "since_ms",
        "time_ms",
        "timeout_ms",
        "until_ms",
        "wait_ms",
    ];
    assert_eq!(names, expected.into());
}
