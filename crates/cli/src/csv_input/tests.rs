//! Files that must be read, and files that must be refused.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

fn parse_payouts(bytes: &[u8]) -> Result<Vec<(String, Amount)>> {
    let is_account = &|text: &str| text.len() == 1;
    let columns = Columns { accounts: &["to"], amount: "amount", format: AmountFormat::exact(2), is_account };
    parse_rows("file", bytes.to_vec(), columns, |row| Ok((row.accounts[0].to_owned(), row.amount)))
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
fn split_amount_is_refused_whatever_follows_it() {
    let amounts = [
        "2,500.00",
        "2,500.5",
        "2,000",
        "2,500",
        "12,50",
        "2500,00",
        "2,500.00 EUR",
        "2,500.00€",
        "2,500 usd",
        "12,50 €",
        "2,500.00 pesos",
    ];
    let layouts = [
        ("invoice", "1001", ""),
        ("note", "rent", ""),
        ("date", "2027-03-01", ""),
        ("invoice,currency", "1001,EUR", ",EUR"),
        ("currency,note", "EUR,rent", ",EUR"),
    ];
    for (amount, (columns, cells, suffix)) in
        amounts.iter().flat_map(|amount| layouts.map(|layout| (amount, layout)))
    {
        let text = format!("to,amount,{columns}\nb,7,{cells}\na,{amount}{suffix}\nc,8.25,{cells}");
        let message = parse_payouts(text.as_bytes()).expect_err(&text).to_string();
        assert!(message.starts_with("1 of 3 rows") && message.contains("line 3"), "{text}: {message}");
    }
    for text in ["to,amount,invoice\nb,7,101\na,2,500.00", "to,amount,x,y\nb,7,1001,5\na,1,250,000.00 EUR"] {
        assert!(parse_payouts(text.as_bytes()).expect_err(text).to_string().contains("may be one amount"));
    }
}

#[test]
fn numbers_and_notes_after_the_amount_are_read() {
    let files = [
        "to,amount,invoice\na,2,101\nb,3,102",
        "to,amount,invoice\na,2,998\nb,3,999\nc,4,1000",
        "to,amount,invoice\na,2,500\nb,3.5,7\nc,4,10234",
        "to,amount,price\na,2,500.00 EUR\nb,3,1200.50 EUR",
        "to,amount,note\na,2,100 chairs\nb,3,12 March",
        "to,amount,date\na,2,12.03.2027\nb,3,1/3/2027",
        "to,amount,note,date\na,2,\"first line\nsecond line\",2027-03-01",
        "to,amount,note,date\na,2,\"first line\nsecond line\",01.03.2027",
        "to,amount,note,date\na,2,\"first line\nsecond, and last, line\",01/03/2027",
        "to,amount,note,invoice,fee\na,2,\"first line\nx\",1001,5",
        "to,amount,note,date\na,2,\"Main Street 5\nBerlin, 10115\",2027-03-01",
        "to;amount;note;date\na;2;\"one\ntwo\nthree\";20270301",
    ];
    for text in files {
        assert_eq!(parse_payouts(text.as_bytes()).expect(text)[0], ("a".to_owned(), 200), "{text}");
    }
    let short_row = b"to,amount,note,date\na,2,\"deposit\nb,200,rent\"";
    assert!(parse_payouts(short_row).unwrap_err().to_string().contains("contains the row"));
}

#[test]
fn split_amount_is_refused_among_references_of_the_same_length() {
    // Each is the rows below the header, with the split amount of `a` in line 3.
    let cases = [
        ("invoice", "b,7,101\na,2,500"),
        ("invoice", "b,7,101\na,2,500\nc,8,102"),
        ("invoice", "b,7,101\na,2,537\nc,8,103"),
        ("invoice", "b,700,317\na,2,537\nc,950,842"),
        ("invoice", "b,700,317\na,12,500\nc,950,842"),
        ("invoice", "b,\"1,200.00\",317\na,2,537\nc,\"3,100.00\",842"),
        ("invoice", "b,7.00,317\na,2,500\nc,8.50,842"),
        ("invoice", "b,7.5,317\na,2,537\nc,8"),
        ("invoice", "b,7.5,317\na,2,500\nc,8,\nd,9.5,842"),
        ("invoice", "b,7.5,317\na,2,500\nc,8\nd,1,500\ne,3,500\nf,4,500"),
        ("invoice", "b,7,317\na,2,037\nc,8,320"),
        ("invoice", "b,7,101\na,2,500\nc,8,102\nd,1,500\ne,9,103\nf,3,200\ng,9,104"),
        ("invoice", "b,700,1001\na,2,500\nc,950,87"),
        ("invoice,note", "b,7,317,rent\na,2,500,318\nc,8,842,fee"),
        ("week", "b,7.25,12\na,12,50\nc,8.75,14"),
        ("fee", "b,700.00,1.50\na,2,500.00\nc,950.00,2.00"),
    ];
    for (columns, rows) in cases {
        let text = format!("to,amount,{columns}\n{rows}");
        let message = parse_payouts(text.as_bytes()).expect_err(&text).to_string();
        assert!(message.contains("line 3") && message.contains("may be one amount"), "{text}: {message}");
        assert!(!message.contains("line 2") && !message.contains("line 4"), "{text}: {message}");
    }
}

#[test]
fn generated_files_with_short_references_are_read_whole() {
    let references: [fn(usize) -> usize; 4] =
        [|index| 480 + index, |index| 2000 - index, |index| 100 * (1 + index % 3), |_| 410];
    let mut rng = StdRng::seed_from_u64(1);
    for (create_reference, row_count, max_amount) in references
        .into_iter()
        .flat_map(|create| [12, 100, 1900].map(|count| (create, count)))
        .flat_map(|(create, count)| [9, 999, 50_000].map(|max| (create, count, max)))
    {
        let create_row = |index| {
            let amount = (max_amount as f64).powf(rng.random()) as u64;
            format!("a,{amount},{}\n", create_reference(index))
        };
        let text = format!("to,amount,invoice\n{}", (0..row_count).map(create_row).collect::<String>());
        assert_eq!(parse_payouts(text.as_bytes()).expect(&text).len(), row_count);
    }
    let files = [
        "a,100,101\nb,200,250\nc,300,999",
        "a,100,100\nb,200,200",
        "a,1200,317\nb,15,842\nc,950,129",
        "a,1200,499\nb,2,500\nc,950,501",
        "a,5,101\nb,6\nc,7,102",
        "a,700,101\nb,\"2\",500\nc,950,102",
    ];
    for rows in files {
        assert_eq!(
            parse_payouts(format!("to,amount,invoice\n{rows}").as_bytes()).expect(rows).len(),
            rows.lines().count()
        );
    }
}

#[test]
fn input_past_a_limit_is_refused() {
    let filler = "x".repeat(table::MAX_RECORD_BYTES);
    assert!(parse_payouts(format!("to,amount,note\na,1,{}\nb,2", &filler[5..]).as_bytes()).is_ok());
    for rest in [format!("a,1,{filler}"), format!("a,1,\"{filler}{filler}"), filler.replace('x', "\n\n")] {
        let error = parse_payouts(format!("to,amount,note\nb,2\n{rest}\nc,3").as_bytes()).unwrap_err();
        assert!(format!("{error:#}").contains("line 3: the row is longer than the limit"), "{error:#}");
    }

    let table = Table::parse("to,amount\na,1\nb,2\n\n", &["to", "amount"]).unwrap();
    assert_eq!(
        [1, 2].map(|limit| StructureCheck::new(&table, 1, AmountFormat::exact(0), limit).is_ok()),
        [false, true]
    );

    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().set_len(MAX_FILE_BYTES + 1).unwrap();
    assert!(read_file(file.path()).unwrap_err().to_string().contains("limit of 512 MiB"));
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
