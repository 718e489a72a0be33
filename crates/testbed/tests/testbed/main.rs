//! Tests of the workload format. The tests of whole runs are in the `mojave` crate, which has the binary.

#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;

use mojave_testbed::workload::{ShardSelector, Workload};
use mojave_types::WALLET_ROW_BYTES;

const WORKLOAD: &str = r#"
name = "test"
seed = 5
network = { shards = 4, validators_per_shard = 7 }
population = { wallets = 100, initial_balance = 1000, zipf_exponent = 0 }
promoters = [
    { name = "a", accounts = 30, tickets = 100, placement = "one_shard", extra_state_bytes = 1000 },
    { name = "b", accounts = 3, tickets = 2, placement = "one_bucket", extra_state_bytes = 0 },
    { name = "c", accounts = 50, tickets = 0, placement = "hashed", extra_state_bytes = 0 },
]
faults = [{ at_s = 0.5, duration_s = 1, shard = 3, validators = 2, kind = "wipe_disk" }]
moves = [{ at_s = 1, promoter = "b" }]
[[phases]]
duration_s = 2.5
rate_start = 0
rate_end = 100
promoter_share_end = { a = 0.5 }
background_mix = { read = 1 }
promoter_mix = { purchase = 1 }
"#;

#[test]
fn every_workload_in_the_repository_is_valid() {
    let entries = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension().unwrap() == "toml");
    let names: Vec<String> = paths.map(|path| Workload::load(&path).unwrap().name).collect();
    assert!(names.iter().any(|name| name == "on-sale"), "{names:?}");
}

#[test]
fn omitted_keys_have_their_defaults() {
    let mut workload = Workload::parse(WORKLOAD).unwrap();
    assert_eq!(workload.phases[0].get_shares("a"), (0.0, 0.5));
    assert_eq!(workload.faults[0].shard, ShardSelector::Number(3));
    assert!(workload.planner.enabled && workload.build_links().unwrap().get_link(0).is_none());
    workload.scale_rates(2.0).unwrap();
    assert_eq!(workload.estimate_request_count(), 250.0);
}

#[test]
fn promoters_are_placed_as_asked() {
    let workload = Workload::parse(WORKLOAD).unwrap();
    let population = workload.build_population();
    let get_accounts = |index| &population.promoter_accounts[workload.get_account_range(index)];
    let list_distinct = |index, modulus| -> BTreeSet<u16> {
        get_accounts(index).iter().map(|account| account.bucket.0 % modulus).collect()
    };
    assert_eq!(list_distinct(0, 4096).len(), 30);
    assert!(list_distinct(0, 4).len() == 1 && !list_distinct(0, 4).contains(&0));
    assert_eq!(list_distinct(1, 4096).len(), 1);
    assert_eq!(list_distinct(2, 4).len(), 4);
    let ticket_counts: Vec<u32> = get_accounts(0).iter().map(|account| account.ticket_count).collect();
    assert_eq!(ticket_counts, [[4; 10].as_slice(), &[3; 20]].concat());
    let extra_count = population.count_extra_wallets(get_accounts(0)[0].bucket);
    assert_eq!(u64::from(extra_count), 1000_u64.div_ceil(WALLET_ROW_BYTES));
}

#[test]
fn processes_are_in_the_site_of_their_index() {
    let text = WORKLOAD
        .replace("seed = 5", "seed = 5\ngateways.count = 5\nwan.site_rtts_ms = [[1, 20], [20, 2]]")
        .replace("shard = 3, validators = 2", "site = 1");
    let workload = Workload::parse(&text).unwrap();
    let links = workload.build_links().unwrap();
    assert_eq!([2, 3].map(|index| links.get_link(index).unwrap().to_string()), ["1/20@0,0,0", "20/2@1,0,0"]);
    assert!(workload.list_gateway_faults().iter().map(|fault| fault.gateway).eq([1, 3]));
    assert!(
        Workload::parse(&text.replace("wipe_disk", "withhold")).unwrap().list_gateway_faults().is_empty()
    );
    let error = Workload::parse(&text.replace("site = 1", "site = 2")).unwrap_err();
    assert!(format!("{error:#}").contains("site must be below the number of sites (2), got 2"), "{error:#}");
}

