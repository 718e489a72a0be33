//! An index of random traffic has every entry, and agrees with the ledger on each ticket.

use std::sync::Arc;
use std::time::{Duration, Instant};

use mojave_client::ClientError;
use mojave_indexer::{BlockSource, DatabaseLocation, HoldingState, IndexReader, IndexWriter, Indexer};
use mojave_types::*;

use super::{Run, STEP_COUNT, get_seed_count};

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(300);

struct Logs(Vec<Vec<CertifiedBlock>>);

impl BlockSource for Logs {
    fn fetch_blocks(&self, shard: ShardId, height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        let blocks = self.0[shard.index()].get(height.0 as usize - 1..).filter(|blocks| !blocks.is_empty());
        blocks.map(<[_]>::to_vec).ok_or_else(|| {
            std::thread::sleep(Duration::from_millis(5));
            ClientError::Timeout { last_refusal: None }
        })
    }

    fn fetch_newest_header(&self, shard: ShardId) -> Option<BlockHeader> {
        Some(self.0[shard.index()].last()?.certificate.header.clone())
    }
}

/// Indexes all blocks so far, and returns once the index has them.
fn update_index(run: &Run, location: &DatabaseLocation) -> IndexReader {
    let logs = run.test.shards.iter().map(|shard| {
        Vec::from_iter(shard.blocks.iter().map(|block| CertifiedBlock {
            certificate: Certificate {
                header: block.header.clone(),
                descendants: Vec::new(),
                signers: ValidatorSet(0),
                signatures: Vec::new(),
            },
            events: block.events.clone(),
            entries: block.entries.iter().collect(),
        }))
    });
    let logs = Arc::new(Logs(logs.collect()));
    let _indexer = Indexer::start(logs.clone(), IndexWriter::open(location, &run.test.network).unwrap());
    let (reader, started_at) =
        (IndexReader::open(location.clone(), &run.test.network).unwrap(), Instant::now());
    let list_heights =
        || Vec::from_iter(reader.get_status().unwrap().shards.iter().map(|shard| shard.height.0));
    while list_heights() != Vec::from_iter(logs.0.iter().map(|blocks| blocks.len() as u64)) {
        assert!(started_at.elapsed() < TEST_TIMEOUT, "the index stays at the heights {:?}", list_heights());
        std::thread::sleep(Duration::from_millis(5));
    }
    reader
}

#[test]
fn index_orders_the_hops_of_carts_and_follows_their_tickets_across_restarts() {
    let mut settlement_count = 0;
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        let (mut run, directory) = (Run::with_sales(seed), tempfile::tempdir().unwrap());
        let location = DatabaseLocation::Sqlite(directory.path().join("index.sqlite"));
        for _ in 0..4 {
            (0..STEP_COUNT / 4).for_each(|_| run.run_step());
            update_index(&run, &location);
        }
        run.test.drain();
        let reader = update_index(&run, &location);

        let mut amounts_in_transit = std::collections::BTreeMap::<RequestKey, i64>::new();
        for indexed in reader.list_changes(None, 1_000_000).unwrap().entries {
            let amount = amounts_in_transit.entry(indexed.entry.key).or_default();
            *amount -= indexed.entry.balance_change;
            assert!(*amount >= 0, "{indexed:?} precedes its debit");
            if let Some(&CartReceipt::LegRefusal { code, .. }) = indexed.get_cart_receipt() {
                assert_eq!(
                    (indexed.get_kind(), indexed.get_status()),
                    (Some("leg_refusal"), ("rejected", Some(code)))
                );
            }
            settlement_count +=
                u32::from(matches!(indexed.get_cart_receipt(), Some(CartReceipt::Settlement { .. })));
        }
        for event in [run.test.get_genesis_event(), EventId { issuer: run.accounts[2], number: 1 }] {
            for holding in reader.list_holdings(event, None, 10_000).unwrap().holdings {
                let state = run.test.get_ticket_state(holding.holder, TicketId { event, seat: holding.seat });
                let is_equal = match holding.state {
                    HoldingState::Held => state == Some(TicketState::Held),
                    HoldingState::Listed | HoldingState::Reserved => {
                        state == Some(TicketState::Listed { price: holding.listed_price })
                    }
                    HoldingState::Redeemed => {
                        matches!(state, Some(TicketState::Redeemed | TicketState::Scanned { .. }))
                    }
                    HoldingState::Returned => matches!(state, None | Some(TicketState::Void)),
                    HoldingState::InFlight => false,
                };
                assert!(is_equal, "the index has {holding:?}, and the ledger {state:?}");
            }
        }
    }
    assert!(settlement_count > 0);
}
