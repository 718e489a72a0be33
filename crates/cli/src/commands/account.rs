//! `mojave account`.

use anyhow::{Context, Result, ensure};
use mojave_crypto::PublicKey;
use mojave_node::deployment::refuse_derived_keys;
use mojave_types::{AccountId, Answer, Operation, Query};
use serde_json::json;

use super::control::{Blocked, build_restrictions, resolve_controller};
use crate::session::{AccountKey, NetworkArguments, Session, SignerArguments};

/// Open, show, freeze and unfreeze accounts, and rotate their keys
///
/// A key is NAME for keys/NAME.key in the network directory, or the path of a key file. An account is its id
/// or one of its keys.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a key and have the registrar open an account for it
    Open {
        /// The key to create
        #[arg(value_name = "KEY")]
        name: String,
        /// Also create this recovery key, which can replace a lost or stolen key
        #[arg(long, value_name = "KEY")]
        recovery_key: Option<String>,
        /// The account that may debit, restrict, freeze and close it with `mojave control`
        #[arg(long, value_name = "ACCOUNT")]
        controller: Option<String>,
        /// What it may not do until its controller allows it
        #[arg(long, value_name = "LIST", value_delimiter = ',', requires = "controller")]
        block: Vec<Blocked>,
        /// The registrar's key
        #[arg(long, value_name = "KEY", default_value = "registrar")]
        from: String,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Show an account's balance and keys
    Show { account: String },
    /// Replace the account's key with a new one
    RotateKey {
        /// The key to create
        #[arg(value_name = "KEY")]
        new_key: String,
        /// Also replace the recovery key with this new key
        #[arg(long, value_name = "KEY")]
        recovery_key: Option<String>,
        /// The account's key or recovery key
        #[arg(long, value_name = "KEY")]
        from: String,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Stop the account from paying and selling; it still receives
    Freeze(OwnerArguments),
    /// Undo a freeze; this needs the recovery key if the account has one
    Unfreeze(OwnerArguments),
    /// Let the registrar debit, restrict, freeze and close the account, for good; this needs the recovery key if the account has one
    AcceptController(OwnerArguments),
}

#[derive(clap::Args)]
struct OwnerArguments {
    /// The account's key or recovery key
    #[arg(long, value_name = "KEY")]
    from: String,
    #[command(flatten)]
    signer: SignerArguments,
}

/// The keys are on disk before the request is sent, so an interruption cannot lose them.
fn create_keys(
    session: &Session,
    account: AccountId,
    name: &str,
    recovery_name: Option<&str>,
) -> Result<(PublicKey, Option<PublicKey>)> {
    ensure!(recovery_name != Some(name), "--recovery-key must differ from the key {name:?}");
    let create_key = |name| {
        let key = session.names.load_or_create_key(name, account)?;
        refuse_derived_keys(&session.client.network().genesis, &[(format!("key {name:?}"), key)])
            .map(|()| key)
    };
    Ok((create_key(name)?, recovery_name.map(create_key).transpose()?))
}

/// The answer to `Query::Account` has a released format, which shows a closure only as a freeze.
fn read_is_closed(session: &Session, id: AccountId) -> Result<bool> {
    let version = session.client.fetch_protocol_version(id)?;
    Ok(version >= mojave_types::ProtocolVersion::V5
        && matches!(
            session.client.read(Query::AccountControls(id)).wait()?.answer,
            Answer::AccountControls(Some(controls)) if controls.is_closed
        ))
}

fn show_account(session: &Session, text: &str) -> Result<()> {
    let id = session.names.resolve_account(text)?;
    let read = session.client.read(Query::Account(id)).wait()?;
    let account = if let Answer::Account(account) = read.answer { account } else { None };
    let account = account.with_context(|| format!("account {id} does not exist"))?;
    let recovery_key = account.recovery_key.map_or("none".to_owned(), |key| key.to_string());
    let is_closed = account.is_frozen && read_is_closed(session, id)?;
    let closure = if is_closed { "closed    yes\n" } else { "" };
    let text = format!(
        "account   {id}\nbalance   {}\n{closure}frozen    {}\nkey       {}\nrecovery  {recovery_key}\nbucket    {} on shard {}",
        account.balance,
        if account.is_frozen { "yes" } else { "no" },
        account.key,
        id.bucket(),
        read.shard
    );
    let json = json!({
        "account": id, "balance": account.balance.to_string(), "is_frozen": account.is_frozen, "key": account.key,
        "recovery_key": account.recovery_key, "bucket": id.bucket(), "shard": read.shard, "height": read.height,
        "is_closed": is_closed,
    });
    session.options.print(text, json)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let session = arguments.network.connect()?;
    match arguments.command {
        Command::Open { name, recovery_key, controller, block, from, signer } => {
            let restrictions = build_restrictions(&block)?;
            let controller = controller.map(|text| resolve_controller(&session, &text)).transpose()?;
            session.names.load_signer(&from)?;
            let is_resumed = session.names.get_key_path(&name).exists();
            let account =
                if is_resumed { session.names.load_signer(&name)?.0 } else { AccountId(rand::random()) };
            ensure!(
                !is_resumed || signer.id.is_some() || session.client.get_account(account).wait()?.is_none(),
                "key {name:?} already belongs to account {account}; choose another name"
            );
            let (key, recovery_key) = create_keys(&session, account, &name, recovery_key.as_deref())?;
            let operation = match controller {
                None => Operation::OpenAccount { account, key, recovery_key },
                Some(controller) => Operation::OpenControlledAccount {
                    account,
                    key,
                    controller,
                    restrictions,
                    recovery_key: recovery_key.map(Box::new),
                },
            };
            signer.execute(&session, &from, operation)
        }
        Command::Show { account } => show_account(&session, &account),
        Command::RotateKey { new_key, recovery_key, from, signer } => {
            ensure!(new_key != from, "the new key must differ from --from {from:?}");
            let (account, _) = session.names.load_signer(&from)?;
            // An existing file may hold the very key that is being replaced because it was stolen.
            for path in recovery_key.iter().chain([&new_key]).map(|name| session.names.get_key_path(name)) {
                let is_unused_external_key = || match AccountKey::load(&path)? {
                    (_, AccountKey::External(file, _)) => {
                        let current = session.client.get_account(account).wait()?;
                        anyhow::Ok(current.is_some_and(|current| {
                            current.key != file.public_key && current.recovery_key != Some(file.public_key)
                        }))
                    }
                    (_, AccountKey::Secret(_)) => Ok(false),
                };
                ensure!(
                    signer.id.is_some() || !path.exists() || is_unused_external_key()?,
                    "{} exists; name a new key, or pass --id to repeat an earlier rotation",
                    path.display()
                );
            }
            let (key, recovery_key) = create_keys(&session, account, &new_key, recovery_key.as_deref())?;
            signer.execute(&session, &from, Operation::RotateKey { key, recovery_key })
        }
        Command::Freeze(freeze) => freeze.signer.execute(&session, &freeze.from, Operation::FreezeAccount),
        Command::AcceptController(own) => {
            own.signer.execute(&session, &own.from, Operation::AcceptController)
        }
        Command::Unfreeze(freeze) => {
            freeze.signer.execute(&session, &freeze.from, Operation::UnfreezeAccount)
        }
    }
}
