//! `mojave bench`.

use std::path::Path;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

const ON_SALE_SMALL: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/on-sale-small.toml");

fn write_workload(directory: &Path, duration_s: u32, faults: &[(f64, f64, &str, &str)]) {
    let mut text = format!(
        r#"
        name = "test"
        seed = 1
        network = {{ shards = 2, validators_per_shard = 4 }}
        population = {{ wallets = 2000, initial_balance = 1_000_000, zipf_exponent = 0.8 }}
        promoters = [{{ name = "a", accounts = 4, tickets = 5000, placement = "one_shard", extra_state_bytes = 9_000_000 }}]
        planner = {{ enabled = false }}
        wan = {{ rtt_ms = 20, jitter_ms = 2, loss_percent = 0 }}
        [[phases]]
        duration_s = {duration_s}
        rate_start = 300
        rate_end = 300
        promoter_share_start = {{ a = 0.4 }}
        promoter_share_end = {{ a = 0.4 }}
        promoter_mix = {{ purchase = 55, payment = 15, refund = 20, redeem = 10 }}
        background_mix = {{ transfer = 70, resale = 5, ticket_transfer = 5, read = 20 }}
        duplicate_fraction = 0.05
        double_spend_fraction = 0.02
        invalid_fraction = 0.02
        "#
    );
    for (at_s, duration_s, shard, kind) in faults {
        text += &format!(
            "[[faults]]\nat_s = {at_s}\nduration_s = {duration_s}\nshard = '{shard}'\nvalidators = 1\nkind = '{kind}'\n"
        );
    }
    std::fs::write(directory.join("workload.toml"), text).unwrap();
}

fn get_seat_counts(report: &Value) -> [u64; 4] {
    ["sold_to_fans", "sold_to_bots", "held", "available"].map(|name| report["seats"][name].as_u64().unwrap())
}

fn replace_in_workload(directory: &Path, original: &str, replacement: &str) {
    let path = directory.join("workload.toml");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(original, replacement)).unwrap();
}

fn append_to_workload(directory: &Path, text: &str) {
    let path = directory.join("workload.toml");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + text).unwrap();
}

/// Returns the report of a run that passed with nothing unresolved and left only `report.json` behind.
fn run_bench(directory: &Path, workload_path: &str) -> Value {
    let _machine = lock_machine();
    let file_count = directory.read_dir().unwrap().count();
    let summary = expect_success(directory, &["bench", workload_path, "--report", "report.json"]);
    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.join("report.json")).unwrap()).unwrap();
    assert_eq!(report["check"]["passed"], true, "{summary}");
    assert_eq!(report["requests"]["unresolved"], 0, "{summary}");
    assert_eq!(directory.read_dir().unwrap().count(), file_count + 1);
    report
}

fn run_checkouts(hold_ms: u32) -> Value {
    let directory = tempfile::tempdir().unwrap();
    write_workload(directory.path(), 6, &[]);
    append_to_workload(directory.path(), "[[moves]]\nat_s = 2\npromoter = 'a'\n");
    let path = directory.path().join("workload.toml");
    let text = (std::fs::read_to_string(&path).unwrap())
        .replace(
            "tickets = 5000",
            &format!("tickets = 600, hold_ms = {hold_ms}, max_tickets_per_account = 4"),
        )
        .replace("purchase = 55", "checkout = 300, purchase = 20");
    std::fs::write(path, text).unwrap();
    run_bench(directory.path(), "workload.toml")
}

#[test]
fn checkouts_pass_while_expiry_races_confirmation_across_a_move() {
    // A confirmation takes at least 100 ms, so some are late even on an idle machine.
    let report = run_checkouts(160);
    for reason in ["hold_not_found", "ticket_limit_exceeded"] {
        assert!(report["reasons"][reason].as_u64() > Some(0), "no request was rejected as {reason}");
    }
    // On a busy machine all may be late, so longer holds follow until one is in time.
    let mut reports = std::iter::once(report).chain([640, 2560].into_iter().map(run_checkouts));
    let has_confirmation =
        reports.any(|report| report["requests"]["confirmed_checkouts"].as_u64().unwrap() > 0);
    assert!(has_confirmation, "no confirmation settled with a hold_ms of up to 2560");
}

