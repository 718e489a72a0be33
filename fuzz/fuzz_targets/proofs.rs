#![no_main]

mojave_fuzz::run_target!(mojave_types::PROOFS);
