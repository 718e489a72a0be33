//! The committed files equal what the Rust types generate.

#![allow(clippy::unwrap_used)]

use mojave_sdk_codegen::{COMMAND, generate_files};

#[test]
fn generated_files_are_current() {
    for file in generate_files().unwrap() {
        let committed = std::fs::read_to_string(&file.path).unwrap();
        assert!(committed == file.text, "{} is stale; run `{COMMAND}`", file.path.display());
    }
}
