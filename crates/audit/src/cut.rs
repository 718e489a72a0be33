//! Finds a consistent cut from the cursors of the channels.

use mojave_types::{Height, ShardBooks, ShardId};

use super::AuditError;

/// The books of a shard at a height, or else at its current one.
pub type BooksRequest = (ShardId, Option<Height>);

/// The sender and the recipient.
pub type ChannelId = (ShardId, ShardId);

/// Returns a channel of which `effect` has executed a segment or an acknowledgement that `cause` has not sent.
fn find_uncaused_channels(
    effect: &ShardBooks,
    cause: &ShardBooks,
) -> impl Iterator<Item = ChannelId> + use<> {
    let (effect_shard, cause_shard) = (effect.header.shard, cause.header.shard);
    let (own, other) = (&effect.channels[cause_shard.index()], &cause.channels[effect_shard.index()]);
    let segment = (own.executed_count > other.queued_count).then_some((cause_shard, effect_shard));
    let acknowledgement =
        (own.acknowledged_count > other.executed_count).then_some((effect_shard, cause_shard));
    segment.into_iter().chain(acknowledgement)
}

/// Returns the books of each shard at a cut that includes every block that was certified before the call, and the channels
/// that no cut makes consistent. `read_books` answers linearizably.
pub fn find_cut(
    mut read_books: impl FnMut(&[BooksRequest]) -> Result<Vec<ShardBooks>, AuditError>,
    shard_count: usize,
) -> Result<(Vec<ShardBooks>, Vec<ChannelId>), AuditError> {
    // A shard has no channel with one that it has not heard of. One beyond `shard_count` was added during the audit.
    let mut read_books = |requests: &[BooksRequest]| {
        let mut all_books = read_books(requests)?;
        for books in &mut all_books {
            if books.channels.len() > shard_count {
                return Err(AuditError::NoConsistentCut);
            }
            books.channels.resize(shard_count, Default::default());
        }
        Ok(all_books)
    };
    let current_requests = Vec::from_iter((0..shard_count as u16).map(|shard| (ShardId(shard), None)));
    let mut cut = read_books(&current_requests)?;
    // A shard executes only certified messages, so these heights have every cause of the cut.
    let last = read_books(&current_requests)?;
    let generation = cut[0].header.epoch.get_generation();
    if cut.iter().chain(&last).any(|books| books.header.epoch.get_generation() != generation) {
        return Err(AuditError::NoConsistentCut);
    }
    let list_requests = |(first, last): (&ShardBooks, &ShardBooks)| {
        let shard = first.header.shard;
        (first.header.height.0 + 1..last.header.height.0).map(move |height| (shard, Some(Height(height))))
    };
    let mut later_books = vec![Vec::new(); shard_count];
    let between = read_books(&Vec::from_iter(cut.iter().zip(&last).flat_map(list_requests)))?;
    for books in last.iter().chain(between.iter().rev()) {
        let index = books.header.shard.index();
        later_books[index].extend((books.header.height > cut[index].header.height).then_some(books));
    }
    let list_uncaused = |cut: &[ShardBooks], cause: &ShardBooks| {
        Vec::from_iter(cut.iter().flat_map(|effect| find_uncaused_channels(effect, cause)))
    };
    // A broken channel must not raise the cut beyond the causes of the others.
    let mut broken_channels = Vec::from_iter(last.iter().flat_map(|books| list_uncaused(&cut, books)));
    while let Some(index) = (0..shard_count).find(|index| {
        !later_books[*index].is_empty()
            && list_uncaused(&cut, &cut[*index]).iter().any(|channel| !broken_channels.contains(channel))
    }) {
        cut[index].clone_from(later_books[index].pop().unwrap_or(&last[index]));
    }
    broken_channels.extend(cut.iter().flat_map(|books| list_uncaused(&cut, books)));
    broken_channels.sort_unstable();
    broken_channels.dedup();
    Ok((cut, broken_channels))
}
