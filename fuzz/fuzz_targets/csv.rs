#![no_main]

mojave_fuzz::run_target!(mojave_csv_input::fuzz_rows::CSV);
