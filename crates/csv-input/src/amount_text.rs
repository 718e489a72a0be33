//! Converts between amounts as spreadsheets write them and minor units. It rounds only on request.

use anyhow::{Context, Result, bail, ensure};
use mojave_types::Amount;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

/// Separators of digit groups that are never a decimal mark.
const GROUP_SEPARATORS: [char; 7] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '’', '_'];
/// Currency signs with letters. Other letters beside a symbol may be a factor, as in `M€`.
const CURRENCY_ABBREVIATIONS: &str = "US$ A$ AU$ C$ CA$ HK$ MX$ NT$ NZ$ R$ S$ CN¥ JP¥ R Rp Rs RM kr Kr Fr SFr KSh Ksh Tk Php zł Kč Ft lei S/ 円 元";
/// A longer fraction before an exponent counts as the output of a program.
const MAX_TYPED_FRACTION_DIGITS: usize = 3;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Rounding {
    /// To the nearest minor unit, and a tie to the even one
    Nearest,
    Down,
    Up,
}

#[derive(Clone, Copy)]
pub struct AmountFormat {
    /// This many digits after the decimal mark are minor units.
    pub decimals: u8,
    /// Without it, further digits are an error.
    pub rounding: Option<Rounding>,
    /// Whether the point of `1.250` is a decimal mark if `decimals` allows it. Otherwise that text is an error.
    pub has_decimal_point: bool,
}

impl AmountFormat {
    pub fn exact(decimals: u8) -> Self {
        Self { decimals, rounding: None, has_decimal_point: false }
    }

    pub fn parse(self, text: &str) -> Result<Amount> {
        ensure!(
            !text.starts_with(['-', '−', '(']) && !text.ends_with('-'),
            "the amount {text:?} is negative"
        );
        let (all_digits, exponent) = self.split_number(text)?;
        let digits = all_digits.trim_end_matches('0');
        let exponent =
            if digits.is_empty() { 0 } else { exponent + (all_digits.len() - digits.len()) as i64 };
        let shift = exponent + i64::from(self.decimals);
        let (zero_count, excess_count) = (shift.max(0) as usize, (-shift).max(0) as usize);
        let padded = format!("{}{digits}{}", "0".repeat(excess_count + 1), "0".repeat(zero_count));
        let (kept, excess) = padded.split_at(padded.len() - excess_count);
        let rounds_up = match self.rounding {
            _ if excess.is_empty() => false,
            None => bail!(
                "the amount {text:?} has {} decimal places, but --decimals is {}",
                -exponent,
                self.decimals
            ),
            Some(Rounding::Nearest) => {
                excess > "5" || (excess == "5" && kept.ends_with(['1', '3', '5', '7', '9']))
            }
            Some(Rounding::Down) => false,
            Some(Rounding::Up) => true,
        };
        let amount = kept.parse::<Amount>().ok().and_then(|amount| amount.checked_add(rounds_up.into()));
        amount.with_context(|| format!("the amount {text:?} exceeds {} minor units", Amount::MAX))
    }

    /// Returns the digits of `text`, and the power of ten by which they are multiplied.
    fn split_number(self, text: &str) -> Result<(String, i64)> {
        let scientific = text
            .split_once(['e', 'E'])
            .and_then(|(mantissa, exponent)| Some((mantissa, exponent.parse::<i16>().ok()?)));
        let (mantissa, exponent) = scientific.unwrap_or((text, 0));
        let unsigned = mantissa.strip_prefix('+').unwrap_or(mantissa);
        let (whole, fraction) = split_fraction(unsigned);
        let digits = extract_digits(unsigned)
            .with_context(|| format!("the amount {text:?} is not a number; remove any symbol or unit"))?;
        // Spreadsheets and `printf("%g")` shorten a number, as in 1.23457e+06. Neither writes a form such as 1.5e6.
        let is_typed = fraction.len() <= MAX_TYPED_FRACTION_DIGITS
            && matches!(text.as_bytes().get(mantissa.len() + 1), Some(b'1'..=b'9'));
        let omits_digits = scientific.is_some()
            && exponent >= 0
            && fraction.len() < exponent as usize + usize::from(self.decimals)
            && digits.contains(|digit| digit != '0');
        ensure!(
            !omits_digits || is_typed || self.rounding.is_some(),
            "the amount {text:?} is in scientific notation and may be rounded; write all its digits, for example by \
             formatting the column as a number"
        );
        let could_be_grouped =
            scientific.is_none() && fraction.len() == 3 && (1..=3).contains(&whole.len()) && whole != "0";
        let has_decimal_point = (self.has_decimal_point && self.decimals >= 3) || self.rounding.is_some();
        ensure!(
            !could_be_grouped || (text.contains('.') && has_decimal_point),
            "the amount {text:?} is ambiguous: its separator may mark thousands or decimals; write {whole}{fraction} \
             or {text}0, for example by saving the column without thousands separators and with 4 decimal places"
        );
        Ok((digits, i64::from(exponent) - fraction.len() as i64))
    }
}

