//! Tokens.

use mojave_gateway::{Authentication, GatewayConfig, TokenSet};
use serde_json::json;

use crate::fixture::Fixture;

#[test]
fn gateway_off_loopback_does_not_start_without_a_token() {
    let config = GatewayConfig { listen_address: "0.0.0.0:0".into(), ..GatewayConfig::default() };
    let error = Fixture::try_start(Default::default(), config).err().unwrap();
    assert!(error.to_string().contains("needs a token; set MOJAVE_GATEWAY_TOKEN"), "{error}");
}

#[test]
fn every_route_but_the_dashboard_files_needs_a_current_token() {
    let tokens = TokenSet::default();
    tokens.replace_tokens("# checkout\nfirst-0123456789\n\n second-0123456789 \n").unwrap();
    let authentication = Authentication::Tokens(tokens.clone());
    let fixture =
        Fixture::try_start(Default::default(), GatewayConfig { authentication, ..Default::default() })
            .unwrap();
    let send_call =
        |path: &str, header| fixture.send_call(&format!("GET {path}"), &["host: localhost", header], "");
    let headers = [
        "authorization: bearer first-0123456789",
        "mojave-token: second-0123456789",
        "authorization: Bearer # checkout",
        "authorization: Basic first-0123456789",
        "mojave-token: ",
    ];
    let list_statuses = || headers.map(|header| send_call("/v1/network", header).status);
    assert_eq!(list_statuses(), [200, 200, 401, 401, 401]);
    for path in send_call("/openapi.json", headers[0]).body["paths"].as_object().unwrap().keys() {
        assert_eq!(fixture.get_path(path).get_error(), (401, "unauthorized", true), "{path}");
    }
    let response = fixture.post_json("/v1/batches", &json!({"requests": ["0".repeat(900_000)]}));
    assert!(response.status == 401 && response.head.contains("www-authenticate: Bearer"));
    assert_eq!(["/", "/dashboard.js"].map(|path| fixture.get_path(path).status), [200; 2]);

    tokens.replace_tokens("second-0123456789").unwrap();
    let error = tokens.replace_tokens("first-0123456789\nhunter2").unwrap_err().to_string();
    assert!(error.contains("line 2 must have at least 16") && !error.contains("hunter2"), "{error}");
    assert_eq!(list_statuses(), [401, 200, 401, 401, 401]);
}
