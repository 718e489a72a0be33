//! Converts between amounts as spreadsheets write them and minor units, exactly or not at all.

use anyhow::{Context, Result, bail, ensure};
use mojave_types::Amount;

/// Separators of digit groups that are never a decimal mark.
const GROUP_SEPARATORS: [char; 7] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '’', '_'];

/// Splits at the decimal mark: the last point or comma, unless that character occurs more than once.
fn split_fraction(text: &str) -> (&str, &str) {
    let mark = text.rfind(['.', ',']).filter(|index| text.find(&text[*index..=*index]) == Some(*index));
    mark.map_or((text, ""), |index| (&text[..index], &text[index + 1..]))
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Parses `text`, in which `decimals` digits after the decimal mark are minor units.
pub fn parse_amount(text: &str, decimals: u8) -> Result<Amount> {
    ensure!(!text.starts_with(['-', '−', '(']) && !text.ends_with('-'), "the amount {text:?} is negative");
    if text.contains(['e', 'E']) && text.replace(',', ".").parse::<f64>().is_ok() {
        bail!(
            "the amount {text:?} is in scientific notation and may be rounded; format the column as a number"
        );
    }
    let (whole, fraction) = split_fraction(text.strip_prefix('+').unwrap_or(text));
    let groups: Vec<&str> =
        whole.split(|character| GROUP_SEPARATORS.contains(&character) || ".,".contains(character)).collect();
    // Groups of two digits occur in the Indian system, but never last.
    let is_grouped_correctly = match groups[..] {
        [first, ref middle @ .., last] => {
            (1..=3).contains(&first.len())
                && middle.iter().all(|group| matches!(group.len(), 2 | 3))
                && last.len() == 3
        }
        _ => true,
    };
    let digits = groups.concat();
    ensure!(
        is_grouped_correctly
            && is_digits(&digits)
            && is_digits(fraction)
            && digits.len() + fraction.len() > 0,
        "the amount {text:?} is not a number; remove any currency symbol or unit"
    );
    let could_be_grouped = fraction.len() == 3 && (1..=3).contains(&whole.len()) && !whole.starts_with('0');
    ensure!(
        !could_be_grouped || decimals >= 3 && text.contains('.'),
        "the amount {text:?} is ambiguous: its separator may mark thousands or decimals; save the column \
         without thousands separators"
    );
    let fraction = fraction.trim_end_matches('0');
    ensure!(
        fraction.len() <= decimals.into(),
        "the amount {text:?} has {} decimal places, but --decimals is {decimals}",
        fraction.len()
    );
    format!("0{digits}{fraction:0<width$}", width = decimals.into())
        .parse()
        .ok()
        .with_context(|| format!("the amount {text:?} exceeds {} minor units", Amount::MAX))
}

pub fn format_amount(amount: Amount, decimals: u8) -> String {
    let mut text = format!("{amount:0>width$}", width = usize::from(decimals) + 1);
    if decimals > 0 {
        text.insert(text.len() - usize::from(decimals), '.');
    }
    text
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn unambiguous_amounts_are_exact() {
        let cases = [
            ("0", 0, 0),
            ("1200.00", 0, 1200),
            ("1,234,567", 0, 1_234_567),
            ("1.234.567", 0, 1_234_567),
            ("12,34,567", 0, 1_234_567),
            ("1\u{a0}234,5", 2, 123_450),
            ("1.234,56", 2, 123_456),
            ("1,234.56", 2, 123_456),
            ("1.234", 3, 1234),
            (".5", 1, 5),
            ("18446744073709551615", 0, u64::MAX),
        ];
        for (text, decimals, expected) in cases {
            assert_eq!(parse_amount(text, decimals).unwrap(), expected, "{text}");
            assert_eq!(parse_amount(&format_amount(expected, decimals), decimals).unwrap(), expected);
        }
    }

    #[test]
    fn other_amounts_name_the_cause() {
        let cases = [
            ("1,000", "ambiguous"),
            ("1.000", "ambiguous"),
            ("1.5", "--decimals is 0"),
            ("1.2E+11", "scientific"),
            ("-5", "negative"),
            ("$5", "not a number"),
            ("1.2.3", "not a number"),
            (".", "not a number"),
            ("18446744073709551616", "exceeds"),
        ];
        for (text, expected) in cases {
            let message = parse_amount(text, 0).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn random_text_is_refused_or_keeps_its_significant_digits() {
        let alphabet: Vec<char> = "00112359.,.,' \u{a0}’_+-−eé".chars().collect();
        let get_digits =
            |text: &str| text.replace(|c: char| !c.is_ascii_digit(), "").trim_matches('0').to_owned();
        let mut rng = StdRng::seed_from_u64(1);
        let mut accepted_count = 0;
        for _ in 0..100_000 {
            let text: String =
                (0..rng.random_range(0..10)).filter_map(|_| alphabet.choose(&mut rng)).collect();
            if let Ok(amount) = parse_amount(&text, rng.random_range(0..20)) {
                assert_eq!(get_digits(&amount.to_string()), get_digits(&text), "{text:?}");
                accepted_count += 1;
            }
        }
        assert!(accepted_count > 1000, "only {accepted_count} texts are amounts");
    }
}
