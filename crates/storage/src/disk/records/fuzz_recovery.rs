//! The fuzz target of log recovery: it returns exactly the records before the first damage, and reports damage to a
//! record that a later one proves durable.

use std::fs;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::encode;
use mojave_types::fuzzing::FuzzTarget;

use super::Profile;
use super::format::{RECORD_HEADER_BYTES, SEGMENT_HEADER_BYTES, Salt, get_segment_path};
use super::recovery::recover;
use super::writer::create_segment;

pub const LOG_RECOVERY: FuzzTarget = FuzzTarget { build_samples, check_input };

const SALT: Salt = Salt(7);
const PROFILE: Profile = Profile {
    thread_name: "log",
    segment_bytes: 1 << 20,
    max_spare_count: 0,
    has_room_for_spares: |_| true,
    prewrites_zeros: false,
    pads_syncs: false,
    rejects_damage: true,
};

/// An input is a sequence of these. All records are appended before any damage.
#[derive(BorshSerialize, BorshDeserialize)]
enum Action {
    Append { payload_bytes: u8, fill: u8 },
    Sync,
    Overwrite { offset: u16, byte_count: u8, fill: u8 },
    Truncate { byte_count: u8 },
}

struct WrittenRecord {
    start: usize,
    /// The ends without and with the padding, which no checksum covers.
    payload_end: usize,
    end: usize,
    durable_end: usize,
}

fn build_samples() -> Vec<Vec<u8>> {
    let append = |payload_bytes| Action::Append { payload_bytes, fill: 1 };
    let overwrite = Action::Overwrite { offset: 30, byte_count: 0, fill: 9 };
    let actions = [
        append(0),
        append(21),
        Action::Sync,
        append(8),
        append(50),
        overwrite,
        Action::Truncate { byte_count: 9 },
    ];
    vec![actions.iter().flat_map(encode).collect()]
}

/// Returns the damaged bytes, and the end of their valid records unless the damage must be reported.
fn build_segment(mut input: &[u8]) -> (Vec<u8>, Option<u64>) {
    let actions: Vec<_> = std::iter::from_fn(|| Action::deserialize(&mut input).ok()).collect();
    let (mut intact, mut records, mut durable_end) = (Vec::new(), Vec::new(), 0);
    for action in &actions {
        let start = intact.len();
        match *action {
            Action::Append { payload_bytes, fill } => {
                let payload = vec![fill; payload_bytes.into()];
                SALT.encode_record(start as u64, durable_end as u64, &[&payload], &mut intact);
                let payload_end = start + RECORD_HEADER_BYTES + payload.len();
                records.push(WrittenRecord { start, payload_end, end: intact.len(), durable_end });
            }
            Action::Sync => durable_end = start,
            Action::Overwrite { .. } | Action::Truncate { .. } => {}
        }
    }
    let mut damaged = intact.clone();
    for action in &actions {
        match *action {
            Action::Overwrite { offset, byte_count, fill } => {
                damaged.iter_mut().skip(offset.into()).take(byte_count.into()).for_each(|byte| *byte = fill)
            }
            Action::Truncate { byte_count } => {
                damaged.truncate(damaged.len().saturating_sub(byte_count.into()))
            }
            Action::Append { .. } | Action::Sync => {}
        }
    }
    let is_valid = |record: &&WrittenRecord| {
        let range = record.start..record.payload_end;
        record.end <= damaged.len() && damaged[range.clone()] == intact[range]
    };
    let end = records.iter().take_while(is_valid).last().map_or(0, |record| record.end);
    let is_torn_tail = records.iter().filter(is_valid).all(|record| record.durable_end <= end);
    (damaged, is_torn_tail.then_some(end as u64))
}

fn check_input(input: &[u8]) -> bool {
    let (bytes, expected_end) = build_segment(input);
    let directory = tempfile::tempdir().expect("the temporary directory is writable");
    create_segment(directory.path(), 0, SALT, None).expect("the temporary directory is writable");
    let path = get_segment_path(directory.path(), 0);
    let header = fs::read(&path).expect("the segment exists");
    fs::write(&path, [&header[..SEGMENT_HEADER_BYTES as usize], &bytes].concat())
        .expect("the segment is writable");
    // The second recovery sees what the first has truncated and rewritten.
    for _ in 0..2 {
        assert_eq!(recover(directory.path(), &PROFILE).ok().map(|recovered| recovered.end), expected_end);
    }
    expected_end.is_some()
}

#[test]
fn recovery_of_a_mutated_log_finds_the_valid_prefix_or_reports_damage() {
    LOG_RECOVERY.check_seeded_inputs(400);
}