#[test]
fn errors_name_the_key_and_the_value() {
    let cases = [
        ("shard = 7", "shard = 6", "validators_per_shard must be 3f+1 (4, 7, 10, ... 31), got 6"),
        ("shards = 4", "shards = 0", "network.shards must be 1 to 4096, got 0"),
        ("wallets = 100", "wallets = 0", "population.wallets must be at least 1"),
        ("balance = 1000", "balance = 9000000000000000000", "exceed the maximum supply"),
        ("rate_end = 100", "rate_end = nan", "phases[0]: rate_end must be 0 to"),
        ("rate_end = 100", "rate_ends = 100", "unknown field `rate_ends`"),
        ("duration_s = 2.5", "duration_s = 0", "the total of duration_s must be above 0"),
        ("{ a = 0.5 }", "{ a = 0.5, b = 0.6 }", "the total of promoter_share_end must be at most 1, got 1.1"),
        ("{ a = 0.5 }", "{ d = 0.5 }", "no [[promoters]] table has the name \"d\""),
        ("purchase = 1", "checkout = 1", "promoter_mix.checkout needs hold_ms"),
        ("purchase = 1", "purchase = 0", "promoter_mix needs a weight above 0"),
        ("read = 1", "read = -1", "the weights of background_mix"),
        ("name = \"b\"", "name = \"a\"", "the promoter name \"a\" is repeated"),
        ("shard = 3", "shard = 4", "faults[0]: shard must be below network.shards (4), got 4"),
        ("shard = 3", "shard = \"cold\"", "shard must be a shard number"),
        (
            "validators = 2",
            "validators = 8",
            "validators must be at most network.validators_per_shard (7), got 8",
        ),
        (
            "rate_start = 0",
            "rate_start = 0\nbot_rate = 5",
            "bot_accounts must be at least 1 if bot_rate is above 0",
        ),
        (
            "rate_start = 0",
            "rate_start = 0\nbot_accounts = 4294967295",
            "population.wallets and bot_accounts",
        ),
        (
            "seed = 5",
            "seed = 5\ngateway_faults = [{ at_s = 1, duration_s = 1, gateway = 0 }]",
            "below gateways.count (0), got 0",
        ),
        ("shard = 3", "site = 0", "either `site`, or both `shard` and `validators`"),
        ("shard = 3, validators = 2", "site = 0", "faults[0]: site needs wan.site_rtts_ms"),
        (
            "seed = 5",
            "seed = 5\nwan = { rtt_ms = 5, site_rtts_ms = [[1]] }",
            "rtt_ms or site_rtts_ms, got both",
        ),
        (
            "seed = 5",
            "seed = 5\nwan.site_rtts_ms = []",
            "wan.site_rtts_ms: there must be 1 to 16 rows, got 0",
        ),
        ("seed = 5", "seed = 5\nwan.site_rtts_ms = [[1, 2], [2]]", "row 1 must have 2 values, got 1"),
        ("seed = 5", "seed = 5\nwan.site_rtts_ms = [[1, 2], [3, 1]]", "must be equal, got 3 and 2"),
        ("seed = 5", "seed = 5\nwan.site_rtts_ms = [[nan]]", "must be 0 to 60000 ms, got NaN"),
        ("wipe_disk", "melt", "unknown variant `melt`"),
        ("seed = 5", "seed = 5\nparameters = { fee = 1 }", "invalid [parameters]"),
    ];
    for (original, replacement, expected) in cases {
        let message = format!("{:#}", Workload::parse(&WORKLOAD.replace(original, replacement)).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}