#[test]
fn carts_and_split_payments_pass_across_a_move() {
    let directory = tempfile::tempdir().unwrap();
    write_workload(directory.path(), 4, &[]);
    append_to_workload(directory.path(), "[[moves]]\nat_s = 1\npromoter = 'a'\n");
    replace_in_workload(directory.path(), "purchase = 55", "cart = 200, purchase = 55");
    replace_in_workload(directory.path(), "transfer = 70", "split_payment = 30, transfer = 70");
    let report = run_bench(directory.path(), "workload.toml");
    assert!(report["latency_ms"]["cart"]["count"].as_u64() > Some(200), "{}", report["latency_ms"]);
    assert_eq!(get_seat_counts(&report).iter().sum::<u64>(), 5000);
}

#[test]
fn on_sale_small_passes_with_a_move_by_the_planner() {
    let report = run_bench(tempfile::tempdir().unwrap().path(), ON_SALE_SMALL);
    let get_count = |name: &str| report["requests"][name].as_u64().unwrap();
    let parts = ["settled", "rejected", "invalid", "reads"].map(get_count);
    assert!(parts.iter().all(|count| *count > 0), "{parts:?}");
    assert_eq!(get_count("offered"), parts.iter().sum::<u64>());
    assert!((49_000..51_500).contains(&get_count("offered")));
    assert!(report["check"]["requests_checked"].as_u64().unwrap() >= get_count("settled"));
    let timeline = report["timeline"].as_array().unwrap();
    assert_eq!(
        timeline.iter().map(|row| row["settled"].as_u64().unwrap()).sum::<u64>(),
        get_count("settled")
    );
    for kind in ["all", "commit", "saved", "transfer", "purchase", "read"] {
        // No answer is faster than the emulated round trip.
        assert!(report["latency_ms"][kind]["p50"].as_f64().unwrap() >= 50.0, "{kind}");
    }
    assert!(report["moves"].as_array().unwrap().iter().any(|moved| moved["initiator"] == "planner"));
}

#[test]
fn every_fault_kind_is_exercised_and_recovered_from() {
    let directory = tempfile::tempdir().unwrap();
    let faults = [
        (0.5, 2.0, "all", "equivocate"),
        (3.0, 7.0, "migration_source", "corrupt_snapshot"),
        (3.0, 5.0, "migration_destination", "kill"),
        (11.0, 1.0, "hot", "pause"),
        (13.0, 1.0, "1", "wipe_disk"),
        (13.0, 1.0, "control", "restore_old_disk"),
        (18.0, 1.0, "1", "partition"),
        (20.0, 2.0, "all", "withhold"),
    ];
    write_workload(directory.path(), 23, &faults);
    let report = run_bench(directory.path(), "workload.toml");
    for (index, (.., kind)) in faults.into_iter().enumerate() {
        let fault = &report["faults"][index];
        assert!(
            fault["kind"] == kind && fault["exercised"] == true && fault["recovery_ms"].is_u64(),
            "{fault}"
        );
    }
    assert_eq!(report["moves"][0]["initiator"], "operator");
}

/// Returns a running bench and its children, of which 2 validators are paused.
fn start_with_paused_validators(directory: &Path) -> (Background, Vec<u32>) {
    write_workload(directory, 600, &[(0.0, 600.0, "all", "pause")]);
    let mut bench = Background::start(directory, &["bench", "workload.toml"]);
    bench.read_until("Running test");
    let children = bench.list_children();
    assert_eq!(children.len(), 9, "8 validators and the archiver");
    wait_until("2 are paused", || {
        children.iter().filter(|pid| read_process_state(**pid) == Some('T')).count() == 2
    });
    (bench, children)
}

#[test]
fn ctrl_c_leaves_no_child_and_no_data() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let (mut bench, children) = start_with_paused_validators(directory.path());
    send_signal(bench.child.id(), Signal::INT);
    let (has_succeeded, output) = bench.wait();
    assert!(!has_succeeded && output.contains("interrupted"), "{output}");
    assert!(children.iter().all(|pid| read_process_state(*pid).is_none()));
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}

