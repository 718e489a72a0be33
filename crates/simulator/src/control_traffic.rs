//! Draws the requests of `docs/controls.md`. The accounts that rotate keys accept a controller, and so hold, freeze and
//! spend under it.

use mojave_crypto::SecretKey;
use mojave_types::testing::derive_key;
use mojave_types::{AccountAction, AccountId, Network, Operation, Restrictions};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use crate::setup::{ACCOUNT_COUNT, get_account_id, get_key_name, get_recovery_key_name};

/// The account to which the registrar passes control.
const DELEGATE_INDEX: usize = 2;

fn draw_restrictions(rng: &mut ChaCha20Rng) -> Restrictions {
    let [blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing] =
        [(); 4].map(|()| rng.random_bool(0.4));
    Restrictions { blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing }
}

/// Returns a sender, its key and its operation. Of the four targets, the last two exist only once they are opened.
pub fn draw_control_request(network: &Network, rng: &mut ChaCha20Rng) -> (AccountId, SecretKey, Operation) {
    let index = rng.random_range(ACCOUNT_COUNT - 2..ACCOUNT_COUNT + 2);
    let (account, registrar) = (get_account_id(index), network.genesis.registrar);
    let controller = if rng.random_bool(0.8) { registrar } else { get_account_id(DELEGATE_INDEX) };
    let build_action = |action| Operation::ControlAccount { account, action };
    let operation = match rng.random_range(0..16) {
        0..5 if index < ACCOUNT_COUNT => {
            return (account, derive_key(&get_recovery_key_name(index)), Operation::AcceptController);
        }
        0..5 => {
            let (key, restrictions) = (derive_key("wallet").public_key(), draw_restrictions(rng));
            Operation::OpenControlledAccount { account, key, controller, restrictions, recovery_key: None }
        }
        5..8 => Operation::DebitAccount {
            account,
            amount: rng.random_range(0..2500),
            allows_partial: rng.random(),
        },
        8 => build_action(AccountAction::VoidHolds { hold: None }),
        9 => build_action(AccountAction::Restrict { restrictions: draw_restrictions(rng) }),
        10 => build_action(AccountAction::Freeze),
        11 => build_action(AccountAction::Unfreeze),
        12 | 13 => build_action(AccountAction::Close),
        14 => build_action(AccountAction::Reopen),
        _ => build_action(AccountAction::SetController { controller }),
    };
    if rng.random_bool(0.85) {
        (registrar, derive_key("registrar"), operation)
    } else {
        (get_account_id(DELEGATE_INDEX), derive_key(&get_key_name(DELEGATE_INDEX, 0)), operation)
    }
}
