#![no_main]
#![allow(dead_code)]

#[path = "../../crates/cli/src/amount_text.rs"]
mod amount_text;
#[path = "../../crates/cli/src/csv_input/mod.rs"]
mod csv_input;

mojave_fuzz::run_target!(csv_input::fuzz_rows::CSV);
