use anyhow::{Context, Result, anyhow};
use clap::Parser;
use mojave_types::{Amount, CartLeg, Operation};

use super::ticket::{BuyArguments, build_purchase};
use crate::session::{Names, NetworkArguments, SignerArguments};

/// Buy seats from several sellers and pay several accounts, all or none
///
/// Each leg is one quoted argument: "buy" with the arguments of `mojave ticket buy`, or "pay --to ACCOUNT --amount AMOUNT".
#[derive(clap::Args)]
pub struct Arguments {
    /// 1 to 16 legs, such as "buy promoter/1 --seats 4,5 --max-total 10000" or "pay --to parking --amount 1500"
    #[arg(required = true, value_name = "LEG")]
    legs: Vec<String>,
    /// The buyer's key: NAME for keys/NAME.key in the network directory, or a path
    #[arg(long, value_name = "KEY")]
    from: String,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Parser)]
#[command(multicall = true)]
enum LegArguments {
    /// Buy seats from their issuer, or listed tickets from their holder
    Buy(BuyArguments),
    /// Pay an account
    Pay {
        /// The payee: an account id or one of its keys
        #[arg(long, value_name = "ACCOUNT")]
        to: String,
        /// In minor units
        #[arg(long, value_name = "AMOUNT")]
        amount: Amount,
    },
}

fn build_leg(text: &str, names: &Names) -> Result<CartLeg> {
    let arguments = LegArguments::try_parse_from(text.split_whitespace()).map_err(|error| {
        let message = error.to_string();
        anyhow!("{}", message.trim_start_matches("error: ").trim_end())
    })?;
    match arguments {
        LegArguments::Pay { to, amount } => Ok(CartLeg::Payment { to: names.resolve_account(&to)?, amount }),
        LegArguments::Buy(arguments) => match build_purchase(arguments, names)? {
            Operation::Purchase { seller, event, seats, max_total } => {
                Ok(CartLeg::Purchase { seller, event, seats, max_total })
            }
            other => unreachable!("{other:?} is no purchase"),
        },
    }
}

pub fn run(Arguments { legs, from, signer, network }: Arguments) -> Result<()> {
    let session = network.connect()?;
    let legs = legs.iter().enumerate().map(|(index, text)| {
        build_leg(text, &session.names).with_context(|| format!("leg {index}, {text:?}, is invalid"))
    });
    signer.execute(&session, &from, Operation::Cart { legs: legs.collect::<Result<_>>()? })
}
