//! `mojave restore-nonces`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use mojave_node::deployment::{HostDirectory, RestoreNonces};

use crate::standard_output::FormatArguments;

/// Draw a nonce for each validator of this host, as the first step of a restore
///
/// Put the output of all hosts into one file, and pass that to `mojave restore --nonces`. The nonces are not secret. They make
/// the restore unique, so that no proof of a drill or of another restore verifies in it.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory with validators/SHARD-INDEX/validator.key
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    format: FormatArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let nonces = RestoreNonces::draw(&HostDirectory(arguments.directory))?;
    let nonces_by_validator: BTreeMap<_, _> =
        nonces.0.iter().map(|(id, nonce)| (id.to_string(), nonce.to_string())).collect();
    arguments.format.print(&nonces, serde_json::json!({ "nonces": nonces_by_validator }))
}
