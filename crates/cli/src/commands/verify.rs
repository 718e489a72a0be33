//! `mojave verify`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use mojave_archive::{Archive, ArchiveLocation};
use mojave_types::archive::ArchiveReader;
use mojave_types::{BlockHeader, HeaderPath, Network, OutcomeProof, ProofError};
use serde_json::json;

use crate::session::{NetworkArguments, describe_entry, read_proof};

/// Check the proof of an outcome against genesis, offline
///
/// A proof from before a restore also needs the path of its block, and one from after a handover needs that
/// handover. Both are fetched from the archive or the validators.
#[derive(clap::Args)]
pub struct Arguments {
    /// The JSON file that --proof writes, or a file with the hexadecimal proof from the gateway or an SDK
    file: PathBuf,
    /// Read the path of a block from before a restore from this archive [default: archive in --network if it exists, or else ask the validators]
    #[arg(long, value_name = "DIR|URL", env = "MOJAVE_ARCHIVE")]
    archive: Option<ArchiveLocation>,
    /// Write the valid proof with that path to this file, which verifies offline until the next restore
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

fn find_archive(arguments: &Arguments) -> Result<Option<ArchiveLocation>> {
    let local_path = std::path::absolute(arguments.network.get_directory().join("archive"))?;
    Ok(arguments.archive.clone().or(local_path.is_dir().then_some(ArchiveLocation::Directory(local_path))))
}

/// Adds the handovers of the archive, or else of the validators, to `network`.
fn fetch_handovers(arguments: &Arguments, network: &Arc<Network>) -> Result<()> {
    if let Some(location) = find_archive(arguments)? {
        return Archive::open(&location, network.clone())?
            .load_handovers()
            .context("the archive is unreadable");
    }
    let client = arguments.network.clone().connect_with_governance()?.client;
    // Each validator sends them before its reply. One that does not answer soon counts as down.
    let calls = Vec::from_iter(client.network().live_validators().map(|id| client.get_validator_status(id)));
    ensure!(calls.into_iter().filter_map(|call| call.wait().ok()).count() > 0, "no validator answers");
    Ok(client
        .network()
        .iter_handovers(&[])
        .filter(|handover| handover.certificate.header.shard.index() < network.shard_count())
        .try_for_each(|handover| network.add_handover(handover).map(drop))?)
}

fn fetch_header_path(
    arguments: &Arguments,
    network: &Arc<Network>,
    header: &BlockHeader,
) -> Result<Option<HeaderPath>> {
    match find_archive(arguments)? {
        Some(location) => {
            let archive = Archive::open(&location, network.clone())?.without_later_restores();
            Ok(archive.read_header_path(header.shard, header.height)?)
        }
        None => {
            let client = arguments.network.clone().connect_with_governance()?.client;
            Ok(Some(client.get_header_path(header.shard, header.height).wait()?))
        }
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let path = &arguments.file;
    let mut document =
        read_proof(path).with_context(|| format!("cannot read a proof from {}", path.display()))?;
    let proof = OutcomeProof { certificate: document.certificate.clone(), proven: document.proven.clone() };
    let shard = proof.certificate.header.shard;
    let has_shard = |network: &Network| shard.index() < network.shard_count();
    let network = arguments.network.load_sufficient_network(has_shard)?;
    ensure!(
        has_shard(&network),
        "cannot tell whether the proof is valid: it is NOT valid for the shards in genesis.json, and no validator has \
         reported shard {shard}; check that shard 0 answers, or use a newer genesis.json"
    );
    let verify =
        |path: &Option<HeaderPath>| proof.verify_with_path(&network, path.as_ref(), &mut rand::rng());
    let mut result = verify(&document.header_path);
    if result == Err(ProofError::BadSignature) {
        fetch_handovers(&arguments, &network).context(
            "cannot tell whether the proof is valid: it is NOT valid for the committees in genesis.json, and later \
             handovers cannot be read; pass --archive, or use a newer genesis.json",
        )?;
        result = verify(&document.header_path);
    }
    if result == Err(ProofError::MissingPath) {
        let BlockHeader { shard, height, .. } = proof.certificate.header;
        ensure!(
            network.find_kept_headers(shard, height).is_some(),
            "cannot tell whether the proof is valid: the archive had a gap after block {height} of shard {shard} at the last restore, so \
             nothing shows whether that block was kept. A resend of the request gets a new proof"
        );
        document.header_path = fetch_header_path(&arguments, &network, &proof.certificate.header)
            .with_context(|| {
                format!("cannot tell whether the proof is valid: {}", ProofError::MissingPath)
            })?;
        result = verify(&document.header_path);
    }
    result.with_context(|| {
        format!("the proof is NOT valid on network {:?} ({})", network.genesis.name, network.id)
    })?;
    let entry = &proof.proven.entry;
    ensure!(
        document.request.as_ref().is_none_or(|request| request.compute_digest() == entry.digest),
        "the proof is NOT valid for the request in the file: it certifies the digest {}",
        entry.digest
    );

    arguments.output.iter().try_for_each(|path| document.write(path))?;

    let (mut text, mut json) = describe_entry(entry, &proof.certificate.header)?;
    let operation = document.request.map(|request| request.operation);
    if let Some(operation) = &operation {
        text += &format!("operation {}\n", serde_json::to_string(operation)?);
    }
    text += &format!("digest    {}\n", entry.digest);
    text += &format!("step      {} on {}\n", serde_json::to_string(&entry.step)?, entry.account);
    text += &format!("network   {:?} ({})\n", network.genesis.name, network.id);
    text += &format!("The proof is valid: {} validators signed its block.", proof.certificate.signers.len());
    json["network_id"] = json!(network.id);
    (json["digest"], json["operation"]) = (json!(entry.digest), json!(operation));
    (json["account"], json["step"]) = (json!(entry.account), json!(entry.step));
    arguments.network.print(text, json)
}
