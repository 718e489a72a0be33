//! The archiver after the loss of more than f validators.

use std::fs;

use mojave_monitor::ServiceStatus;
use mojave_types::archive::UncertifiedSignature;

use super::*;

fn start_archiver(directory: &TempDir, network: Arc<Network>) -> (Archive, ServiceStatus) {
    let location = ArchiveLocation::Directory(directory.path().to_owned());
    let [writer, reader] = [(); 2].map(|()| Archive::open(&location, network.clone()).unwrap());
    let credential = ClientCredential { secret_key: derive_key("operator"), signed: None };
    let status = ServiceStatus::default();
    let archiver_status = status.clone();
    std::thread::spawn(move || run_archiver(writer, credential, None, &archiver_status, || false));
    (reader, status)
}

impl MockCommittee {
    /// Drops all messages until the first request for blocks.
    fn wait_for_follower(&mut self) {
        let is_block_query =
            |(_, message): &(Peer, ClientMessage)| matches!(message, ClientMessage::GetBlocks { .. });
        while !(0..4).any(|index| self.receive_messages(index).iter().any(is_block_query)) {
            self.endpoints.iter_mut().for_each(|endpoint| endpoint.flush());
        }
    }

    /// Answers like correct validators that have the blocks from `oldest_height` on, and have confirmed those below
    /// `unarchived_height`, until `is_done` holds.
    fn serve_until(
        &mut self,
        [oldest_height, unarchived_height]: [u64; 2],
        description: &str,
        is_done: impl Fn() -> bool,
    ) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !is_done() {
            assert!(Instant::now() < deadline, "timeout while waiting until {description}");
            for index in 0..self.endpoints.len() {
                let oldest_height =
                    if index < self.first_holder_index { unarchived_height } else { oldest_height };
                let next_height = Some(Height(oldest_height));
                for (client, message) in self.receive_messages(index) {
                    let reply = match message {
                        ClientMessage::Archive(ArchiveRequest::GetBacklog) => {
                            let backlog = Backlog {
                                has_archive: true,
                                first_height: Some(Height(unarchived_height)),
                                roots: Vec::new(),
                            };
                            ServerMessage::Archive(ArchiveReply::Backlog(backlog))
                        }
                        ClientMessage::GetBlocks { id, first_height } if first_height.0 < oldest_height => {
                            self.gap_query_count.update(|count| count + usize::from(first_height.0 == 1));
                            ServerMessage::BlocksUnavailable { id, next_height }
                        }
                        ClientMessage::GetBlocks { id, first_height } if first_height.0 <= LAST_HEIGHT => {
                            ServerMessage::Blocks {
                                id,
                                blocks: self.blocks[first_height.0 as usize - 1..].to_vec(),
                            }
                        }
                        _ => continue,
                    };
                    self.endpoints[index].send(client, Lane::Data, &encode(&reply));
                }
                self.endpoints[index].flush();
            }
        }
    }
}

fn read_metric(status: &ServiceStatus, pattern: &str) -> Option<f64> {
    let text = status.build_report().encode_metrics("archiver");
    text.lines().find(|line| line.contains(pattern))?.rsplit(' ').next()?.parse().ok()
}

fn has_last_block(archive: &Archive) -> bool {
    archive.find_last_height(SHARD).is_ok_and(|height| height.0 == LAST_HEIGHT)
}

