//! Generates the SDKs' types and codecs from the Rust declarations (`journal/decisions/sdk-codegen.md`).

mod declarations;
mod python;
mod schema;
mod typescript;

use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::declarations::Declarations;

pub const COMMAND: &str = "cargo run --release -p mojave-sdk-codegen";
const SOURCE_DIRECTORIES: [&str; 2] = ["crates/crypto/src", "crates/types/src"];
/// These types and their parts are the SDKs' public API.
const PUBLIC_ROOTS: &[&str] = &["Request", "Digest"];
const INTERNAL_ROOTS: &[&str] = &[
    "SignedRequest",
    "Genesis",
    "Certificate",
    "Entry",
    "MerklePath",
    "CommitteeRecord",
    "Handover",
    "ShardAddition",
    "Approval",
    "ShardManifest",
    "HeaderPath",
];
const CONSTANTS: &[&str] = &[
    "MAX_SEATS_PER_PURCHASE",
    "MAX_ACCOUNTS_PER_ADMISSION",
    "MAX_ROWS_PER_UPDATE",
    "MAX_CART_LEGS",
    "MAX_CART_SEATS",
    "MAX_SIGNED_REQUEST_BYTES",
    "REFERENCE_TAG",
];

pub struct GeneratedFile {
    pub path: PathBuf,
    pub text: String,
}

/// Returns what each generated file must contain.
pub fn generate_files() -> Result<Vec<GeneratedFile>> {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize()?;
    let mut declarations = Declarations::default();
    for directory in SOURCE_DIRECTORIES {
        declarations.read_directory(&repository.join(directory))?;
    }
    let schema = declarations.build_schema(PUBLIC_ROOTS, INTERNAL_ROOTS, CONSTANTS)?;
    let files = [
        ("sdk/python/src/mojave_ledger/operations.py", "#", python::render_operations(&schema)),
        ("sdk/python/src/mojave_ledger/_wire.py", "#", python::render_wire(&schema)),
        ("sdk/typescript/src/operations.ts", "//", typescript::render_operations(&schema)),
        ("sdk/typescript/src/wire.ts", "//", typescript::render_wire(&schema)),
    ];
    let build_file = |(path, comment, text)| GeneratedFile {
        path: repository.join(path),
        text: format!("{comment} Generated from the Rust types by `{COMMAND}`. Do not edit.\n{text}\n"),
    };
    Ok(files.map(build_file).into())
}
