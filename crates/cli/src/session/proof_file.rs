//! The file that `--proof` writes and `mojave verify` reads.

use std::path::Path;

use anyhow::{Context, Result};
use mojave_client::Outcome;
use mojave_types::{Certificate, OutcomeProof, ProvenEntry, Request, decode};
use serde::{Deserialize, Serialize};

/// The JSON form of an `OutcomeProof`, with one more field.
#[derive(Serialize, Deserialize)]
struct ProofDocument {
    certificate: Certificate,
    proven: ProvenEntry,
    /// The body behind the entry's digest. Only the entry of the first hop contains the operation itself.
    request: Option<Request>,
}

pub fn write_proof(path: &Path, outcome: &Outcome, request: Option<Request>) -> Result<()> {
    let OutcomeProof { certificate, proven } = outcome.to_proof();
    std::fs::write(
        path,
        serde_json::to_string_pretty(&ProofDocument { certificate, proven, request })? + "\n",
    )
    .with_context(|| format!("cannot write {}", path.display()))
}

/// Also reads the hexadecimal Borsh form that the gateway and the SDKs hand out. It verifies nothing.
pub fn read_proof(path: &Path) -> Result<(OutcomeProof, Option<Request>)> {
    let bytes = std::fs::read(path)?;
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    if text.trim_start().starts_with('{') {
        let ProofDocument { certificate, proven, request } = serde_json::from_str(&text)?;
        return Ok((OutcomeProof { certificate, proven }, request));
    }
    let bytes = hex::decode(text.trim().trim_matches('"')).context("it is neither JSON nor hexadecimal")?;
    Ok((decode(&bytes)?, None))
}
