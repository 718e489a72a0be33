//! `mojave control`.

use anyhow::{Context, Result, ensure};
use mojave_types::{AccountAction, AccountId, Amount, Answer, Operation, Query, RequestId, Restrictions};
use serde_json::json;

use crate::session::{NetworkArguments, Session, SignerArguments, parse_request_id};

/// Debit, restrict, freeze and close accounts as their controller
///
/// An account gets a controller from `mojave account open --controller` or `mojave account accept-controller`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Move available money from the account to its controller
    Debit {
        #[command(flatten)]
        target: Target,
        /// In minor units
        #[arg(long)]
        amount: Amount,
        /// Take what is available if that is less
        #[arg(long)]
        partial: bool,
    },
    /// End holds of the account's money
    VoidHolds {
        #[command(flatten)]
        target: Target,
        /// Only this hold, instead of all
        #[arg(long, value_name = "REQUEST_ID", value_parser = parse_request_id)]
        hold: Option<RequestId>,
    },
    /// Replace the account's restrictions
    Restrict {
        #[command(flatten)]
        target: Target,
        /// All that the account may not do from now on
        #[arg(long, value_name = "LIST", value_delimiter = ',', required = true)]
        block: Vec<Blocked>,
    },
    /// Freeze the account so that only the controller can unfreeze it, and stop the capture of its holds
    Freeze(Target),
    /// End any freeze; holds that remain can be captured again
    Unfreeze(Target),
    /// Freeze the account, void its holds and make transfers to it return; its balance and its escrows stay
    Close(Target),
    /// Undo a closure, but not its freeze
    Reopen(Target),
    /// Free the proceeds of the account's event once its escrow has ended, and pay the fee on them
    ReleaseEscrow {
        #[command(flatten)]
        target: Target,
        /// The number of the account's event
        #[arg(long = "event", value_name = "NUMBER")]
        event_number: u32,
    },
    /// Pass control to another account
    SetController {
        #[command(flatten)]
        target: Target,
        /// The new controller
        #[arg(long, value_name = "ACCOUNT")]
        to: String,
    },
    /// Show an account's controller and restrictions
    Show { account: String },
}

#[derive(clap::Args)]
struct Target {
    /// The controlled account: its id or one of its keys
    account: String,
    /// The controller's key
    #[arg(long, value_name = "KEY")]
    from: String,
    #[command(flatten)]
    signer: SignerArguments,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Blocked {
    Transfers,
    Purchases,
    Listings,
    Issuing,
    Nothing,
}

pub fn build_restrictions(blocked: &[Blocked]) -> Result<Restrictions> {
    ensure!(
        blocked.len() < 2 || !blocked.contains(&Blocked::Nothing),
        "--block nothing takes no other value"
    );
    Ok(Restrictions {
        blocks_transfers: blocked.contains(&Blocked::Transfers),
        blocks_purchases: blocked.contains(&Blocked::Purchases),
        blocks_listings: blocked.contains(&Blocked::Listings),
        blocks_issuing: blocked.contains(&Blocked::Issuing),
    })
}

/// A controller that does not exist could never act or be replaced.
pub fn resolve_controller(session: &Session, text: &str) -> Result<AccountId> {
    let id = session.names.resolve_account(text)?;
    ensure!(session.client.get_account(id).wait()?.is_some(), "the controller {id} does not exist");
    Ok(id)
}

fn show_controls(session: &Session, text: &str) -> Result<()> {
    let id = session.names.resolve_account(text)?;
    let account =
        session.client.get_account(id).wait()?.with_context(|| format!("account {id} does not exist"))?;
    let select = |answer| if let Answer::AccountControls(controls) = answer { Some(controls) } else { None };
    let controls = session.client.read_with(Query::AccountControls(id), select).wait();
    let Some(controls) = controls.context("cannot read the controls, which need protocol 5")? else {
        return session.options.print("controller  none", json!({ "controller": null }));
    };
    let Restrictions { blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing } =
        controls.restrictions;
    let names = [
        (blocks_transfers, "transfers"),
        (blocks_purchases, "purchases"),
        (blocks_listings, "listings"),
        (blocks_issuing, "issuing"),
    ];
    let names: Vec<_> =
        names.into_iter().filter_map(|(is_blocked, name)| is_blocked.then_some(name)).collect();
    let state = match (controls.is_closed, controls.is_freeze_locked) {
        (true, _) => "closed",
        (false, true) => "frozen until the controller unfreezes it",
        (false, false) if account.is_frozen => "frozen until its holder or the controller unfreezes it",
        (false, false) => "open",
    };
    let blocked = if names.is_empty() { "nothing".to_owned() } else { names.join(",") };
    let text = format!("controller  {}\nblocked     {blocked}\nstate       {state}", controls.controller);
    let mut json = json!(controls);
    json["is_frozen"] = json!(account.is_frozen);
    session.options.print(text, json)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let session = arguments.network.connect()?;
    let (target, action) = match arguments.command {
        Command::Show { account } => return show_controls(&session, &account),
        Command::Debit { target, amount, partial } => {
            let account = session.names.resolve_account(&target.account)?;
            let operation = Operation::DebitAccount { account, amount, allows_partial: partial };
            return target.signer.execute(&session, &target.from, operation);
        }
        Command::VoidHolds { target, hold } => (target, AccountAction::VoidHolds { hold }),
        Command::Restrict { target, block } => {
            (target, AccountAction::Restrict { restrictions: build_restrictions(&block)? })
        }
        Command::Freeze(target) => (target, AccountAction::Freeze),
        Command::Unfreeze(target) => (target, AccountAction::Unfreeze),
        Command::Close(target) => (target, AccountAction::Close),
        Command::Reopen(target) => (target, AccountAction::Reopen),
        Command::ReleaseEscrow { target, event_number } => {
            (target, AccountAction::ReleaseEscrow { event_number })
        }
        Command::SetController { target, to } => {
            (target, AccountAction::SetController { controller: resolve_controller(&session, &to)? })
        }
    };
    ensure!(
        !target.signer.unique_reference,
        "--unique-reference applies only to a debit; the other actions may be repeated"
    );
    let account = session.names.resolve_account(&target.account)?;
    target.signer.execute(&session, &target.from, Operation::ControlAccount { account, action })
}
