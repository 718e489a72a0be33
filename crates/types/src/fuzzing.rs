//! A parser's test, which `cargo fuzz` runs with coverage guidance and `cargo test` with seeded mutations.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub struct FuzzTarget {
    /// Returns valid inputs, from which mutations start.
    pub build_samples: fn() -> Vec<Vec<u8>>,
    /// Parses an input, panics if a property is violated, and returns whether the parser accepted the input.
    pub check_input: fn(&[u8]) -> bool,
}

fn mutate_input(input: &mut Vec<u8>, rng: &mut StdRng) {
    let start = rng.random_range(0..=input.len());
    let end = input.len().min(start + [1, 1, 1, 4, 8, 40][rng.random_range(0..6)]);
    match rng.random_range(0..8) {
        0 => drop(input.drain(start..end)),
        1 => {
            let (copy, index) = (input[start..end].to_vec(), rng.random_range(0..=input.len()));
            input.splice(index..index, copy);
        }
        2 => input[start..end].fill(0),
        3 => input[start..end].fill(0xff),
        _ => input[start..end].iter_mut().for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
    }
}

impl FuzzTarget {
    /// Checks `input_count` mutated samples, of which the parser must accept some and reject some.
    pub fn check_seeded_inputs(&self, input_count: usize) {
        let (samples, mut rng) = ((self.build_samples)(), StdRng::seed_from_u64(1));
        assert!(samples.iter().all(|sample| (self.check_input)(sample)), "a sample is rejected");
        let mut accepted_count = 0;
        for mut input in samples.iter().cycle().take(input_count).cloned() {
            (0..rng.random_range(1..4)).for_each(|_| mutate_input(&mut input, &mut rng));
            accepted_count += usize::from((self.check_input)(&input));
        }
        assert!(
            (1..input_count).contains(&accepted_count),
            "{accepted_count} of {input_count} inputs are accepted"
        );
    }
}
