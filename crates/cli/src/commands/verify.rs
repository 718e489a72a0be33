//! `mojave verify`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use mojave_types::{OutcomeProof, decode};
use serde_json::json;

use crate::session::{NetworkArguments, describe_entry};

/// Check the proof of an outcome against genesis, offline
#[derive(clap::Args)]
pub struct Arguments {
    /// The JSON file that --proof writes, or a file with the hexadecimal proof from the gateway or an SDK
    file: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
}

fn read_proof(path: &Path) -> Result<OutcomeProof> {
    let bytes = std::fs::read(path)?;
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    if text.trim_start().starts_with('{') {
        return Ok(serde_json::from_str(&text)?);
    }
    Ok(decode(&hex::decode(text.trim().trim_matches('"')).context("it is neither JSON nor hexadecimal")?)?)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let network = arguments.network.load_network()?;
    let path = &arguments.file;
    let proof = read_proof(path).with_context(|| format!("cannot read a proof from {}", path.display()))?;
    proof.verify(&network, &mut rand::rng()).with_context(|| {
        format!("the proof is NOT valid on network {:?} ({})", network.genesis.name, network.id)
    })?;

    let entry = &proof.proven.entry;
    let (mut text, mut json) = describe_entry(entry, &proof.certificate.header)?;
    text += &format!("digest    {}\naccount   {}\n", entry.digest, entry.account);
    text += &format!("step      {}\n", serde_json::to_string(&entry.step)?);
    text += &format!("The proof is valid: {} validators signed its block.", proof.certificate.signers.len());
    (json["digest"], json["account"], json["step"]) =
        (json!(entry.digest), json!(entry.account), json!(entry.step));
    arguments.network.print(text, json)
}
