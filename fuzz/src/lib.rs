//! Connects a `FuzzTarget` to libFuzzer. `docs/testing.md` has the commands.

use std::path::Path;

use mojave_types::fuzzing::FuzzTarget;

/// Adds the samples of `target` to the corpus of the binary `name`, before libFuzzer reads it.
pub fn write_corpus(name: &str, target: &FuzzTarget) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
    std::fs::create_dir_all(&directory).expect("the corpus directory is writable");
    for (index, sample) in (target.build_samples)().into_iter().enumerate() {
        std::fs::write(directory.join(format!("sample-{index}")), sample)
            .expect("the corpus directory is writable");
    }
}

#[macro_export]
macro_rules! run_target {
    ($target:expr) => {
        libfuzzer_sys::fuzz_target!(init: $crate::write_corpus(env!("CARGO_BIN_NAME"), &$target), |input: &[u8]| {
            ($target.check_input)(input);
        });
    };
}
