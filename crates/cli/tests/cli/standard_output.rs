//! Commands whose standard output is a closed pipe or a full disk.

use std::fs::File;
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;

use rustix::process::Signal;

use crate::support::*;

fn open_full_device() -> Stdio {
    File::create("/dev/full").unwrap().into()
}

fn open_closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

#[test]
fn command_exits_with_0_on_a_closed_pipe_and_with_74_on_a_full_disk() {
    for (open_output, expected_code) in [(open_closed_pipe as fn() -> Stdio, 0), (open_full_device, 74)] {
        let directory = tempfile::tempdir().unwrap();
        let hosts = (1..=4)
            .map(|host| format!("{{ name = 'h{host}', address = '127.0.0.{host}', site = 's{host}' }},"));
        let text = format!(
            "name = 'test'\nshards = 1\nvalidators_per_shard = 4\nhosts = [{}]",
            hosts.collect::<String>()
        );
        Shell(directory.path()).write("hosts.toml", &text);
        for command in [
            "keygen account account.key",
            "keygen validators --hosts hosts.toml --host h2 --directory h2 --exchange exchange",
            "genesis --hosts hosts.toml --test-network --directory h1 --host h1",
            "host --directory h1 --initialize",
            "simulate --seed-count 0",
        ] {
            let output = create_command(directory.path(), &split_words(command))
                .stdout(open_output())
                .output()
                .unwrap();
            assert_eq!(output.status.code(), Some(expected_code), "{command}: {output:?}");
        }
    }
}

#[test]
fn localnet_and_gateway_serve_without_a_standard_output() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let subnet = create_random_subnet();
    let start_server = |command: &str, output: Stdio| {
        let address = TcpListener::bind(format!("{subnet}.1:0")).unwrap().local_addr().unwrap();
        let line = format!("{command} --listen {address}");
        let mut server =
            Background::spawn_with_output(&mut create_command(directory.path(), &split_words(&line)), output);
        wait_until("it listens", || {
            assert_eq!(server.child.try_wait().unwrap(), None, "{command}");
            TcpStream::connect(address).is_ok()
        });
        server
    };
    let mut servers = [
        start_server("localnet --shards 1", open_full_device()),
        start_server("gateway", open_full_device()),
        start_server("gateway", open_closed_pipe()),
    ];
    for server in servers.iter_mut().rev() {
        send_signal(server.child.id(), Signal::INT);
        let (has_succeeded, log) = server.wait();
        assert!(has_succeeded, "{log}");
    }
}
