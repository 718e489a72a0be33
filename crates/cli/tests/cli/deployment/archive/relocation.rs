//! The move of an archive from a directory to S3, by the steps of `docs/archive.md`.

use super::*;

impl Fixture {
    fn copy_archive(&self, store: &TestStore) {
        let root = self.get_path("storage/bucket");
        for path in list_files(&root) {
            // A running archiver renames its temporary files.
            let Ok(bytes) = fs::read(&path) else { continue };
            store
                .lock()
                .objects
                .insert(path.strip_prefix(&root).unwrap().to_str().unwrap().to_owned(), bytes.into());
        }
    }
}

#[test]
fn archive_moves_to_another_store_while_payments_continue() {
    let _lock = lock_machine();
    let (mut fixture, store) = (Fixture::create(false), TestStore::start().unwrap());
    fixture.restart_hosts(true);
    fixture.restart_archiver("");
    fixture.pay_until_sealed();
    fixture.wait_until_archived();
    // From here on, the old store has the only copy of the first blocks.
    fixture.delete_local_blocks();

    fixture.copy_archive(&store);
    fixture.pay_until_sealed();
    fixture.archiver = None;
    fixture.copy_archive(&store);
    fixture.test_store = Some(store);
    fixture.restart_archiver("");
    fixture.pay_until_sealed();
    let mut verification =
        create_command(&fixture.get_path(""), &["archive", "verify", "--network", "h1", "--wait", "60"]);
    let output = verification.envs(fixture.list_variables()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    fixture.deployment.variables = fixture.list_variables();
    for host in 1..=4 {
        fixture.hosts.remove(0).stop_gracefully();
        fixture.hosts.push(fixture.deployment.start_host(host));
        fixture.deployment.wait_until_ready(host);
    }
    fs::remove_dir_all(fixture.get_path("storage")).unwrap();

    fixture.pay_until_sealed();
    fixture.wait_until_archived();
    fixture.delete_local_blocks();
    fixture.assert_history_is_complete();
}
