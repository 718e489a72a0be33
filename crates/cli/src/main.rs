//! The `mojave` command.

fn main() {}
