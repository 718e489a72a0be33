//! One module per subcommand. Each has a `clap::Args` struct named `Arguments` and
//! `fn run(arguments: Arguments) -> anyhow::Result<()>`. The struct's doc comment is the command's help.

macro_rules! define_commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($variant($module::Arguments),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(arguments) => $module::run(arguments),)*
                }
            }
        }
    };
}

// Local networks.
mod bench;
mod cluster_bench;
mod demo;
mod localnet;
mod replay;

// Clients.
mod account;
mod audit;
mod balances;
mod cart;
mod control;
mod funds;
mod gateway;
mod index_wait;
mod indexer;
mod request;
mod statement;
mod ticket;
mod transfer;
mod verify;

// Operators.
mod archive;
mod archiver;
mod ceremony;
mod credential;
mod genesis;
mod host;
mod keygen;
mod member;
mod plan;
mod planner;
mod proposal;
mod protocol;
mod restore;
mod restore_nonces;
mod status;
mod validator;

// Simulation.
mod simulate;

define_commands! {
    // Local networks.
    Demo => demo,
    Localnet => localnet,
    Bench => bench,
    ClusterBench => cluster_bench,
    Replay => replay,

    // Clients.
    Gateway => gateway,
    Indexer => indexer,
    Account => account,
    Transfer => transfer,
    Funds => funds,
    Control => control,
    Ticket => ticket,
    Cart => cart,
    Request => request,
    Statement => statement,
    Balances => balances,
    Verify => verify,
    Audit => audit,

    // Operators.
    Status => status,
    Plan => plan,
    Protocol => protocol,
    Proposal => proposal,
    Member => member,
    Credential => credential,
    Keygen => keygen,
    Ceremony => ceremony,
    Genesis => genesis,
    Planner => planner,
    Archiver => archiver,
    Archive => archive,
    RestoreNonces => restore_nonces,
    Restore => restore,
    Host => host,
    Validator => validator,

    // Simulation.
    Simulate => simulate,
}