#[test]
fn failed_upload_is_repeated_without_the_validators() {
    let (directory, (mut committee, network)) = (TempDir::new().unwrap(), MockCommittee::start());
    let root = directory.path().join(network.id.to_string());
    let (archive, status) = start_archiver(&directory, network);
    committee.wait_for_follower();
    // A file in place of the directory fails each upload.
    fs::write(root.join("segments"), "").unwrap();
    committee.serve_until([1; 2], "an upload has failed", || {
        read_metric(&status, r#"task_failures_total{task="store_blocks_0"}"#) > Some(0.0)
    });
    committee.endpoints.truncate(1);
    fs::remove_file(root.join("segments")).unwrap();
    committee.serve_until([LAST_HEIGHT + 1; 2], "the fetched blocks are stored", || has_last_block(&archive));
}

#[test]
fn blocks_of_f_plus_1_survivors_are_stored_after_a_gap() {
    let (directory, (mut committee, network)) = (TempDir::new().unwrap(), MockCommittee::start());
    committee.endpoints.truncate(2);
    let (archive, _) = start_archiver(&directory, network);
    committee.serve_until([5; 2], "the blocks after the gap are stored", || has_last_block(&archive));
    assert_eq!(archive.read_verified_blocks(SHARD, Height(5)).unwrap().len(), 8);
}

#[test]
fn confirmed_blocks_after_the_snapshot_are_stored_again_after_a_gap() {
    // The snapshot's last block is the parent of an uncertified one, so it is stored too if the survivor has it.
    for oldest_height in [5, 7] {
        let (directory, (mut committee, network)) = (TempDir::new().unwrap(), MockCommittee::start());
        let header = decode::<CertifiedBlock>(&committee.blocks[5]).unwrap().certificate.header;
        let credential = ClientCredential { secret_key: derive_key("operator"), signed: None };
        let archive =
            Archive::open(&ArchiveLocation::Directory(directory.path().to_owned()), network.clone()).unwrap();
        archive.create_snapshot(vec![header]).finish(&credential).unwrap();
        committee.endpoints.truncate(1);
        start_archiver(&directory, network);
        committee.serve_until([oldest_height, 10], "the blocks after the gap are stored", || {
            has_last_block(&archive)
        });
        let first_height = oldest_height.max(6);
        let blocks = archive.read_verified_blocks(SHARD, Height(first_height)).unwrap();
        assert_eq!(first_height + blocks.len() as u64, LAST_HEIGHT + 1);
    }
}

/// Starts an archiver, and makes it skip blocks 1 to 5, which a snapshot covers and no backlog names.
fn create_skipped_gap(directory: &TempDir, committee: &mut MockCommittee, network: Arc<Network>) -> Archive {
    let (archive, _) = start_archiver(directory, network);
    committee.wait_for_follower();
    let header = decode::<CertifiedBlock>(&committee.blocks[5]).unwrap().certificate.header;
    let credential = ClientCredential { secret_key: derive_key("operator"), signed: None };
    archive.create_snapshot(vec![header]).finish(&credential).unwrap();
    committee.serve_until([5, 10], "the blocks after the gap are stored", || has_last_block(&archive));
    archive
}

fn has_first_block(archive: &Archive) -> bool {
    archive.find_next_segment(SHARD, Height(0)).is_ok_and(|height| height == Some(Height(1)))
}

#[test]
fn skipped_blocks_are_stored_once_a_validator_has_them() {
    let (directory, (mut committee, network)) = (TempDir::new().unwrap(), MockCommittee::start());
    let archive = create_skipped_gap(&directory, &mut committee, network);
    committee.serve_until([1, 10], "the gap is filled", || has_first_block(&archive));
}

#[test]
fn skipped_blocks_are_stored_after_a_restart_of_the_archiver() {
    let (directory, (mut committee, network)) = (TempDir::new().unwrap(), MockCommittee::start());
    create_skipped_gap(&directory, &mut committee, network.clone());
    // The first archiver's threads cannot be stopped, so the second one gets its objects in another directory.
    let (second_directory, network_id) = (TempDir::new().unwrap(), network.id.to_string());
    let [source, destination] = [&directory, &second_directory].map(|parent| parent.path().join(&network_id));
    fs::create_dir(&destination).unwrap();
    for name in ["segments", "snapshots"] {
        fs::rename(source.join(name), destination.join(name)).unwrap();
    }
    let (archive, _) = start_archiver(&second_directory, network);
    committee.serve_until([1, 10], "the second archiver has started", || has_last_block(&archive));
    let deadline = Instant::now() + Duration::from_secs(30);
    committee.serve_until([1, 10], "the deadline", || has_first_block(&archive) || deadline < Instant::now());
    assert!(has_first_block(&archive), "the gap is not retried");
}

/// One read may return only some of them, as after a repair that has started inside a damaged segment.
fn count_consecutive_blocks(archive: &Archive, first_height: u64) -> u64 {
    let mut height = first_height;
    while let Ok(blocks) = archive.read_verified_blocks(SHARD, Height(height))
        && !blocks.is_empty()
    {
        height += blocks.len() as u64;
    }
    height - first_height
}

#[test]
fn gap_without_a_snapshot_is_filled_as_far_as_validators_have_its_blocks() {
    let (directory, (mut committee, network)) = (TempDir::new().unwrap(), MockCommittee::start());
    let (archive, _) = start_archiver(&directory, network);
    committee.serve_until([8; 2], "the blocks after the gap are stored", || has_last_block(&archive));
    for oldest_height in [5, 1] {
        committee.serve_until([oldest_height, 10], "the returned blocks are stored", || {
            oldest_height + count_consecutive_blocks(&archive, oldest_height) > LAST_HEIGHT
        });
    }
}

#[test]
fn no_block_is_skipped_while_no_validator_answers() {
    let (directory, (mut committee, network)) = (TempDir::new().unwrap(), MockCommittee::start());
    let header = decode::<CertifiedBlock>(&committee.blocks[5]).unwrap().certificate.header;
    let credential = ClientCredential { secret_key: derive_key("operator"), signed: None };
    let archive =
        Archive::open(&ArchiveLocation::Directory(directory.path().to_owned()), network.clone()).unwrap();
    archive.create_snapshot(vec![header]).finish(&credential).unwrap();
    let (_, status) = start_archiver(&directory, network);
    committee.wait_for_follower();
    // The follower's `GAP_TIMEOUT` is 10 s.
    std::thread::sleep(Duration::from_secs(20));
    assert_eq!(read_metric(&status, "archiver_gaps_total{"), Some(0.0));
}

#[test]
fn missing_and_damaged_segments_are_stored_again_although_no_backlog_names_them() {
    let (directory, (mut committee, network)) = (TempDir::new().unwrap(), MockCommittee::start());
    let (archive, _) = start_archiver(&directory, network.clone());
    // Each step adds one segment.
    for oldest_height in [11, 8, 5, 3, 1] {
        committee.serve_until([oldest_height; 2], "the segment is stored", || {
            count_consecutive_blocks(&archive, oldest_height) > 0
        });
    }
    let second_directory = TempDir::new().unwrap();
    let group = format!("{}/segments/0/000000/000000000", network.id);
    let [source, destination] = [&directory, &second_directory].map(|parent| parent.path().join(&group));
    fs::create_dir_all(&destination).unwrap();
    for name in fs::read_dir(&source).unwrap().map(|entry| entry.unwrap().file_name()) {
        let bytes = fs::read(source.join(&name)).unwrap_or_default();
        match name.to_str().unwrap().split('-').next().unwrap().parse() {
            Ok(3) => fs::write(destination.join(name), vec![0; bytes.len()]).unwrap(),
            Ok(8) => {}
            _ => fs::write(destination.join(name), bytes).unwrap(),
        }
    }
    let (archive, _) = start_archiver(&second_directory, network);
    assert_eq!([1, 5].map(|height| count_consecutive_blocks(&archive, height)), [2, 3]);
    for height in [8, 3] {
        committee.serve_until([1, 11], "the segment is stored again", || {
            height + count_consecutive_blocks(&archive, height) > LAST_HEIGHT
        });
    }
}

#[test]
fn gap_is_filled_from_the_last_member_although_the_first_four_are_lost() {
    let (directory, (mut committee, network)) = (TempDir::new().unwrap(), MockCommittee::start_with_size(7));
    let archive = create_skipped_gap(&directory, &mut committee, network);
    committee.endpoints.drain(..4);
    committee.first_holder_index = 2;
    committee.serve_until([1, 10], "the gap is filled", || has_first_block(&archive));
}

#[test]
fn uncertified_block_is_stored_while_requests_for_a_volume_time_out() {
    let (directory, (mut committee, network)) = (TempDir::new().unwrap(), MockCommittee::start());
    committee.endpoints.truncate(2);
    let (archive, _) = start_archiver(&directory, network.clone());
    let block = committee.blocks[0].clone();
    let BlockId { height, header_hash, .. } =
        decode::<CertifiedBlock>(&block).unwrap().certificate.header.compute_id();
    // No request for pages gets a reply. A connection that has sent one gets no other either, as during a long timeout.
    let mut blocked_connections = Vec::new();
    let deadline = Instant::now() + Duration::from_secs(120);
    while !archive.read_unlinked_blocks(SHARD).is_ok_and(|blocks| blocks.contains_key(&height)) {
        assert!(Instant::now() < deadline, "the uncertified block is not stored");
        for (index, id) in network.validators().enumerate().take(2) {
            for (client, message) in committee.receive_messages(index) {
                let ClientMessage::Archive(request) = message else { continue };
                let reply = match request {
                    _ if blocked_connections.contains(&(index, client)) => continue,
                    ArchiveRequest::GetPages { .. } => {
                        blocked_connections.push((index, client));
                        continue;
                    }
                    ArchiveRequest::GetBacklog if blocked_connections.is_empty() => {
                        let roots = vec![network.id];
                        ArchiveReply::Backlog(Backlog { has_archive: true, first_height: None, roots })
                    }
                    ArchiveRequest::GetBacklog => {
                        let signature =
                            derive_validator_key(id).sign(&network.uncertified_block_domain, &header_hash);
                        ArchiveReply::UncertifiedSignatures(vec![UncertifiedSignature {
                            height,
                            header_hash,
                            signature,
                        }])
                    }
                    ArchiveRequest::GetUncertifiedBlock(_) => ArchiveReply::UncertifiedBlock(block.clone()),
                    _ => continue,
                };
                committee.endpoints[index].send(client, Lane::Data, &encode(&ServerMessage::Archive(reply)));
            }
            committee.endpoints[index].flush();
        }
    }
}

#[test]
fn gap_is_retried_without_backoff_while_the_store_fails() {
    let (directory, (mut committee, network)) = (TempDir::new().unwrap(), MockCommittee::start());
    let (archive, status) = start_archiver(&directory, network.clone());
    committee.serve_until([8; 2], "the blocks after the gap are stored", || has_last_block(&archive));
    // Only the worker for gaps asks for block 1 from now on.
    committee
        .serve_until([5, 10], "a part of the gap is filled", || count_consecutive_blocks(&archive, 5) > 0);
    let query_count = committee.gap_query_count.clone();
    query_count.set(0);
    committee.serve_until([5, 10], "the rest of the gap is requested", || query_count.get() > 0);
    // A symbolic link to itself fails each operation.
    let path = directory.path().join(format!("{}/segments", network.id));
    fs::rename(&path, path.with_extension("moved")).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    // With a delay that doubles, these attempts take over 300 s.
    committee.serve_until([1, 10], "6 attempts have failed", || {
        read_metric(&status, r#"task_failures_total{task="repair_gaps_0"}"#) >= Some(6.0)
    });
}
