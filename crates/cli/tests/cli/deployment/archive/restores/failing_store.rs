//! `mojave restore plan` on an S3 store that fails.

use std::process::{Output, Stdio};

use super::*;

impl Fixture {
    /// Consents to any loss, so only the plan's own checks can refuse one.
    fn run_plan_on_test_store(&self) -> Output {
        let start_command = |line: &str| {
            let mut command = create_command(&self.get_path(""), &Vec::from_iter(line.split(' ')));
            command.envs(self.list_variables()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
        };
        let hosts = [1, 2, 3, 4].map(|host| start_command(&format!("restore --directory h{host}")));
        let plan = start_command("restore plan --directory h1 --max-discarded-blocks 1000");
        let output = plan.wait_with_output().unwrap();
        for mut host in hosts {
            if !output.status.success() {
                host.kill().unwrap();
            }
            host.wait_with_output().unwrap();
        }
        output
    }
}

#[test]
fn store_that_is_slow_or_unreadable_is_not_taken_for_the_end_of_the_inputs() {
    let _lock = lock_machine();
    let mut fixture = Fixture {
        test_store: Some(TestStore::start().unwrap()),
        ..Fixture::create_with_settings(false, by_execution::FREQUENT_SNAPSHOTS)
    };
    fixture.restart_hosts(true);
    fixture.restart_archiver("");
    fixture.pay_until_sealed();
    let mut verification = create_command(&fixture.get_path(""), &["archive", "verify", "--network", "h1"]);
    let output = verification.args(["--wait", "120"]).envs(fixture.list_variables()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    fixture.stop_archived_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    let store = fixture.test_store.as_ref().unwrap();
    for faults in [
        Faults { refuses_listings: true, ..Faults::default() },
        Faults { offline_name_part: Some("/inputs/".into()), ..Faults::default() },
    ] {
        store.lock().faults = faults;
        let output = fixture.run_plan_on_test_store();
        let network = mojave_node::load_network(fixture.get_path("h1/genesis.json")).unwrap();
        assert_eq!((output.status.success(), network.get_generation()), (false, 0), "{output:?}");
    }
    store.lock().faults = Faults { latency: Duration::from_millis(100), ..Faults::default() };
    let output = fixture.run_plan_on_test_store();
    assert!(output.status.success(), "{output:?}");
    store.lock().faults = Faults::default();
    fixture.start_restored_network();
    // The restored records are sealed again, and the resends must find them there.
    fixture.pay_until_sealed();
    fixture.assert_history_is_complete();
}
