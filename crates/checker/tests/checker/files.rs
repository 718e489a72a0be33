//! Input that is read from files, sorted on disk and split over machines.

#![allow(clippy::unwrap_used)]

use std::io;
use std::net::{TcpListener, TcpStream};
use std::num::NonZeroUsize;

use mojave_checker::*;
use mojave_types::encode;

use crate::script::*;

const MACHINE_COUNT: usize = 3;

#[derive(Default)]
struct Files {
    blocks: Vec<u8>,
    history: Vec<u8>,
}

impl CheckInput for Files {
    fn open_blocks(&self) -> Frames<'_> {
        read_frames(self.blocks.as_slice())
    }

    fn open_history(&self) -> Frames<'_> {
        read_frames(self.history.as_slice())
    }
}

/// Deals the blocks to all machines in turn, and gives the history to the last.
fn split_input(script: &Script) -> [Files; MACHINE_COUNT] {
    let mut inputs: [Files; MACHINE_COUNT] = Default::default();
    for (index, block) in script.blocks.iter().enumerate() {
        write_frame(&encode(block), &mut inputs[index % MACHINE_COUNT].blocks).unwrap();
    }
    script.history.clone().drain_to(&mut inputs[MACHINE_COUNT - 1].history).unwrap();
    inputs
}

fn connect_meshes() -> Vec<Mesh> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut streams: [Vec<TcpStream>; MACHINE_COUNT] = Default::default();
    for first in 0..MACHINE_COUNT {
        for second in first + 1..MACHINE_COUNT {
            streams[first].push(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
            streams[second].push(listener.accept().unwrap().0);
        }
    }
    streams.iter().flatten().for_each(|stream| stream.set_nodelay(true).unwrap());
    streams.into_iter().enumerate().map(|(index, streams)| Mesh::new(index, streams)).collect()
}

/// With no memory, every record is a run of its own on disk.
fn check_inputs(script: &Script, inputs: &[Files]) -> Vec<io::Result<CheckReport>> {
    let resources = CheckResources {
        thread_count: NonZeroUsize::new(2).unwrap(),
        memory_bytes: 0,
        spill_directory: Some(std::env::temp_dir()),
    };
    std::thread::scope(|scope| {
        let (network, resources) = (&script.network, &resources);
        let start_machine =
            |(mesh, input)| scope.spawn(move || check_input(network, input, &mesh, resources));
        let inputs = inputs.iter().map(|input| input as &dyn CheckInput);
        let machines: Vec<_> = connect_meshes().into_iter().zip(inputs).map(start_machine).collect();
        machines.into_iter().map(|machine| machine.join().unwrap()).collect()
    })
}

/// Returns the report of each machine.
pub fn check_on_machines(script: &Script) -> Vec<CheckReport> {
    check_inputs(script, &split_input(script)).into_iter().map(Result::unwrap).collect()
}

fn create_transfer_script() -> Script {
    let mut script = Script::new();
    let (request, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(2), 70);
    let block = script.commit(0, [debit, credit]);
    script.observe_outcome(&request, block, 1);
    script
}

#[test]
fn truncated_file_fails_the_check_on_every_machine() {
    let script = create_transfer_script();
    let mut inputs = split_input(&script);
    inputs[MACHINE_COUNT - 1].history.pop();
    assert!(check_inputs(&script, &inputs).iter().all(Result::is_err));
}

#[test]
fn malformed_block_is_a_violation() {
    let script = create_transfer_script();
    assert_eq!(script.check().outcomes_checked, 1);
    let block = encode(&script.blocks[0]);
    for bytes in [&[1, 2, 3], &block[..block.len() - 1]] {
        let mut inputs = split_input(&script);
        write_frame(bytes, &mut inputs[1].blocks).unwrap();
        for report in check_inputs(&script, &inputs) {
            assert!(report.unwrap().has_violation(ViolationKind::MalformedInput));
        }
    }
}

#[test]
fn violation_shows_an_entry_that_another_machine_holds() {
    let mut script = create_transfer_script();
    let (_, debit, _) = script.send_transfer(get_wallet(0), get_wallet(1), 4321);
    script.commit(0, [debit]);
    let lost = &script.check().violations[0];
    assert!(lost.kind == ViolationKind::LostReceipt && lost.message.contains("amount: 4321"), "{lost}");
}

#[test]
fn runs_of_many_chunks_are_merged_in_order() {
    let mut script = Script::new();
    for _ in 0..10 {
        let transfers: Vec<_> =
            (0..100).map(|_| script.send_transfer(get_wallet(0), get_wallet(2), 1)).collect();
        script.commit(0, transfers.into_iter().flat_map(|(_, debit, credit)| [debit, credit]));
    }
    let resources = CheckResources {
        thread_count: NonZeroUsize::MIN,
        memory_bytes: 400_000,
        spill_directory: Some(std::env::temp_dir()),
    };
    let input = (&script.history, &script.build_log());
    let report = check_input(&script.network, &input, &Mesh::default(), &resources).unwrap();
    assert!(report.passed && report.entries_checked == 2000, "{report}");
}
