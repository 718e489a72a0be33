//! The passes over well-formed logs. Each is one exchange between the machines, and sorts the input of a later one.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use borsh::BorshDeserialize;
use mojave_types::Entry;

use crate::entries::{find_own_block, scan_block};
use crate::facts::{BucketFact, KeyFact};
use crate::logs::{BlockPrefix, Position};
use crate::model::GenesisState;
use crate::observations::scan_history;
use crate::order_rates::{SlotRequest, check_slots};
use crate::receipts::{HopEnd, match_receipt};
use crate::replay::replay_partition;
use crate::requests::RequestJoin;
use crate::sorter::Sorter;
use crate::totals::Books;
use crate::workers::{batch_frames, run_tasks};
use crate::{CheckInput, Context, causality};

impl Context<'_> {
    pub(crate) fn run_passes(&self, input: &dyn CheckInput) -> io::Result<()> {
        let Self { mesh, resources, .. } = *self;
        let (genesis, books) = (GenesisState::new(self.network), Books::new(self.logs));
        let (key_facts, bucket_facts) = (Sorter::new(0, mesh, resources), Sorter::new(1, mesh, resources));
        self.scan_input(input, &key_facts, &bucket_facts)?;
        self.join_requests(key_facts, &bucket_facts)?;
        let (hop_ends, slot_requests) = (Sorter::new(2, mesh, resources), Sorter::new(3, mesh, resources));
        self.replay_buckets(&genesis, &books, bucket_facts, &hop_ends, &slot_requests)?;
        self.match_receipts(hop_ends)?;
        self.check_order_rates(slot_requests)?;
        books.merge_on_first(mesh)?;
        self.causality.merge_on_first(mesh)?;
        if mesh.get_index() == 0 {
            books.check_headers(self, &genesis);
            causality::check_order(self);
        }
        Ok(())
    }

    fn count_threads(&self) -> usize {
        self.resources.thread_count.get()
    }

    fn scan_input(
        &self,
        input: &dyn CheckInput,
        key_facts: &Sorter<KeyFact>,
        bucket_facts: &Sorter<BucketFact>,
    ) -> io::Result<()> {
        let receive = |_, message: Vec<u8>| match message.first() {
            Some(id) if *id == key_facts.id => key_facts.receive_run(&message),
            _ => bucket_facts.receive_run(&message),
        };
        let blocks = batch_frames(input.open_blocks()).map(|batch| (true, batch));
        let batches = blocks.chain(batch_frames(input.open_history()).map(|batch| (false, batch)));
        self.mesh.exchange(receive, |outbox| {
            run_tasks(self.count_threads(), batches, |batches| {
                let (mut keys, mut buckets) =
                    (key_facts.create_writer(outbox), bucket_facts.create_writer(outbox));
                for (has_blocks, batch) in batches {
                    let frames = batch.decompress()?;
                    if has_blocks {
                        for (frame_index, bytes) in frames {
                            scan_block(self, input, frame_index, &bytes, &mut keys, &mut buckets);
                        }
                    } else {
                        scan_history(self, &frames, &mut keys, &mut buckets);
                    }
                    keys.require_healthy().and(buckets.require_healthy())?;
                }
                keys.finish().and(buckets.finish())
            })
        })
    }

    fn join_requests(&self, key_facts: Sorter<KeyFact>, bucket_facts: &Sorter<BucketFact>) -> io::Result<()> {
        let receive = |_, message: Vec<u8>| bucket_facts.receive_run(&message);
        self.mesh.exchange(receive, |outbox| {
            run_tasks(self.count_threads(), key_facts.list_partitions(self.mesh).into_iter(), |partitions| {
                let (mut join, mut writer) = (RequestJoin::new(self), bucket_facts.create_writer(outbox));
                for partition in partitions {
                    key_facts
                        .take_partition(partition)?
                        .visit_groups(|facts| join.check_key(facts, &mut writer))?;
                    writer.require_healthy()?;
                }
                self.counts.unresolved_applied.fetch_add(join.unresolved_applied_count, Relaxed);
                writer.finish()
            })
        })
    }

    fn replay_buckets(
        &self,
        genesis: &GenesisState,
        books: &Books,
        bucket_facts: Sorter<BucketFact>,
        hop_ends: &Sorter<HopEnd>,
        slot_requests: &Sorter<SlotRequest>,
    ) -> io::Result<()> {
        let receive = |_, message: Vec<u8>| match message.first() {
            Some(id) if *id == hop_ends.id => hop_ends.receive_run(&message),
            _ => slot_requests.receive_run(&message),
        };
        self.mesh.exchange(receive, |outbox| {
            run_tasks(
                self.count_threads(),
                bucket_facts.list_partitions(self.mesh).into_iter(),
                |partitions| {
                    let (mut ends, mut slots) =
                        (hop_ends.create_writer(outbox), slot_requests.create_writer(outbox));
                    for partition in partitions {
                        replay_partition(
                            self,
                            genesis,
                            books,
                            &bucket_facts,
                            partition,
                            &mut ends,
                            &mut slots,
                        )?;
                        ends.require_healthy().and(slots.require_healthy())?;
                    }
                    ends.finish().and(slots.finish())
                },
            )
        })
    }

    fn match_receipts(&self, hop_ends: Sorter<HopEnd>) -> io::Result<()> {
        run_tasks(self.count_threads(), hop_ends.list_partitions(self.mesh).into_iter(), |partitions| {
            for partition in partitions {
                hop_ends.take_partition(partition)?.visit_groups(|ends| match_receipt(self, ends))?;
            }
            Ok(())
        })
    }

    fn check_order_rates(&self, requests: Sorter<SlotRequest>) -> io::Result<()> {
        run_tasks(self.count_threads(), requests.list_partitions(self.mesh).into_iter(), |partitions| {
            for partition in partitions {
                check_slots(self, requests.take_partition(partition)?)?;
            }
            Ok(())
        })
    }

    /// Returns the entries at those of `positions` whose blocks this machine has.
    pub(crate) fn find_entries(
        &self,
        input: &dyn CheckInput,
        positions: &[Position],
    ) -> io::Result<Vec<(Position, Entry)>> {
        let mut found = Vec::new();
        for (frame_index, frame) in (0..).zip(input.open_blocks()) {
            let bytes = frame?.into_bytes()?;
            let mut bytes = &bytes[..];
            let Ok(prefix) = BlockPrefix::deserialize(&mut bytes) else { continue };
            let block = find_own_block(self, frame_index, &prefix);
            if let Some(block) =
                block.filter(|block| positions.iter().any(|position| position.block == *block))
            {
                let decode = |index| Some((Position { block, index }, Entry::deserialize(&mut bytes).ok()?));
                found.extend(
                    (0..prefix.entry_count)
                        .map_while(decode)
                        .filter(|(position, _)| positions.contains(position)),
                );
            }
        }
        Ok(found)
    }
}
