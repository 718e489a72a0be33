//! Bounds on the CPU time, bytes, memory and disk that faulty validators and clients can make a correct party spend.

use mojave_types::{Micros, ValidatorId};

use crate::cpu::Usage;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const SECOND: Micros = 1_000_000;

/// What the bounds of one validator depend on, besides its own input.
pub struct Exposure {
    pub elapsed: Micros,
    /// The faulty validators of its committee, and the faulty client.
    pub faulty_party_count: u64,
    /// The blocks of the other shards. Each may have to be relayed.
    pub foreign_block_count: u64,
    /// The batches of the correct validators of its committee.
    pub correct_payload_bytes: u64,
}

fn check_limit(name: &str, party: impl std::fmt::Display, value: u64, limit: u64) -> Result<(), String> {
    if value > limit { Err(format!("{name}: {party} has {value}, the limit is {limit}")) } else { Ok(()) }
}

pub fn check_validator_usage(id: ValidatorId, usage: &Usage, exposure: &Exposure) -> Result<(), String> {
    let Exposure { elapsed, faulty_party_count, foreign_block_count, correct_payload_bytes } = *exposure;
    let limits = [
        ("turn time in microseconds", usage.max_turn_time, SECOND / 10),
        (
            "microseconds of file reads per second",
            usage.max_file_time_per_s,
            faulty_party_count * SECOND / 10,
        ),
        ("job backlog in microseconds", usage.max_job_backlog, SECOND),
        ("CPU time in microseconds", usage.cpu_time, SECOND + elapsed),
        ("heap bytes", usage.max_heap_bytes, (64 + 48 * faulty_party_count) * MIB),
        // 100 bytes per microsecond are 100 MB/s.
        ("sent bytes", usage.sent_bytes, faulty_party_count * (32 * MIB + 100 * elapsed)),
        (
            "written bytes",
            usage.written_bytes,
            elapsed + 8 * correct_payload_bytes + faulty_party_count * (4 * MIB + 4 * elapsed),
        ),
        (
            "proposed bytes",
            usage.proposed_bytes,
            64 * KIB + 2 * usage.client_input_bytes + 8 * KIB * foreign_block_count,
        ),
    ];
    limits
        .into_iter()
        .try_for_each(|(name, value, limit)| check_limit(name, format_args!("validator {id}"), value, limit))
}

/// A client may keep a certificate per block, and the state of its open calls.
pub fn check_client_heap(heap_bytes: u64, block_count: u64) -> Result<(), String> {
    check_limit("heap bytes", "a client", heap_bytes, 256 * KIB + KIB * block_count)
}
