//! Signatures, the threshold coin, hashes and Merkle proofs. No I/O, clocks or ambient randomness.

#![deny(clippy::disallowed_methods)]

pub mod batch_signing;
pub mod coin;
mod hash;
mod hex_bytes;
mod lanes;
mod merkle;
mod multi_proof;
mod signature;
mod work;

pub use hash::{Digest, hash_bulk, hash_parts};
pub use merkle::{MerklePath, MerkleTree, hash_leaf, hash_leaves, hash_node};
pub use multi_proof::{MultiProof, PartialTree};
pub use signature::{BatchVerifier, Domain, PublicKey, SecretKey, Signature, VerificationBackend};
pub use work::Work;

#[doc(hidden)]
pub use {hex, serde};
