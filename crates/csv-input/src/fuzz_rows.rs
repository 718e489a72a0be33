//! The fuzz target of payout files: an accepted file loses no row, and its rows are read the same when saved again.

use mojave_types::Amount;
use mojave_types::fuzzing::FuzzTarget;

use super::table::decode_text;
use super::{Columns, parse_rows};
use crate::amount_text::{AmountFormat, format_amount};

pub const CSV: FuzzTarget = FuzzTarget { build_samples, check_input };

const DECIMALS: u8 = 2;
/// A row of the first sample.
const MARKER_ROW: &str = "marker,200,rent";

fn build_samples() -> Vec<Vec<u8>> {
    vec![
        format!("to,amount,note\na,\"1,000.50\",\"say \"\"hi\"\"\"\n{MARKER_ROW}\nc,3e2,\"fee\"\n").into(),
        "\u{feff}Payouts\r\nAmount;to\r\n5;Zoë\r\n\r\n\"1,5\";\"a;b\"\r\n".into(),
        "\u{feff}to\tamount\r\nZoë\t5\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ]
}

fn parse_payouts(input: &[u8]) -> Option<Vec<(String, Amount)>> {
    let columns = Columns {
        accounts: &["to"],
        amount: "amount",
        format: AmountFormat::exact(DECIMALS),
        text: None,
        suggests_total: false,
        is_known_account: None,
    };
    parse_rows("file", input.to_vec(), &Default::default(), columns, |row| {
        Ok((row.accounts[0].to_owned(), row.amount))
    })
    .ok()
}

fn check_input(input: &[u8]) -> bool {
    let Some(rows) = parse_payouts(input) else { return false };
    let text = decode_text(input.to_vec(), encoding_rs::UTF_8).expect("an accepted file is text");
    if text.starts_with("to,amount,note\n") {
        let marker_count = rows.iter().filter(|(to, amount)| to == "marker" && *amount == 20_000).count();
        assert!(
            marker_count >= text.lines().filter(|line| *line == MARKER_ROW).count(),
            "a row of {text:?} is lost"
        );
    }
    let mut writer = csv::WriterBuilder::new().quote_style(csv::QuoteStyle::Always).from_writer(Vec::new());
    writer.write_record(["to", "amount"]).expect("a vector is writable");
    for (to, amount) in &rows {
        assert!(!to.is_empty());
        writer.write_record([to, &format_amount(*amount, DECIMALS)]).expect("a vector is writable");
    }
    let saved_rows = parse_payouts(&writer.into_inner().expect("a vector is writable"));
    // A cell of several lines may look like a row under the new header.
    let has_line_break = rows.iter().any(|(to, _)| to.contains('\n'));
    assert!(
        saved_rows.map_or(has_line_break, |saved_rows| saved_rows == rows),
        "{text:?} changes when saved"
    );
    true
}

#[test]
fn mutated_file_is_refused_or_loses_no_row() {
    CSV.check_seeded_inputs(10_000);
}
