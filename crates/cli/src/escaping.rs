//! Keeps text from files and validators from acting on the terminal or spreadsheet that shows it.

/// Replaces control characters other than newlines, and bidirectional overrides, with their JSON escapes.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_bidirectional = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if is_bidirectional || (character.is_control() && character != '\n') {
            escaped += &format!("\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Also puts an apostrophe before text that a spreadsheet would evaluate as a formula.
/// One whose delimiter is `;` can start a cell after each semicolon or newline, even within quotes.
pub fn escape_cell(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for cell in text.split_inclusive([';', '\n']) {
        if cell.trim_start_matches('"').starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
            && cell.parse::<i128>().is_err()
        {
            escaped.push('\'');
        }
        escaped += &escape_controls(cell);
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formulas_and_control_sequences_become_text() {
        let cases = [
            ("=1+1", "'=1+1"),
            ("-2+3", "'-2+3"),
            ("@SUM(A1)", "'@SUM(A1)"),
            ("+15550100", "+15550100"),
            ("a;=1+1;", "a;'=1+1;"),
            ("a\n@b;\"=1", "a\n'@b;'\"=1"),
            ("-1;b;-2", "'-1;b;-2"),
            ("Zoë", "Zoë"),
            ("\u{1b}[2Ja\u{9b}\r\u{202e}", "\\u001b[2Ja\\u009b\\u000d\\u202e"),
        ];
        for (text, expected) in cases {
            assert_eq!(escape_cell(text), expected);
        }
    }
}
