//! Request ids that users type.

use anyhow::{Result, ensure};
use mojave_network::read_wall_clock;
use mojave_types::{Parameters, RequestId};

/// Also accepts the hyphens of a UUID.
pub fn parse_request_id(text: &str) -> Result<RequestId, String> {
    text.replace('-', "").parse().or_else(|_| text.parse())
}

/// The ledger reads only the first 48 bits, so an id of another format is usable if they are a current time.
pub fn check_request_id(id: RequestId, parameters: &Parameters) -> Result<()> {
    let is_uuid_v7 = id == RequestId::new(id.timestamp_ms(), u128::from_be_bytes(id.0));
    let now_ms = read_wall_clock() / 1000;
    let usable_times_ms = now_ms.saturating_sub(parameters.record_retention_ms)
        ..=now_ms.saturating_add(parameters.max_id_lead_ms);
    ensure!(
        is_uuid_v7 || usable_times_ms.contains(&id.timestamp_ms()),
        "a request id must be a UUIDv7, such as the one that an earlier command printed, got {id}; nothing was sent"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_must_be_a_uuid_v7_or_start_with_a_current_time() {
        let cases = [
            ("01890a5d-ac96-774b-bcce-b302099a8057".to_owned(), true),
            (format!("{:012x}{:020x}", read_wall_clock() / 1000, 1), true),
            ("f47ac10b-58cc-4372-a567-0e02b2c3d479".to_owned(), false),
            (format!("{:032}", 1), false),
            ("7".repeat(32), false),
        ];
        for (text, expected) in cases {
            let result = check_request_id(parse_request_id(&text).unwrap(), &Parameters::default());
            assert_eq!(result.is_ok(), expected, "{text}");
        }
        assert!(parse_request_id("invoice-17").unwrap_err().contains("invoice-17"));
    }
}
