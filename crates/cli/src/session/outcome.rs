//! The text and JSON forms of a certified outcome.

use std::fmt::Write;

use anyhow::Result;
use mojave_types::{BlockHeader, Entry, Status};
use serde_json::{Value, json};

/// Returns a status as text, and as the JSON fields `status` and `code`.
pub fn describe_status(status: Status) -> (String, Value) {
    match status {
        Status::Saved => {
            ("saved (irreversible, but still travelling)".to_owned(), json!({ "status": "saved" }))
        }
        Status::Settled => ("settled".to_owned(), json!({ "status": "settled" })),
        Status::Rejected(code) => {
            (format!("rejected: {code}"), json!({ "status": "rejected", "code": code }))
        }
    }
}

pub fn describe_entry(entry: &Entry, header: &BlockHeader) -> Result<(String, Value)> {
    let (status, mut json) = describe_status(entry.status);
    let mut text = format!("status    {status}\nrequest   {} {}\n", entry.key.account, entry.key.id);
    writeln!(text, "block     shard {}, height {}", header.shard, header.height)?;
    if !entry.get_seats().is_empty() {
        writeln!(text, "seats     {:?}", entry.get_seats())?;
    }
    if let Some(leg_index) = entry.get_rejected_leg_index() {
        writeln!(text, "leg       {leg_index}, counted from 0")?;
        json["leg_index"] = json!(leg_index);
    }
    if let Some(amount) = entry.get_debited_amount() {
        writeln!(text, "debited   {amount}")?;
        json["debited"] = json!(amount.to_string());
    }
    if let Some(reference) = entry.reference {
        writeln!(text, "reference {}, code {}", reference.id.to_text(), reference.code)?;
        json["reference"] = json!(reference);
    }
    json["sender"] = json!(entry.key.account);
    json["id"] = json!(entry.key.id);
    json["shard"] = json!(header.shard);
    json["height"] = json!(header.height);
    json["seats"] = json!(entry.get_seats());
    Ok((text, json))
}
