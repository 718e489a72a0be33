//! `mojave verify`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;

use crate::session::{NetworkArguments, describe_entry, read_proof};

/// Check the proof of an outcome against genesis, offline
#[derive(clap::Args)]
pub struct Arguments {
    /// The JSON file that --proof writes, or a file with the hexadecimal proof from the gateway or an SDK
    file: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let network = arguments.network.load_network()?;
    let path = &arguments.file;
    let (proof, request) =
        read_proof(path).with_context(|| format!("cannot read a proof from {}", path.display()))?;
    proof.verify(&network, &mut rand::rng()).with_context(|| {
        format!("the proof is NOT valid on network {:?} ({})", network.genesis.name, network.id)
    })?;
    let entry = &proof.proven.entry;
    ensure!(
        request.as_ref().is_none_or(|request| request.compute_digest() == entry.digest),
        "the proof is NOT valid for the request in the file: it certifies the digest {}",
        entry.digest
    );

    let (mut text, mut json) = describe_entry(entry, &proof.certificate.header)?;
    let operation = request.map(|request| request.operation);
    if let Some(operation) = &operation {
        text += &format!("operation {}\n", serde_json::to_string(operation)?);
    }
    text += &format!("digest    {}\n", entry.digest);
    text += &format!("step      {} on {}\n", serde_json::to_string(&entry.step)?, entry.account);
    text += &format!("The proof is valid: {} validators signed its block.", proof.certificate.signers.len());
    (json["digest"], json["operation"]) = (json!(entry.digest), json!(operation));
    (json["account"], json["step"]) = (json!(entry.account), json!(entry.step));
    arguments.network.print(text, json)
}
