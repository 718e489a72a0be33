//! Runs one test under both procedures of a restore.

use super::*;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Procedure {
    /// `mojave restore --nonces`, under protocol 4.
    Entries,
    /// `mojave restore plan`, under the newest protocol.
    Execution,
}

/// Declares two tests for each function that takes a [`Procedure`].
macro_rules! test_each_procedure {
    ($($name:ident,)*) => {$(
        mod $name {
            #[test]
            fn by_entries() {
                let _lock = super::lock_machine();
                super::$name(super::Procedure::Entries);
            }

            #[test]
            fn by_execution() {
                let _lock = super::lock_machine();
                super::$name(super::Procedure::Execution);
            }
        }
    )*};
}
pub(super) use test_each_procedure;

impl Procedure {
    /// Starts a network with wallets, and its archiver. `settings` are lines of the hosts file.
    pub fn create_fixture(self, settings: &str) -> Fixture {
        match self {
            Self::Entries => Fixture::create_with_wallets_and_settings(settings),
            Self::Execution => Fixture::create_for_execution(settings),
        }
    }

    /// Returns the fixture of a stopped network whose archive has all its blocks.
    pub fn create_stopped(self) -> Fixture {
        let mut fixture = self.create_fixture("");
        fixture.settle_transfer(0, 1);
        fixture.stop_archived_network();
        fixture
    }
}

impl Fixture {
    fn has_checkpoints(&self) -> bool {
        self.client.network().genesis.protocol_version.get_config().has_checkpoints
    }

    pub(super) fn restore_all_hosts(&self, options: &str) -> serde_json::Value {
        if self.has_checkpoints() {
            self.restore_network(&[1, 2, 3, 4], options)
        } else {
            self.restore_hosts(1..=4, options)
        }
    }

    pub(super) fn assert_restore_fails(&self, expected: &str) {
        if self.has_checkpoints() {
            self.assert_plan_fails("", expected);
        } else {
            self.deployment.assert_command_fails(&self.prepare_restore("h1"), expected);
        }
    }
}
