#![no_main]

mojave_fuzz::run_target!(mojave_sync::CHUNKS);
