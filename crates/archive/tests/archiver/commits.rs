//! The archiver stores commits whatever f validators do, and continues from a checkpoint once logs have released them.

use mojave_types::inputs::InputRequest;

use super::input_committee::InputFixture;

#[test]
fn archiver_continues_from_a_checkpoint_if_validators_list_digests_without_contents() {
    let fixture = InputFixture::new(4);
    {
        let mut ledger = fixture.lock_ledger();
        ledger.add_commits(10);
        ledger.add_checkpoint(1);
        ledger.add_commits(5);
        ledger.released_height = 10;
        // It never says that it lacks the contents.
        ledger.withholding_indexes.insert(3);
    }
    fixture.start_archiver();
    fixture.wait_until("the commits after the checkpoint are stored", || fixture.has_commit(15));
    fixture.wait_until("the checkpoint is stored", || fixture.list_checkpoint_heights() == [10]);
    assert!(fixture.has_commit(11));
}

#[test]
fn silent_validators_are_never_asked_for_the_contents_of_commits() {
    let fixture = InputFixture::new(10);
    fixture.lock_ledger().silent_indexes.extend(0..3);
    fixture.start_archiver();
    // More rounds than members, some of which find no commit.
    for _ in 0..12 {
        let height = mojave_types::Height(fixture.lock_ledger().get_height());
        let count_rounds = || {
            fixture.count_requests(|index, request| {
                index == 9
                    && matches!(request, InputRequest::GetCommits { height: other, .. } if other == height)
            })
        };
        fixture.wait_until("the archiver asks for the next commit", || {
            count_rounds() > usize::from(height.0 < 10)
        });
        fixture.lock_ledger().add_commits(1);
    }
    fixture.wait_until("all commits are stored", || fixture.has_commit(12));
    let is_for_contents = |index, request| {
        index < 3 && matches!(request, InputRequest::GetCommits { needs_contents: true, .. })
    };
    assert_eq!(fixture.count_requests(is_for_contents), 0);
}

#[test]
fn commits_are_stored_without_a_gap_while_f_validators_withhold_their_contents() {
    let fixture = InputFixture::new(10);
    fixture.lock_ledger().withholding_indexes.extend(0..3);
    fixture.lock_ledger().add_commits(5);
    fixture.start_archiver();
    fixture.wait_until("the commits are stored", || fixture.has_commit(5));
    assert!(fixture.has_commit(1));
}

#[test]
fn stop_fails_while_fetched_commits_are_not_stored() {
    let fixture = InputFixture::new(4);
    let archiver = fixture.start_archiver();
    fixture.wait_until("the archiver asks for commits", || {
        fixture.count_requests(|_, request| matches!(request, InputRequest::GetCommits { .. })) > 0
    });
    // A file in place of the directory fails each upload.
    std::fs::write(fixture.get_path("inputs"), "").unwrap();
    fixture.lock_ledger().add_commits(5);
    let is_failing = |problem: &String| problem.contains("store_commits_0 has failed");
    fixture.wait_until("an upload of commits fails", || {
        fixture.status.build_report().problems.iter().any(is_failing)
    });
    fixture.is_archiver_stopping.store(true, std::sync::atomic::Ordering::Relaxed);
    let error = archiver.join().unwrap().unwrap_err().to_string();
    assert_eq!(error, "stopped before the commit after block 0 of shard 0 was stored");
}
