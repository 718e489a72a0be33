//! Plans after a restore from which the network has not started, and what a plan leaves in the archive.

use super::by_execution::{ARCHIVE_OPTION, FREQUENT_SNAPSHOTS};
use super::*;

impl Fixture {
    /// Returns the data directories of the two validators of `host`.
    fn list_data_directories(&self, host: usize) -> [PathBuf; 2] {
        [0, 1].map(|shard| self.get_path(&format!("h{host}/validators/{shard}-{}/data", host - 1)))
    }

    /// Returns a stopped network whose last settled transfers are not archived.
    fn create_with_unarchived_transfers() -> Self {
        let mut fixture = Self::create_for_execution("");
        fixture.settle_transfer(0, 1);
        fixture.wait_until_archived();
        fixture.archiver = None;
        (0..6).for_each(|index| fixture.settle_transfer(index, index + 1));
        fixture.stop_network();
        fixture
    }
}

fn list_values(report: &serde_json::Value, field: &str) -> [serde_json::Value; 2] {
    [0, 1].map(|shard| report["shards"][shard][field].clone())
}

#[test]
fn repeated_plan_keeps_the_blocks_of_disks_that_the_first_has_not_seen() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_unarchived_transfers();
    let paths = [1, 2].map(|host| fixture.list_data_directories(host)).concat();
    paths.iter().for_each(|path| fs::rename(path, path.with_extension("unmounted")).unwrap());
    (3..=4).for_each(|host| fixture.delete_data(host, ""));
    for _ in 0..2 {
        // The directories that the first plan has written say nothing of the lost blocks.
        let report = fixture.restore_network(&[1, 2, 3, 4], "--max-discarded-blocks 1000");
        assert_eq!(list_values(&report, "may_have_later_blocks"), [true, true]);
    }

    (1..=2).for_each(|host| fixture.delete_data(host, ""));
    paths.iter().for_each(|path| fs::rename(path.with_extension("unmounted"), path).unwrap());
    let genesis_path = fixture.get_path("h4/genesis.json");
    let replaced_genesis = fs::read(&genesis_path).unwrap();
    let report = fixture.restore_network(&[1, 2, 3, 4], "");
    assert_eq!(list_values(&report, "may_have_later_blocks"), [false, false]);

    // A host that has missed that plan still has a restore which it has replaced.
    fs::write(genesis_path, replaced_genesis).unwrap();
    fixture.delete_data(4, "");
    assert_eq!(fixture.restore_network(&[1, 2, 3, 4], "")["generation"], 4);
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.deployment.run_command(&format!("archive verify --network h1 {ARCHIVE_OPTION} --wait 60"));
}

#[test]
fn blocks_without_a_certificate_count_only_with_the_genesis_that_names_them() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_unarchived_transfers();
    let original = fixture.client.network().clone();
    let read_heights = |fixture: &Fixture| {
        [0, 1].map(|shard| fixture.open_archive(original.clone()).find_last_height(ShardId(shard)).unwrap())
    };
    // Only the logs are left of the last blocks.
    for path in (1..=4).flat_map(|host| fixture.list_data_directories(host)) {
        list_files(&path.join("archive")).iter().for_each(|path| fs::remove_file(path).unwrap());
    }
    let report = fixture.restore_network(&[1, 2, 3, 4], "");
    let restored = mojave_node::load_network(fixture.get_path("h1/genesis.json")).unwrap();
    let unsigned_ids = &restored.genesis.restores[0].uncertified_blocks;
    let heights = read_heights(&fixture);
    assert!(
        !unsigned_ids.is_empty() && unsigned_ids.iter().all(|id| id.height > heights[id.shard.index()]),
        "{heights:?}, {unsigned_ids:?}"
    );

    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    assert_eq!(
        list_values(&fixture.restore_network(&[1, 2, 3, 4], ""), "height"),
        list_values(&report, "height")
    );
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.index_all_blocks("direct.sqlite", "");
}

#[test]
fn plan_replaces_missing_and_damaged_segments_from_the_survivors() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution(FREQUENT_SNAPSHOTS);
    for _ in 0..3 {
        fixture.settle_transfer(0, 1);
        fixture.wait_until_archived();
    }
    let segment_paths = fixture.list_segments(0);
    let archived_height = fixture.list_statuses()[0].certified_height;
    (0..100).for_each(|index| fixture.settle_transfer(index, index + 1));
    fixture.stop_archived_network();
    fs::remove_file(&segment_paths[0]).unwrap();
    let mut bytes = fs::read(&segment_paths[2]).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&segment_paths[2], bytes).unwrap();

    let report = fixture.restore_network(&[1, 2, 3, 4], "");
    assert!(report["shards"][0]["checkpoint_height"].as_u64() > Some(archived_height.0), "{report}");
    let restored = mojave_node::load_network(fixture.get_path("h1/genesis.json")).unwrap();
    assert_eq!(restored.genesis.restores[0].manifest[0].kept_headers.first_height, Height(1));
    fixture.start_restored_network();
    fixture.index_all_blocks("direct.sqlite", "");
}

#[test]
fn plan_replaces_a_damaged_part_of_a_volume_from_the_survivors() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution(FREQUENT_SNAPSHOTS);
    let list_parts = |fixture: &Fixture| {
        let mut paths = list_files(&fixture.get_path("storage"));
        paths.retain(|path| {
            path.to_str().unwrap().contains("/volumes/")
                && path.file_name().unwrap().to_str().unwrap().starts_with("000000-")
        });
        paths
    };
    fixture.requests = (0..3000).map(|index| fixture.sign_transfer(index, index + 2, 1)).collect();
    fixture.resend_requests();
    wait_until("a volume with a part is archived", || {
        let request = fixture.sign_transfer(0, 1, 1);
        fixture.client.submit(request).wait().unwrap();
        !list_parts(&fixture).is_empty()
    });
    fixture.stop_archived_network();
    let parts = Vec::from_iter(list_parts(&fixture).into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    parts.iter().for_each(|(_, path)| fs::write(path, "damaged").unwrap());

    let report = fixture.restore_network(&[1, 2, 3, 4], "");
    assert_eq!(list_values(&report, "missing_volumes"), [serde_json::json!([]), serde_json::json!([])]);
    assert!(parts.iter().all(|(bytes, path)| fs::read(path).unwrap() == *bytes));
}
