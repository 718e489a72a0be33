//! Files that must be read, and files that must be refused.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

fn build_columns(decimals: u8) -> Columns<'static> {
    let format = AmountFormat::exact(decimals);
    Columns {
        accounts: &["to"],
        amount: "amount",
        format,
        text: None,
        suggests_total: false,
        is_known_account: Some(&|text| text.len() == 1),
    }
}

fn parse_payouts(bytes: &[u8]) -> Result<Vec<(String, Amount)>> {
    parse_with_decimals(bytes, 2)
}

fn parse_with_decimals(bytes: &[u8], decimals: u8) -> Result<Vec<(String, Amount)>> {
    parse_with_options(bytes, decimals, &FileOptions::default())
}

fn parse_with_total(text: &str, total: &str) -> Result<Vec<(String, Amount)>> {
    parse_with_options(text.as_bytes(), 2, &FileOptions { total: Some(total.to_owned()), encoding: None })
}

fn parse_with_options(bytes: &[u8], decimals: u8, options: &FileOptions) -> Result<Vec<(String, Amount)>> {
    parse_rows("file", bytes.to_vec(), options, build_columns(decimals), |row| {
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
        "to;amount;invoice\nZoë;5;INV-101".as_bytes(),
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
        (
            b"to,amount\nZo\xeb,5",
            "line 2 is not UTF-8 text; save the file as CSV UTF-8, or name its encoding, as in --encoding",
        ),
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
        ("invoice", "\"1001\"", ""),
        ("note", "rent", ""),
        ("date", "2027-03-01", ""),
        ("invoice,currency", "\"1001\",EUR", ",EUR"),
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
        assert!(parse_payouts(text.as_bytes()).expect_err(text).to_string().contains("second reading"));
    }
}

#[test]
fn numbers_and_notes_after_the_amount_are_read() {
    let files = [
        "to,amount,invoice\na,\"2\",500\nb,2,\"500\"",
        "to,amount,tax\na,2,19%",
        "unit,reference,amount,type,to\nParks,70000001_100,2,Revenue,a",
        "amount,to,invoice\n2,a,500",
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
    let sequence = "to,amount,invoice\nb,1200,\"499\"\na,2,500\nc,\"950\",501";
    assert_eq!(list_refused_lines(sequence, 2), [3]);
}

/// Each case is a header, a row, its amount under RFC 4180 and its second reading.
const AMBIGUOUS_ROWS: [(&str, &str, &str, &str); 37] = [
    ("to,name,gross,amount,note", "a,Smith,John,40,30.00", "40", "30.00"),
    ("to;name;gross;amount;note", "a;Acme Inc.;Zürich;40;30", "40", "30"),
    ("to,address,gross,amount,note", "a,12,High St,40,30.00", "40", "30.00"),
    ("to,gross,amount,fee,note", "a,30.00,2,rent,March", "2", "30.00"),
    ("to,quantity,amount", "a,2,500", "500", "2,500"),
    ("to,quantity,amount", "a,2,050", "50", "2,050"),
    ("to,reference,amount", "a,1250,50", "50", "1250,50"),
    ("to,note,amount", "a,1\u{202f}250,50", "50", "1\u{202f}250,50"),
    ("to,note,amount", "a,1'250,50", "50", "1'250,50"),
    ("to,note,amount", "a,1.250.000,50", "50", "1.250.000,50"),
    ("to,note,amount", "a,US$2,500", "500", "US$2,500"),
    ("to,note,amount", "a,Rp2,500", "500", "Rp2,500"),
    ("to,note,amount", "a,Rs. 2,500", "500", "Rs. 2,500"),
    ("note,amount,to", "2,500,a", "500", "2,500"),
    ("to,memo,amount,date", "a,12,50,2027-03-01", "50", "12,50"),
    ("to,note,gross,fee,amount", "a,2601.50,101.50,2,500", "500", "2,500"),
    ("to,amount,note", "a,01,255", "1", "01,255"),
    ("to,amount,note", "a,+2,500.00,", "2", "+2,500.00"),
    ("to,amount,note", "a,1 200,50,", "1200", "1 200,50"),
    ("to,amount,", "a,2,500", "2", "2,500"),
    ("to,note,amount,date", "a,seats 1,2,500,", "2", "2,500"),
    ("to,gross,amount,note", "a,900,1001", "1001", "900"),
    ("to;gross;amount;invoice", "a;900;1001", "1001", "900"),
    ("to,gross,amount,note", "a,$1,250.00,$900.00", "250", "$1,250.00"),
    ("to,date,amount,note", "a,March 3, 2027,-900.00", "2027", "-900.00"),
    ("to;name;hours;amount;note", "a;Smith; John;40;900", "40", "900"),
    ("to,name,gross,amount,note", "a,Smith,John,40.00,30.00,", "40", "30.00"),
    ("to,gross,amount,invoice,name", "a,900,1001,Smith, John", "1001", "900"),
    ("to,gross,amount,invoices", "a,900.00,1041,1042", "1041", "900.00"),
    ("to;amount;", "a;2;500", "2", "500"),
    ("to,name,amount,invoice,", "a,300,1001,", "1001", "300"),
    ("to;name;amount;invoice;;;", "a;300;1001;;;", "1001", "300"),
    ("to,amount,note", "a,1,5e6", "1", "1,5e6"),
    ("to,amount,note", "a,1,23457E+11", "1", "1,23457E+11"),
    ("to,amount,note", "a,1, 250", "1", "1,250"),
    ("\"to\",\"amount\",\"\"", "\"a\",\"2\",\"500\"", "2", "500"),
    ("to\tgross\tamount\tnote\t", "a\t1\t250\t900\trent", "250", "1"),
];

#[test]
fn ambiguous_row_is_read_only_with_the_matching_total() {
    for (header, row, amount, second_reading) in AMBIGUOUS_ROWS {
        let text = format!("{header}\n{row}");
        let message = parse_payouts(text.as_bytes()).expect_err(&text).to_string();
        assert!(message.contains(&format!("{second_reading:?} may be meant")), "{text}: {message}");
        assert!(message.contains("line 2") && message.contains("--total"), "{message}");
        let expected = [("a".to_owned(), 100 * amount.parse::<u64>().unwrap())];
        assert_eq!(parse_with_total(&text, amount).expect(&text), expected);
        let message = parse_with_total(&text, "2500").expect_err(&text).to_string();
        assert!(message.contains(&format!("add up to {amount}.00, but --total is 2500.00")), "{message}");
    }
}

#[test]
fn number_beside_the_amount_needs_the_total_with_any_delimiter() {
    let rows = [
        ("to,item,amount,note", "a,Gift card,2,45.00", "45.00"),
        ("to,address,amount,note", "a,Main St,12,30000", "30000"),
        ("to,item,amount,date,note", "a,Gift card,2,red,45.00", "45.00"),
        ("to,item,amount,note", "a,Gift card,2,\"1 045.00\"", "1 045.00"),
        ("to,item,amount,note", "a,Gift card,2,45.50R", "45.50R"),
        ("item,amount,note,to", "Gift card,2,45.00,a", "45.00"),
        ("to,item,amount,note", "a,45.00,2,chairs", "45.00"),
        ("to,amount,invoice", "a,2,10001", "10001"),
        ("to,quantity,amount", "a,1.00,2", "1.00"),
    ];
    for ((header, row, second_reading), delimiter) in
        rows.iter().flat_map(|row| [",", ";", "\t", "|"].map(|delimiter| (row, delimiter)))
    {
        let text = format!("{header}\n{row}").replace(',', delimiter);
        let message = parse_payouts(text.as_bytes()).expect_err(&text).to_string();
        assert!(message.contains(&format!("{second_reading:?} may be meant")), "{text}: {message}");
        let amount = if row.contains("12") { 12 } else { 2 };
        assert_eq!(parse_with_total(&text, &amount.to_string()).expect(&text)[0].1, 100 * amount);
    }
}

#[test]
fn valid_file_with_another_number_is_read_with_its_total_or_in_quotes() {
    let files = [
        "to,amount,invoice\na,2,1001\nb,3.50,102\nc,4000,103",
        "to, amount, invoice\na, 2, 500",
        "to,amount,price\na,2,1500.00 EUR\nb,3,1200.50 EUR",
        "to,quantity,amount\na,1,2.00",
        "to,gross,amount,invoice\na,\"1,250\",2.00,1001",
        "to,gross,amount,invoice\na,2.50,2.00,1001",
        "to,date,amount,invoice\na,2027-03-01,2,1001\nb,01.03.2027,500,1002\nc,INV-12,500,1003",
        "to,amount,note\na,2,chairs\nb,3,1001 seats",
        "to;gross;amount;note;\na;3;2;;",
        "to;gross;amount;note\na;3;2;rent;",
        "to; name; amount; invoice\na; Smith; 2; 1001",
        "to\tfirst\tlast\tamount\tinvoice\na\tJohn\tSmith\t2\t1001",
        "to;amount;invoice\na;2\nb;3;1001",
        "to;note;amount\na;12;2\nb;2;500",
        "to,note,amount\na,12,2\nd,1001,125\nd,1002,125.75",
    ];
    for text in files {
        assert!(parse_payouts(text.as_bytes()).expect_err(text).to_string().contains("second reading"));
        let table = Table::parse(text, &["to", "amount"]).unwrap();
        let mut writer =
            csv::WriterBuilder::new().quote_style(csv::QuoteStyle::Always).from_writer(Vec::new());
        let mut write_record = |record: &Record| {
            let column_indexes = 0..table.header.count_used_cells();
            writer.write_record(column_indexes.map(|index| record.get_cell(index))).unwrap()
        };
        write_record(&table.header);
        table.visit_records(MAX_ROW_COUNT, write_record).unwrap();
        let rows = parse_payouts(&writer.into_inner().unwrap()).expect(text);
        assert_eq!(rows[0], ("a".to_owned(), 200), "{text}");
        let total = format_amount(rows.iter().map(|(_, amount)| amount).sum::<Amount>(), 2);
        assert_eq!(parse_with_total(text, &total).expect(text), rows);
    }
}

#[test]
fn trace_needs_no_total_for_a_number_that_cannot_be_its_amount() {
    let columns = Columns { suggests_total: true, ..build_columns(2) };
    let parse_trace =
        |text: &str| parse_rows("file", text.into(), &FileOptions::default(), columns, |row| Ok(row.amount));
    assert_eq!(parse_trace("to,amount,gas\na,2,21000").unwrap(), [200]);
    for text in
        ["to,amount,gas\na,2,500", "to,amount,x,y\na,2,50,000", "to,item,amount,note\na,Gift card,2,45.00"]
    {
        assert!(parse_trace(text).expect_err(text).to_string().contains("pass --total 2.00"));
    }
}

#[test]
fn other_rows_do_not_decide_whether_a_row_is_ambiguous() {
    for (cell, row_count) in
        ["", "rent", "INV-7", "\"4711\"", "3B"].into_iter().flat_map(|cell| [(cell, 1), (cell, 200)])
    {
        let other_rows = format!("b,{cell},7.25\n").repeat(row_count);
        for row in ["a,2,500", "a,1250,50"] {
            assert_eq!(list_refused_lines(&format!("to,x,amount\n{row}\n{other_rows}"), 2), [2], "{cell}");
        }
    }
}

#[test]
fn total_does_not_excuse_an_invalid_row() {
    assert!(parse_with_total("to,amount\na,2,500", "2").unwrap_err().to_string().contains("3 fields"));
}

#[test]
fn rows_with_one_reading_need_no_total() {
    let files = [
        "to;amount;\na;2;checked",
        ",to,amount\n0,a,2",
        "to,first,last,amount,note\na,John,Smith,2,rent",
        "to,gross,amount,note\na,2.00,2.00",
        "to,note,amount\na,\"12\",2\nb,12,\"500\"\nc,Order 12,500",
        "to,name,note,amount\na,Ann,,2",
        "to,amount,note,invoice\na,2,rent,1001",
        "invoice,to,amount\n1001,a,2",
        "to,note,amount\na,15 JAN 2027,2\nb,3 @ 25,75\nc,12 - 15,250\nd,Q1,500\ne,Apt 4,500",
        "to,reference,amount\na,INV-7,2\nb,555-123-4567,20\nc,SW1A 1AA,20\ne,#12,500",
    ];
    for text in files {
        assert_eq!(parse_payouts(text.as_bytes()).expect(text)[0], ("a".to_owned(), 200), "{text}");
    }
}

/// The rows omit their empty cells at random, and quote nothing.
#[test]
fn generated_row_is_refused_or_has_the_intended_amount() {
    let amounts = [
        ("7", 700),
        ("2,500", 250_000),
        ("1250,50", 125_050),
        ("1,250,000.25", 125_000_025),
        ("80.50", 8050),
    ];
    let values = [
        "",
        "",
        "rent",
        "3",
        "101",
        "4711",
        "1,250.00",
        "7,5",
        "Smith, John",
        "March 3, 2027",
        "INV-7",
        "Smith,John",
        "12,High St",
        "Acme Inc.,Rome,IT",
        "Main St,12",
        "Gift card,2,red",
        "3,4.50",
    ];
    let (mut rng, mut accepted_count) = (StdRng::seed_from_u64(1), 0);
    for index in 0..20_000 {
        let (amount, expected) = *amounts.choose(&mut rng).unwrap();
        let mut cells =
            Vec::from_iter((0..rng.random_range(0..5)).map(|_| ("x", *values.choose(&mut rng).unwrap())));
        for cell in [("to", "a"), ("amount", amount)] {
            cells.insert(rng.random_range(0..=cells.len()), cell);
        }
        let (header, mut row): (Vec<_>, Vec<_>) = cells.into_iter().unzip();
        row.retain(|cell| !cell.is_empty() || rng.random());
        let terminator = *["", "", ",", ",,"].choose(&mut rng).unwrap();
        let text = format!("{}{terminator}\n{}{terminator}", header.join(","), row.join(","));
        let text = text.replace(',', [",", ";", "\t", "|"][if amount.contains(',') { 0 } else { index % 4 }]);
        // The command refuses any other recipient.
        if let Some(rows) = parse_payouts(text.as_bytes()).ok().filter(|rows| rows[0].0 == "a") {
            assert_eq!(rows[0].1, expected, "{text}");
            accepted_count += 1;
        }
    }
    assert!(accepted_count > 2000, "only {accepted_count} rows are accepted");
}

#[test]
fn currency_sign_that_all_amounts_share_is_read() {
    for form in [
        "£#",
        "$ #",
        "#\u{a0}€",
        "#€",
        "EUR #",
        "# CHF",
        "US$#",
        "R$ #",
        "# kr.",
        "Rs.#",
        "S/.#",
        "₹#",
        "#円",
    ] {
        let [first, second] = ["1,204.10", "5"].map(|number| form.replace('#', number));
        let text = format!("to;amount\na;{first}\nb;{second}");
        let expected = [("a".to_owned(), 120_410), ("b".to_owned(), 500)];
        assert_eq!(parse_payouts(text.as_bytes()).expect(&text), expected);
        assert_eq!(parse_with_total(&text, &form.replace('#', "1209.10")).expect(&text), expected);
    }
    for amount in ["$.50", "$ .50", "EUR .50", "Rs..50", "S/..50"] {
        assert_eq!(parse_payouts(format!("to,amount\na,{amount}").as_bytes()).unwrap()[0].1, 50, "{amount}");
    }
    for amount in ["€5", "5", "-$5", "$-5", "($5)", "$(5)", "$5-", "$5k", "$5 M", "$5 €", "$"] {
        assert_eq!(list_refused_lines(&format!("to,amount\na,$1\nb,{amount}"), 2), [3], "{amount}");
    }
    for amount in [
        "₹.500", "CN¥.50", "JP¥.50", "R.50", "RM.50", "50¢", "50p", "5 M€", "K$5", "5 MIO", "5 GBX", "5 CR",
        "5%",
    ] {
        assert_eq!(list_refused_lines(&format!("to,amount\na,{amount}"), 2), [2], "{amount}");
    }
}

#[test]
fn encoding_is_taken_from_the_option_unless_the_file_has_a_byte_order_mark() {
    let options = FileOptions { total: None, encoding: Some(parse_encoding("Windows-1252").unwrap()) };
    for bytes in [b"to,amount\nZo\xeb,\xa35", "\u{feff}to,amount\nZoë,£5".as_bytes()] {
        assert_eq!(parse_with_options(bytes, 2, &options).unwrap(), [("Zoë".to_owned(), 500)]);
    }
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
fn generated_files_are_read_whole_once_their_amounts_are_quoted() {
    let mut rng = StdRng::seed_from_u64(1);
    let rows: Vec<[u64; 3]> =
        (0..2000).map(|_| std::array::from_fn(|_| 50_000_f64.powf(rng.random()) as u64)).collect();
    let expected: Vec<_> = rows.iter().map(|[_, amount, _]| ("a".to_owned(), 100 * amount)).collect();
    for delimiter in [",", ";"] {
        let format_row = |[gross, amount, invoice]: &[u64; 3]| format!("a|{gross}|\"{amount}\"|{invoice}\n");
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
    assert_eq!([1, 2].map(|limit| table.visit_records(limit, |_| {}).is_ok()), [false, true]);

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
