//! Files that must be read, and files that must be refused.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

fn build_columns(decimals: u8) -> Columns<'static> {
    let format = AmountFormat::exact(decimals);
    Columns { accounts: &["to"], amount: "amount", format, is_known_account: Some(&|text| text.len() == 1) }
}

fn parse_payouts(bytes: &[u8]) -> Result<Vec<(String, Amount)>> {
    parse_with_decimals(bytes, 2)
}

fn parse_with_decimals(bytes: &[u8], decimals: u8) -> Result<Vec<(String, Amount)>> {
    parse_rows("file", bytes.to_vec(), build_columns(decimals), |row| {
        Ok((row.accounts[0].to_owned(), row.amount))
    })
}

#[test]
fn spreadsheet_variants_give_the_same_fields() {
    let utf16: Vec<u8> =
        "\u{feff}to\tamount\r\nZoë\t5\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let variants = [
        "to,amount\nZoë,5".as_bytes(),
        "to,amount\nZoë,5,".as_bytes(),
        "to,amount,invoice\nZoë,5,\"101\"".as_bytes(),
        "to;amount;invoice\nZoë;5;101".as_bytes(),
        "Payouts\nExported,2027-03-01\nto,amount\nZoë,5".as_bytes(),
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
        "to,amount,invoice\na,2,1001\nb,3.50,102\nc,4000,103",
        "to,amount,invoice\na,\"2\",500,\nb,2,\"500\",",
        "to, amount, invoice\na, 2, 500",
        "to,amount,price\na,2,1500.00 EUR\nb,3,1200.50 EUR",
        "to,amount,tax\na,2,19%",
        "to,quantity,amount\na,1,2",
        "to,quantity,amount,note\na,1,2,rent",
        "to,gross,amount,invoice\na,\"1,250\",2,1001",
        "to,gross,amount,invoice\na,2.50,2,1001",
        "to,date,amount,invoice\na,2027-03-01,2,1001\nb,01.03.2027,500,1002\nc,INV-12,500,1003",
        "to,amount,note\na,2,4 chairs\nb,3,1001 seats",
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

/// Returns the lines that the error names.
fn list_refused_lines(text: &str, decimals: u8) -> Vec<u64> {
    let Err(error) = parse_with_decimals(text.as_bytes(), decimals) else { return Vec::new() };
    let message = format!("{error:#}");
    message
        .split("file, line ")
        .skip(1)
        .map(|rest| rest.split(':').next().unwrap().parse().unwrap())
        .collect()
}

#[test]
fn row_with_two_readings_is_refused_whatever_the_other_rows_are() {
    let cases = [
        ("to,amount,invoice", "a,2,500", 0),
        ("to,amount,invoice", "a,100,101", 0),
        ("to,amount,invoice", "a,2,037", 0),
        ("to,amount,invoice", "a, 2,500", 0),
        ("to,amount,invoice", "a,2,500 SAR", 0),
        ("to,amount,invoice", "a,2,500.-", 0),
        ("to,amount,week", "a,12,50", 2),
        ("to,amount,week", "a,1 200,5", 2),
        ("to,amount,invoice", "a,0,0015", 8),
        ("to,amount,fee", "a,2,500.00", 2),
        ("to,amount,invoice,note", "a,2,500,318", 0),
        ("to,amount,x,y,z", "a,1,00,00,000", 0),
        ("to,gross,amount,note", "a,1,250.00,900.00", 2),
        ("to,gross,amount,note", "a,$1,250.00,900.00", 2),
        ("to,gross,amount,note", "a,EUR 1,250.00,900.00", 2),
        ("to,hours,amount,note", "a,7,5,9000", 0),
        ("to,weight,gross,amount,note", "a,1,250 kg,1900.00,1800.00", 2),
        ("to,gross,fee,name,amount,x,y", "a,1,250.00,1,100.00,Bob,50", 2),
        ("to,date,amount,invoice", "a,March 3, 2027,5000", 2),
        ("to,note,amount,invoice", "a,seats 1,2,7000", 2),
        ("to, date, amount, note", "a, March 3, 2027, 50.00", 2),
        ("to,date,amount,note", "a,March 3,2027,50.00", 2),
        ("to,invoices,amount,note", "a,1041,1042,75.00", 2),
        ("to,rate,amount,note", "a,0,075,900.00", 2),
        ("to,gross,amount,note", "a,Rp1,250.00,900.00", 2),
        ("to,amount,note", "a,2,500 pesos", 2),
        ("to,amount,note", "a,12,5000", 2),
    ];
    for ((header, row, decimals), row_count) in
        cases.iter().flat_map(|case| [1, 5].map(|count| (case, count)))
    {
        let text = format!("{header}\n{}", format!("{row}\n").repeat(row_count));
        assert_eq!(list_refused_lines(&text, *decimals), Vec::from_iter(2..2 + row_count as u64), "{text}");
        let message = parse_with_decimals(text.as_bytes(), *decimals).unwrap_err().to_string();
        assert!(message.contains("in quotes"), "{message}");
    }
    let sequence = "to,amount,invoice\nb,1200,499\na,2,500\nc,\"950\",501";
    assert_eq!(list_refused_lines(sequence, 2), [3]);
}

#[test]
fn misaligned_row_is_refused_if_another_cell_may_be_its_amount() {
    let cases = [
        ("to,amount,note\na,01,255", "01,255 may be one amount"),
        ("to,gross,amount,note\na,01,250.00,900.00", "may be one value"),
        ("to,gross,amount,note\na,$1,250.00,$900.00", "may be one value"),
        ("to,gross,amount,note\na,EUR 1,250.00,EUR 900.00", "may be one value"),
        ("to,gross,amount,note\na,1,250.00,-900.00", "may be one value"),
        ("to;name;hours;amount;note\na;Smith; John;40;900", "Smith;John may be one value"),
        ("to,name,gross,amount,note\na,Smith,John,40.00,30.00,", "it has 6 fields"),
        ("to;amount;\na;2;500\nb;7;", "column 3, which has no name"),
        ("\"to\",\"amount\",\"\"\n\"a\",\"2\",\"500\"", "column 3, which has no name"),
        ("to\tgross\tamount\tnote\t\na\t1\t250\t900\trent", "column 5, which has no name"),
        ("to;gross;amount;invoice\na;900;1001\nb;80;70;1002", "it has 3 fields, but the header has 4"),
    ];
    for (text, expected) in cases {
        let message = parse_payouts(text.as_bytes()).expect_err(text).to_string();
        assert!(message.contains(expected), "expected {expected:?}, got {message:?}");
        assert_eq!(list_refused_lines(text, 2), [2], "{text}");
    }
    let valid_files = [
        "to;amount;\na;2;checked",
        ",to,amount\n0,a,2",
        "to;gross;amount;invoice\na;3;2;1001;",
        "to; name; amount; invoice\na; Smith; 2; 1001",
        "to;first;last;amount;invoice\na;John;Smith;2;1001",
        "to;gross;amount;fee;note\na;3;2;1\nb;9;8;1;rent",
        "to;amount;invoice\na;2\nb;3;1001",
    ];
    for text in valid_files {
        assert_eq!(parse_payouts(text.as_bytes()).expect(text)[0], ("a".to_owned(), 200), "{text}");
    }
}

#[test]
fn row_that_may_omit_an_inner_cell_is_refused_without_a_numeric_row_to_compare() {
    let cases = [
        ("to;gross;amount;invoice\na;900;1001", "the amount may be \"900\" or \"1001\""),
        ("to;gross;amount;invoice;note\na;900;1001\nb;;70", "the amount may be \"900\" or \"1001\""),
        ("to,note,amount\na,2,500", "2,500 may be one amount after an omitted \"note\""),
        ("to,Memo,amount,date\na,12,50,2027-03-01", "12,50 may be one amount after an omitted \"Memo\""),
        ("to,Zweck,amount\na,2,500.00\nb,Miete,7", "2,500.00 may be one amount"),
        ("to,quantity,amount\na,2,050", "2,050 may be one amount"),
    ];
    for (text, expected) in cases {
        let message = parse_payouts(text.as_bytes()).expect_err(text).to_string();
        assert!(message.contains(expected), "expected {expected:?}, got {message:?}");
        assert_eq!(list_refused_lines(text, 2), [2], "{text}");
    }
    // Excel omits the last delimiters in each block of 16 rows that has no value in those columns.
    let excel_file = format!("to;gross;amount;invoice\n{}{}", "a;3;2;\n".repeat(15), "b;9;8\n".repeat(16));
    let valid_files = [
        &excel_file,
        "to;gross;amount;Notes\na;3;2",
        "to,note,amount\na,\"12\",2\nb,12,\"500\"\nc,Order 12,500\nd,1001,125",
        "to;note;amount\na;12;2\nb;2;500",
        "to,name,note,amount\na,Ann,,2",
        "to,unit,amount\na,1,2\nb,2,500\nc,3B,500",
        "to,unit,amount\na,1,2\nb,2,500\nc,3B,500\nd,4,1250\ne,5,80.50",
    ];
    for text in valid_files {
        assert_eq!(parse_payouts(text.as_bytes()).expect(text)[0], ("a".to_owned(), 200), "{text}");
    }
}

#[test]
fn split_amount_after_an_omitted_text_cell_is_refused() {
    let amounts = [
        "1 250,50",
        "1\u{202f}250,50",
        "1'250,50",
        "1.250.000,50",
        "1250,50",
        "US$2,500",
        "Rp2,500",
        "Rs. 2,500",
    ];
    for amount in amounts {
        for (name, cell) in [("note", "rent"), ("purpose", "Order 12"), ("date", "2027-03-01")] {
            let text = format!("to,{name},amount\na,{cell},700\nb,{amount}");
            assert_eq!(list_refused_lines(&text, 2), [3], "{text}");
        }
    }
    let cases: [(_, &[u64]); 7] = [
        ("to,note,gross,fee,amount\na,rent,9.50,1.50,8\nb,2601.50,101.50,2,500", &[3]),
        ("to,note,invoice,amount\na,rent,1000,700\nb,1001,2,500", &[3]),
        ("to,purpose,amount\na,rent,700\nb,1,200\nc,2,500", &[3, 4]),
        ("to,Payment note,amount\na,,700\nb,2,500", &[3]),
        ("to,reference,amount\na,INV-7,20\nb,2,500\nc,12,50\nd,4711,05", &[3, 4, 5]),
        ("to,memo,amount\na,1250,50\nb,1300,75", &[2, 3]),
        ("note,amount,to\n2,500,a", &[2]),
    ];
    for (text, expected) in cases {
        assert_eq!(list_refused_lines(text, 2), expected, "{text}");
    }
}

#[test]
fn identifiers_and_text_with_digits_before_the_amount_are_read() {
    let files = [
        "to,memo,amount\na,1001,50\nb,1002,125.75\nc,1003,1200",
        "to,reference,amount\na,4711,50\nb,INV-7,20",
        "to,postcode,amount\na,10115,50\nb,SW1A 1AA,20",
        "to,phone,amount\na,5551234567,50\nb,555-123-4567,20",
        "to,phone,amount\na,555 123 456,50\nb,555 123 457,20.50",
        "to,note,amount\na,15 JAN 2027,50\nb,3 @ 25,75\nc,12 - 15,250\nd,Q1,500\ne,Apt 4,500",
        "to,Message count,amount\na,2,50\nb,3,7.50\nc,4,8.50",
        "note,to,quantity,amount\n7,a,2,50",
        "to,note,quantity,amount\na,rent,2,50\nb,,2,500\nc,3 @ 25,3,75",
    ];
    for text in files {
        assert_eq!(parse_payouts(text.as_bytes()).expect(text)[0], ("a".to_owned(), 5000), "{text}");
    }
}

#[test]
fn column_with_few_text_cells_is_numeric() {
    // The column's name, its other cell, the number of rows with that cell and with `2,500`, and whether the file is read.
    let cases = [
        ("hours", "n/a", 1, 200, true),
        ("hours", "n/a", 1, 5, true),
        ("purpose", "rent", 1, 4, false),
        ("purpose", "4 chairs", 1, 4, false),
        ("date", "2027-03-01", 1, 4, false),
        ("seat", "3B", 2, 2, false),
        ("Payment note", "rent", 1, 200, false),
    ];
    for (name, cell, text_count, number_count, is_valid) in cases {
        let text_rows = format!("a,{cell},700\n").repeat(text_count);
        let text = format!("to,{name},amount\n{text_rows}{}", "b,2,500\n".repeat(number_count));
        match parse_payouts(text.as_bytes()) {
            Ok(rows) => assert!(is_valid && rows[text_count] == ("b".to_owned(), 50_000), "{text}"),
            Err(error) => assert!(!is_valid && error.to_string().contains("after an omitted"), "{error}"),
        }
    }
    let sparse_file = format!("to,purpose,amount\n{}a,rent,700\nc,,700", "b,2,500\n".repeat(5));
    assert_eq!(list_refused_lines(&sparse_file, 2), [2, 3, 4, 5, 6]);
}

#[test]
fn split_amount_under_an_otherwise_empty_column_is_refused() {
    for amount in ["2,500", "1,250.50", "1250,50"] {
        let text = format!("to,reason,amount\na,,700\nb,{amount}\nc,,80");
        assert_eq!(list_refused_lines(&text, 2), [3], "{text}");
    }
    let text = format!("to,reason,amount\nb,2,500\nc,1,200\n{}", "a,,700\n".repeat(5));
    assert_eq!(list_refused_lines(&text, 2), [2, 3]);
    for rows in ["b,2,500\nc,3,7.50".to_owned(), "b,2,500\n".repeat(5), "b,2,\"500\"".to_owned()] {
        let text = format!("to,quantity,amount\na,,700\n{rows}");
        assert_eq!(parse_payouts(text.as_bytes()).expect(&text)[1], ("b".to_owned(), 50_000));
    }
}

#[test]
fn numeric_column_with_empty_cells_is_read() {
    let cases: [(_, &[u64]); 5] = [
        ("to,invoice,amount\na,1001,50\nb,,20\nc,1002,75", &[5000, 2000, 7500]),
        ("to,phone,amount\na,5551234567,50\nb,,20", &[5000, 2000]),
        ("to,hours,amount\na,8,200.00\nb,,300.00\nc,4,100.00", &[20_000, 30_000, 10_000]),
        ("to,hours,amount\na,8,20\nb,4,10\nc,,1\nd,,2\ne,,3\nf,,4", &[2000, 1000, 100, 200, 300, 400]),
        ("to,overtime,hours,amount\na,,40,800.00\nb,2.5,40,875.00\nc,,20,400.00", &[80_000, 87_500, 40_000]),
    ];
    for (text, expected) in cases {
        let rows = parse_payouts(text.as_bytes()).expect(text);
        assert_eq!(Vec::from_iter(rows.iter().map(|(_, amount)| *amount)), expected, "{text}");
    }
}

#[test]
fn text_without_lowercase_letters_is_not_an_identifier() {
    for note in ["SALARY JAN 2027", "給与 2027年1月", "工资1月", "راتب يناير 2027", "Q1 BONUS", ""]
    {
        let text = format!("to,note,amount\na,{note},700\nb,1250,50");
        assert_eq!(list_refused_lines(&text, 2), [3], "{text}");
    }
}

/// The author means 2,500 without a quantity. A spreadsheet saves the same bytes for a quantity of 2 and an amount of 500.
#[test]
#[should_panic(expected = "another cell is paid")]
fn row_that_omits_a_numeric_cell_and_splits_its_amount_is_refused() {
    assert!(parse_payouts(b"to,quantity,amount\na,2,500").is_err(), "another cell is paid");
}

#[test]
fn point_that_may_mark_thousands_is_refused_with_any_decimals() {
    for (delimiter, decimals) in
        [',', ';'].into_iter().flat_map(|delimiter| [3, 8].map(|count| (delimiter, count)))
    {
        let text = "to|amount\na|1.250\nb|1.2500\nc|0.250\nd|1250.125".replace('|', &delimiter.to_string());
        assert_eq!(list_refused_lines(&text, decimals), [2], "{text}");
    }
}

#[test]
fn row_above_the_header_is_refused_whatever_its_defect() {
    let rows = [
        "a,5",
        "a,\"1,000\"",
        "a,2,500.00",
        "a,$25.00",
        "a,25.00,added late",
        "a,",
        "a,later",
        "a;25.00",
        "25.00,a",
        "mistyped,25.00",
        "mistyped,25 EUR",
    ];
    for row in rows {
        assert_eq!(list_refused_lines(&format!("Payouts\n{row}\nto,amount\nz,6\ny,-1"), 2), [2, 5], "{row}");
    }
}

#[test]
fn generated_files_are_read_whole_once_they_are_quoted_or_use_semicolons() {
    let mut rng = StdRng::seed_from_u64(1);
    let rows: Vec<[u64; 3]> =
        (0..2000).map(|_| std::array::from_fn(|_| 50_000_f64.powf(rng.random()) as u64)).collect();
    let expected: Vec<_> = rows.iter().map(|[_, amount, _]| ("a".to_owned(), 100 * amount)).collect();
    for (delimiter, quote) in [(",", "\""), (";", "")] {
        let format_row =
            |[gross, amount, invoice]: &[u64; 3]| format!("a|{gross}|{quote}{amount}{quote}|{invoice}\n");
        let text = format!("to|gross|amount|invoice\n{}", rows.iter().map(format_row).collect::<String>());
        assert_eq!(parse_payouts(text.replace('|', delimiter).as_bytes()).unwrap(), expected);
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
        [1, 2].map(|limit| StructureCheck::new(&table, build_columns(0), limit).is_ok()),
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