#[test]
fn children_die_with_a_killed_launcher() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let (bench, children) = start_with_paused_validators(directory.path());
    send_signal(bench.child.id(), Signal::KILL);
    wait_until("all children have exited", || children.iter().all(|pid| read_process_state(*pid).is_none()));
}

#[test]
fn an_unexpected_exit_fails_the_run_and_keeps_the_logs() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let (mut bench, children) = start_with_paused_validators(directory.path());
    send_signal(children[0], Signal::KILL);
    let (has_succeeded, output) = bench.wait();
    assert!(!has_succeeded && output.contains("exited unexpectedly (signal: 9"), "{output}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 2);
}

#[test]
fn bad_arguments_fail_before_the_network_starts() {
    let directory = tempfile::tempdir().unwrap();
    expect_failure(directory.path(), &["bench", "absent.toml"], "cannot read the workload absent.toml");
    expect_failure(
        directory.path(),
        &["bench", ON_SALE_SMALL, "--rate-scale", "0"],
        "must be above 0, got 0",
    );
    expect_failure(
        directory.path(),
        &["bench", ON_SALE_SMALL, "--report", "a/b.json"],
        "cannot write a/b.json",
    );
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn bots_are_checked_and_left_out_of_the_counts() {
    let directory = tempfile::tempdir().unwrap();
    write_workload(directory.path(), 3, &[]);
    append_to_workload(
        directory.path(),
        "bot_rate = 1000\nbot_accounts = 5\nbot_bad_signature_fraction = 0.2\nbot_duplicate_fraction = 0.2",
    );
    let report = run_bench(directory.path(), "workload.toml");
    let get_count = |name: &str| report["requests"][name].as_u64().unwrap();
    assert!((2700..3300).contains(&get_count("bot_requests")), "{}", report["requests"]);
    assert!((780..1100).contains(&get_count("offered")), "{}", report["requests"]);
    assert!(report["check"]["requests_checked"].as_u64().unwrap() > 2700, "{}", report["check"]);
    let [fans, bots, held, available] = get_seat_counts(&report);
    assert!(fans > 0 && bots > 0 && held == 0 && fans + bots + available == 5000, "{}", report["seats"]);
}

#[test]
fn requests_through_gateways_follow_an_added_shard() {
    let directory = tempfile::tempdir().unwrap();
    write_workload(directory.path(), 15, &[]);
    replace_in_workload(directory.path(), "enabled = false", "enabled = true");
    append_to_workload(
        directory.path(),
        "[gateways]\ncount = 1\n[[reconfigurations]]\nat_s = 1\nkind = 'add_shard'",
    );
    let report = run_bench(directory.path(), "workload.toml");
    assert_eq!(report["requests"]["client_invalid_replies"], 0, "{}", report["requests"]);
}

#[test]
fn requests_through_gateways_outlive_the_loss_of_one() {
    let directory = tempfile::tempdir().unwrap();
    write_workload(directory.path(), 5, &[]);
    append_to_workload(
        directory.path(),
        "bot_rate = 300\nbot_accounts = 2\n[gateways]\ncount = 2\n[[gateway_faults]]\nat_s = 2\nduration_s = 1\ngateway = 0",
    );
    let report = run_bench(directory.path(), "workload.toml");
    let get_count = |name: &str| report["requests"][name].as_u64().unwrap();
    assert!(get_count("settled") > 900 && get_count("client_resends") > 0, "{}", report["requests"]);
    assert_eq!(get_count("client_invalid_replies"), 0);
    assert!(report["gateway_faults"][0]["ended_s"].as_f64().unwrap() >= 3.0, "{}", report["gateway_faults"]);
    // The gateways see the emulated round trip, and answer only with the final outcome.
    let latencies = &report["latency_ms"];
    assert!(latencies["all"]["p50"].as_f64().unwrap() >= 20.0 && latencies["saved"] == latencies["all"]);
    assert!(report["timeline"][1]["cpu_busy_percent"].as_f64().unwrap() > 0.0);
}

#[test]
fn availability_reads_are_reported_apart_and_checked() {
    let directory = tempfile::tempdir().unwrap();
    write_workload(directory.path(), 4, &[]);
    append_to_workload(directory.path(), "availability_read_rate = 1000\n[gateways]\ncount = 1");
    let report = run_bench(directory.path(), "workload.toml");
    let get_count = |name: &str| report["requests"][name].as_u64().unwrap();
    assert!((3600..4400).contains(&get_count("availability_reads")), "{}", report["requests"]);
    assert_eq!(report["latency_ms"]["availability"]["count"], get_count("availability_reads"));
    assert!(get_count("checked_availability_reads") > 0 && get_count("failed_availability_reads") == 0);
    assert!(get_count("offered") < 2000, "{}", report["requests"]);
    // A read takes two emulated round trips.
    assert!(report["max_availability_age_ms"].as_u64().unwrap() >= 20);
}

#[test]
fn colluding_validator_and_faulty_client_leave_nothing_unresolved() {
    let directory = tempfile::tempdir().unwrap();
    write_workload(directory.path(), 5, &[(0.5, 4.0, "all", "collude"), (0.5, 4.0, "all", "faulty_client")]);
    let report = run_bench(directory.path(), "workload.toml");
    let faults = report["faults"].as_array().unwrap();
    assert!(faults.len() == 2 && faults.iter().all(|fault| fault["exercised"] == true), "{faults:?}");
}

#[test]
fn a_sale_reports_its_seats_and_the_latencies_of_decisions_and_of_the_background() {
    let directory = tempfile::tempdir().unwrap();
    write_workload(directory.path(), 3, &[]);
    replace_in_workload(directory.path(), "extra_state_bytes = 9_000_000", "hold_ms = 4000");
    replace_in_workload(directory.path(), "payment = 15, refund = 20, redeem = 10", "checkout = 5");
    replace_in_workload(directory.path(), "a = 0.4", "a = 0.8");
    let report = run_bench(directory.path(), "workload.toml");
    let [fans, bots, held, available] = get_seat_counts(&report);
    assert!(fans > 0 && bots == 0 && fans + held + available == 5000, "{}", report["seats"]);
    let get_figure = |series: &str, name: &str| report["latency_ms"][series][name].as_f64().unwrap();
    assert!((90.0..200.0).contains(&get_figure("background", "count")), "{}", report["latency_ms"]);
    assert_eq!(get_figure("decided", "count"), get_figure("all", "count"));
    // A third of the writes are purchases from another shard, which are decided one hop before they settle.
    let sum_percentiles =
        |series| ["p50", "p90", "p99"].map(|name| get_figure(series, name)).iter().sum::<f64>();
    let [saved, decided, all] = ["saved", "decided", "all"].map(sum_percentiles);
    assert!(saved < decided && decided < all, "{}", report["latency_ms"]);
}

#[test]
fn the_fault_of_a_site_takes_its_validators_and_gateways() {
    let directory = tempfile::tempdir().unwrap();
    write_workload(directory.path(), 6, &[]);
    let sites = "site_rtts_ms = [[0, 30, 30, 40], [30, 0, 30, 40], [30, 30, 0, 40], [40, 40, 40, 0]]";
    replace_in_workload(directory.path(), "rtt_ms = 20", sites);
    append_to_workload(
        directory.path(),
        "[gateways]\ncount = 3\n[[faults]]\nat_s = 1\nduration_s = 1\nsite = 2\nkind = 'pause'\n\
         [[faults]]\nat_s = 3\nduration_s = 1\nsite = 1\nkind = 'kill'",
    );
    let report = run_bench(directory.path(), "workload.toml");
    for (index, (site, kind)) in [(2, "pause"), (1, "kill")].into_iter().enumerate() {
        let (fault, gateway_fault) = (&report["faults"][index], &report["gateway_faults"][index]);
        assert_eq!(fault["validators"], serde_json::json!([format!("0-{site}"), format!("1-{site}")]));
        assert!(fault["exercised"] == true && fault["recovery_ms"].is_u64(), "{fault}");
        assert!(gateway_fault["gateway"] == site && gateway_fault["kind"] == kind, "{gateway_fault}");
    }
    // A certificate needs a round trip to two other sites.
    assert!(report["latency_ms"]["commit"]["p50"].as_f64().unwrap() >= 30.0, "{}", report["latency_ms"]);
}