/// Accepts a symbol such as `£`, an abbreviation such as `kr.` and an ISO 4217 code, but no sign of a minor unit.
pub fn is_currency(text: &str) -> bool {
    let is_symbol = text.parse::<char>().is_ok_and(|symbol| {
        symbol.general_category() == GeneralCategory::CurrencySymbol && !"¢￠₥₰".contains(symbol)
    });
    // The point of `CN¥.50` or `R.50` may be a decimal mark.
    let stem =
        text.strip_suffix('.').filter(|stem| !stem.ends_with(['$', '¥']) && !["R", "RM"].contains(stem));
    is_symbol
        || iso_currency::Currency::from_code(text).is_some()
        || CURRENCY_ABBREVIATIONS.split(' ').any(|sign| sign == stem.unwrap_or(text))
}

/// Returns the currency sign before or after the number in `text`, which may be empty, and the rest.
pub fn split_currency(text: &str) -> (&str, &str) {
    let is_in_sign = |character: char| !character.is_ascii_digit() && !"+-−(".contains(character);
    let prefix = &text[..text.len() - text.trim_start_matches(is_in_sign).len()];
    // The last point of `$.50`, `EUR .50` or `Rs..50` is a decimal mark, and those of `Rs.50` and `S/.50` are not. `₹.50` may be either, so it has no sign.
    let prefix =
        (prefix.strip_suffix('.').filter(|sign| sign.ends_with(['$', '£', '€', '.', ' ', '\u{a0}'])))
            .unwrap_or(prefix);
    let (number, suffix) = text.split_at(text.trim_end_matches(is_in_sign).len());
    [(prefix.trim(), &text[prefix.len()..]), (suffix.trim(), number)]
        .into_iter()
        .find(|(sign, _)| !sign.is_empty() && is_currency(sign))
        .unwrap_or(("", text))
}

/// Returns the digits of a number such as `1,250.50`, or `None` if it has another character or a misplaced separator.
pub fn extract_digits(number: &str) -> Option<String> {
    let (whole, fraction) = split_fraction(number);
    Some(join_groups(whole)? + fraction)
        .filter(|digits| !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit()))
}

/// Splits at the decimal mark: the last point or comma, unless that character occurs more than once.
fn split_fraction(text: &str) -> (&str, &str) {
    let mark = text.rfind(['.', ',']).filter(|index| text.find(&text[*index..=*index]) == Some(*index));
    mark.map_or((text, ""), |index| (&text[..index], &text[index + 1..]))
}

/// Removes the separators of digit groups, or returns `None` if they are misplaced.
fn join_groups(whole: &str) -> Option<String> {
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
    is_grouped_correctly.then(|| groups.concat())
}

pub fn format_amount(amount: impl Into<u128>, decimals: u8) -> String {
    let mut text = format!("{:0>width$}", amount.into(), width = usize::from(decimals) + 1);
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

    fn parse_amount(text: &str, decimals: u8) -> Result<Amount> {
        AmountFormat { has_decimal_point: true, ..AmountFormat::exact(decimals) }.parse(text)
    }

    #[test]
    fn excess_digits_are_rounded_as_requested() {
        let cases = [
            ("1.005", [100, 100, 101]),
            ("1.015", [102, 101, 102]),
            ("1.00501", [101, 100, 101]),
            ("2e-10", [0, 0, 1]),
            ("0.999", [100, 99, 100]),
            ("3.100", [310, 310, 310]),
        ];
        for (text, expected) in cases {
            let round = |rounding| {
                AmountFormat { rounding: Some(rounding), ..AmountFormat::exact(2) }.parse(text).unwrap()
            };
            assert_eq!([Rounding::Nearest, Rounding::Down, Rounding::Up].map(round), expected, "{text}");
        }
    }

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
            ("2e-10", 10, 2),
            ("1.250E-05", 8, 1250),
            ("1.234567e+06", 0, 1_234_567),
            ("1.2345E+02", 2, 12_345),
            ("0.250", 2, 25),
            ("0012.50", 2, 1250),
            ("1.5e18", 0, 1_500_000_000_000_000_000),
            ("0E-18", 0, 0),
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
            ("2e-10", "has 10 decimal places"),
            ("1e32767", "exceeds"),
            ("e5", "not a number"),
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
    fn shortened_or_zero_padded_amount_is_refused() {
        let cases = [
            ("1.23457e+06", 0, "scientific"),
            ("1.5e+18", 0, "scientific"),
            ("1e+06", 0, "scientific"),
            ("1.23E06", 0, "scientific"),
            ("1.23457e6", 0, "scientific"),
            ("1.23E+02", 2, "scientific"),
            ("1.234568E+06", 2, "scientific"),
            ("01.250", 2, "ambiguous"),
            ("001,250", 3, "ambiguous"),
            ("000.250", 2, "ambiguous"),
        ];
        for (text, decimals, expected) in cases {
            let message = AmountFormat::exact(decimals).parse(text).expect_err(text).to_string();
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
                assert_eq!(
                    get_digits(&amount.to_string()),
                    get_digits(text.split('e').next().unwrap()),
                    "{text:?}"
                );
                accepted_count += 1;
            }
        }
        assert!(accepted_count > 1000, "only {accepted_count} texts are amounts");
    }
}
