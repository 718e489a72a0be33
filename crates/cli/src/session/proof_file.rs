//! The file that `--proof` writes and `mojave verify` reads.

use std::path::Path;

use anyhow::{Context, Result};
use mojave_client::Outcome;
use mojave_types::{Certificate, HeaderPath, OutcomeProof, ProvenEntry, Request, decode};
use serde::{Deserialize, Serialize};

/// The JSON form of an `OutcomeProof`, with two more fields.
#[derive(Serialize, Deserialize)]
pub struct ProofDocument {
    pub certificate: Certificate,
    pub proven: ProvenEntry,
    /// The body behind the entry's digest. Only the entry of the first hop contains the operation itself.
    pub request: Option<Request>,
    /// It shows that a later restore has kept the block.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub header_path: Option<HeaderPath>,
}

impl ProofDocument {
    pub fn write(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_string_pretty(self)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

pub fn write_proof(path: &Path, outcome: &Outcome, request: Option<Request>) -> Result<()> {
    let OutcomeProof { certificate, proven } = outcome.to_proof();
    ProofDocument { certificate, proven, request, header_path: None }.write(path)
}

/// Also reads the hexadecimal Borsh form that the gateway and the SDKs hand out. It verifies nothing.
pub fn read_proof(path: &Path) -> Result<ProofDocument> {
    let bytes = std::fs::read(path)?;
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    if text.trim_start().starts_with('{') {
        return Ok(serde_json::from_str(&text)?);
    }
    let bytes = hex::decode(text.trim().trim_matches('"')).context("it is neither JSON nor hexadecimal")?;
    let mut remaining_bytes = bytes.as_slice();
    let OutcomeProof { certificate, proven } = borsh::BorshDeserialize::deserialize(&mut remaining_bytes)?;
    let header_path = (!remaining_bytes.is_empty()).then(|| decode(remaining_bytes)).transpose()?;
    Ok(ProofDocument { certificate, proven, request: None, header_path })
}
