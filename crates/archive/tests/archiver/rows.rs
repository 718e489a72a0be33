//! The copies of staged buckets and checkpoints.

use mojave_types::MAX_REPLY_FRAME_BYTES;
use mojave_types::inputs::InputRequest;

use super::input_committee::InputFixture;

#[test]
fn buckets_are_requested_together_and_hold_back_the_recovery_point() {
    let fixture = InputFixture::new(4);
    let mut ledger = fixture.lock_ledger();
    let roots = [(); 8].map(|()| ledger.add_rows(1));
    ledger.add_commits(3);
    roots.iter().for_each(|root| ledger.add_commit(vec![*root]));
    ledger.withholds_chunks = true;
    drop(ledger);
    fixture.start_archiver();
    let is_requested =
        |root| fixture.count_requests(|_, request| request == InputRequest::GetChunk { root, index: 0 }) > 0;
    fixture.wait_until("every bucket is requested", || roots.into_iter().all(is_requested));
    fixture.wait_until("the commits are stored", || fixture.has_commit(11));
    fixture.wait_for_recovery_height(3);

    fixture.lock_ledger().withholds_chunks = false;
    fixture.wait_for_recovery_height(11);
    assert_eq!(fixture.verify_archive().recovery_height.map(|height| height.0), Some(11));
}

/// Each member lacks some chunks, so a download from any single one fails.
#[test]
fn chunks_come_from_all_holders_while_one_withholds_its_own() {
    let fixture = InputFixture::new(4);
    let mut ledger = fixture.lock_ledger();
    ledger.has_partial_rows = true;
    ledger.withholding_indexes.insert(0);
    ledger.add_commits(1);
    ledger.add_checkpoint(100);
    let root = ledger.add_rows(100);
    ledger.add_commit(vec![root]);
    drop(ledger);
    fixture.start_archiver();
    fixture.wait_until("the checkpoint is stored", || fixture.list_checkpoint_heights() == [1]);
    fixture.wait_for_recovery_height(2);
    assert_eq!(fixture.verify_archive().recovery_height.map(|height| height.0), Some(2));
}

#[test]
fn released_bucket_is_replaced_by_a_checkpoint() {
    let fixture = InputFixture::new(4);
    let mut ledger = fixture.lock_ledger();
    let root = ledger.add_rows(1);
    ledger.rows.clear();
    ledger.add_commits(1);
    ledger.add_commit(vec![root]);
    ledger.add_commits(1);
    drop(ledger);
    fixture.start_archiver();
    let is_order = |_, request| matches!(request, InputRequest::GetCheckpoint { above: Some(_) });
    fixture.wait_until("a checkpoint is requested", || {
        fixture.count_requests(is_order) > 0 && fixture.has_commit(3)
    });
    assert!(fixture.read_metric("recovery_height") <= 1.0);
    fixture.lock_ledger().add_commits(1);
    fixture.lock_ledger().add_checkpoint(1);
    fixture.wait_for_recovery_height(4);
}

#[test]
fn bucket_is_copied_from_its_export_before_a_commit_needs_it() {
    let fixture = InputFixture::new(4);
    let root = fixture.lock_ledger().add_rows(300);
    fixture.lock_ledger().export_root = Some(root);
    fixture.start_archiver();
    let is_at_end = |_, request| matches!(request, InputRequest::GetExportEntries { first_index: 299, .. });
    fixture.wait_until("the export is copied", || fixture.count_requests(is_at_end) > 0);

    fixture.lock_ledger().add_commit(vec![root]);
    fixture.wait_for_recovery_height(1);
    let is_repeated = |_, request| matches!(request, InputRequest::GetChunk { index: ..299, .. });
    assert_eq!(fixture.count_requests(is_repeated), 0);
    assert_eq!(fixture.verify_archive().recovery_height.map(|height| height.0), Some(1));
}

#[test]
fn chunk_above_the_reply_limit_is_archived_while_one_member_withholds_it() {
    let fixture = InputFixture::new(4);
    let mut ledger = fixture.lock_ledger();
    ledger.withholding_indexes.insert(0);
    let large_chunk = Vec::from_iter((0..MAX_REPLY_FRAME_BYTES + 1000).map(|offset| (offset % 251) as u8));
    let root = ledger.add_chunks(vec![vec![1], large_chunk]);
    ledger.add_commit(vec![root]);
    drop(ledger);
    fixture.start_archiver();
    fixture.wait_for_recovery_height(1);
    assert_eq!(fixture.verify_archive().recovery_height.map(|height| height.0), Some(1));
}
