//! Files that must be read, and files that must be refused.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

fn parse_payouts(bytes: &[u8]) -> Result<Vec<(String, Amount)>> {
    let columns = Columns { accounts: &["to"], amount: "amount", format: AmountFormat::exact(2) };
    parse_rows("file", bytes, columns, |row| Ok((row.accounts[0].to_owned(), row.amount)))
}

#[test]
fn spreadsheet_variants_give_the_same_fields() {
    let utf16: Vec<u8> =
        "\u{feff}to\tamount\r\nZoë\t5\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let variants = [
        "to,amount\nZoë,5".as_bytes(),
        "to,amount\nZoë,5,".as_bytes(),
        "to,amount,invoice\nZoë,5,101".as_bytes(),
        "to,amount,balance\nZoë,\"5\",500.00".as_bytes(),
        "to,amount,note\nZoë,5,\"12\"\" record, \"\"mint\"\"\nMain Street, Ely\"".as_bytes(),
        "note,to,amount\n\"two\nlines\",Zoë,5".as_bytes(),
        "to,amount,note\nZoë,5,12\" record".as_bytes(),
        "\u{feff}Amount;note;To\r\n5;\"a;b\";Zoë\r\n;;\r\n".as_bytes(),
        "sep=;\nPayouts, March\n\n to ; amount ;\n Zoë ; 5 ;\n".as_bytes(),
        "to|amount\rZoë|5\rto|amount\r".as_bytes(),
        &utf16,
    ];
    for variant in variants {
        assert_eq!(parse_payouts(variant).unwrap(), [("Zoë".to_owned(), 500)]);
    }
    assert_eq!(parse_payouts(b"to,amount,balance\na,2,500.00\nb,3,1200.50").unwrap()[0].1, 200);
}

#[test]
fn errors_name_the_cause() {
    let cases: &[(&[u8], &str)] = &[
        (b"", "it is empty"),
        (b"PK\x03\x04rest", "workbook"),
        (b"to,amount\nZo\xeb,5", "line 2 is not UTF-8"),
        (b"to,sum\na,5", "no header row has a column \"amount\"; the closest row is [\"to\", \"sum\"]"),
        (b"to,amount,amount\na,5,6", "several columns named \"amount\""),
        (b"to,amount\r\n\r\na,1,000", "line 3: it has 3 fields"),
        (b"to,amount\na,5\n,5", "line 3: it has no value in column \"to\""),
        (b"to,amount,note\na,100,\"deposit\nb,200,rent\nc,300,fee\n", "line 2: a quote is never closed"),
        (
            b"to,amount,note\na,100,\"deposit\nb,200,\"rent\"\nc,300,fee",
            "line 2: text follows the closing quote",
        ),
        (
            b"to,amount,note\na,100,\"deposit\nb,200,rent\"\nc,300,fee",
            "line 2: a quoted cell contains the row",
        ),
        (b"to,amount,note\na,100,\"\nb,200,\"\nc,300,fee", "line 2: a quoted cell joins several rows"),
        (b"note,to,amount\n\"deposit,a,100\nrent\",b,200", "line 2: a quoted cell joins several rows"),
        (b"to,amount,\"note\na,100,x\"\nb,200,y", "line 1: a quoted cell contains the row"),
        (b"to,amount\na,\"1\"00", "line 2: text follows the closing quote"),
        (b"to,amount,note\na,2,500.00,", "line 2: it has 4 fields"),
        (b"to,amount,note\na,2,50,", "line 2: it has 4 fields"),
        (b"to,note,amount,date\na,seats 1,2,500,\nb,x,7,", "line 2: it has 5 fields"),
        (b"to,amount,note\na,2,500.00", "line 2: 2,500.00 may be one amount"),
        (b"to,amount,\na,2,500", "line 2: 2,500 may be one amount"),
        (b"to,amount,note\nb,7,rent\na,2,500", "line 3: 2,500 may be one amount"),
        (b"to,amount,note\nb,7\na,12,50", "line 3: 12,50 may be one amount"),
        (b"to,amount,note\na,2,500", "line 2: 2,500 may be one amount"),
        (b"to,amount,Memo\na,12,50", "line 2: 12,50 may be one amount"),
        (b"to,amount,note\na,+2,500.00,", "line 2: it has 4 fields"),
        (b"to,amount,note\na,1 200,50,", "line 2: it has 4 fields"),
        (b"to,amount,x,y\na,1,250,000.00", "line 2: 1,250 may be one amount"),
        (b"to,amount,x,y\na,1,00,000", "line 2: 1,00 may be one amount"),
        (b"to,amount,note\na,1,\"x\nb,$200,y\"", "line 2: a quoted cell contains the row"),
        (b"to,amount,note\na,1,\"x\nb,1 200,y\"", "line 2: a quoted cell contains the row"),
        (b"to,amount,note\na,1,\"x\nb,+2e2,y\"", "line 2: a quoted cell contains the row"),
        (b"a,5\nto,amount\nz,6", "line 1: it is a valid row above the header"),
    ];
    for (bytes, expected) in cases {
        let message = format!("{:#}", parse_payouts(bytes).expect_err(expected));
        assert!(message.contains(expected), "expected {expected:?}, got {message:?}");
    }
}

#[test]
fn every_invalid_row_is_reported() {
    let message = parse_payouts(b"to,amount\na,x\nb,1\nc,1,2\nd,-1").unwrap_err().to_string();
    let prefixes: Vec<_> = message.lines().filter_map(|line| line.split(':').next()).collect();
    assert_eq!(prefixes, ["3 of 4 rows are invalid", "file, line 2", "file, line 4", "file, line 5"]);
}

#[test]
fn mutated_file_is_refused_or_has_every_field() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut row_count = 0;
    for _ in 0..3000 {
        let mut bytes =
            "\u{feff}Payouts\r\nto;amount\r\nZoë;5\r\n\r\n\"a;b\";\"1,5\"\r\n".as_bytes().to_vec();
        for _ in 0..rng.random_range(1..4) {
            let index = rng.random_range(0..bytes.len());
            bytes[index] = *b"\";,\t|\r\n \0\xff\xfe\xc3a".choose(&mut rng).unwrap();
        }
        for (to, _) in parse_payouts(&bytes).unwrap_or_default() {
            assert!(!to.is_empty(), "{bytes:?}");
            row_count += 1;
        }
    }
    assert!(row_count > 100, "only {row_count} rows parse");
}
