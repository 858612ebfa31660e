//! `tidewire pay`: signs a payment, has a sponsor endorse it, and submits it.

use anyhow::{Context, Result, ensure};
use clap::Args;
use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;
use std::process::ExitCode;
use tidewire_client::{EndorseError, Payment, Sponsor, Transaction, TransactionId, Wallet};
use tidewire_grants::keys::{self, PublicKey};
use tidewire_node::NetworkName;

use super::{NetworkFlags, Outcome};

#[derive(Args)]
#[command(after_help = super::EXIT_STATUSES)]
pub struct Flags {
    /// The terms, which nodes do not read. Give them a serial number, since a payment is signed again if its grant is void [default: standard input]
    file: Option<PathBuf>,
    /// The payer's secret key, from `tidewire key new`
    #[arg(long, value_name = "FILE")]
    payer_key: PathBuf,
    /// The public key of the network's owner
    #[arg(long, value_name = "KEY", value_parser = keys::parse)]
    owner: PublicKey,
    /// The network's name
    #[arg(long, value_name = "NAME", default_value_t)]
    network: NetworkName,
    /// The payer's sponsor, as HOST:PORT or as a URL. Name several to fail over between them
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7410")]
    sponsor: Vec<String>,
    /// A file that holds a bearer token for those sponsors [default: the payer signs its request]
    #[arg(long, value_name = "FILE")]
    sponsor_token_file: Option<PathBuf>,
    /// A transaction that must be admitted first. May be repeated
    #[arg(long, short, value_name = "ID")]
    parent: Vec<TransactionId>,
    /// Submit nothing, and write the endorsed transaction, for `tidewire submit --whole`
    #[arg(long)]
    print: bool,
    #[command(flatten)]
    nodes: NetworkFlags,
}

pub fn run(flags: Flags) -> Result<ExitCode> {
    let (wallet, terms) = (flags.wallet()?, flags.terms()?);
    let (nodes, runtime) = flags.nodes.open()?;
    let payment = Payment { parents: &flags.parent, terms: &terms };
    let paid = runtime.block_on(async {
        anyhow::Ok(match flags.print {
            true => wallet.endorse(payment).await?.bytes().to_vec(),
            false => format!("{}\n", wallet.pay(&nodes, payment).await?.id).into_bytes(),
        })
    });
    paid.map_or_else(
        |error| {
            let may_pass = error.chain().any(|it| matches!(it.downcast_ref(), Some(EndorseError::Unavailable(_))));
            Ok(Outcome::report(&error).max(if may_pass { Outcome::Unavailable } else { Outcome::Done }).into())
        },
        crate::print,
    )
}

impl Flags {
    fn wallet(&self) -> Result<Wallet> {
        let network = tidewire_grants::Network::new(&self.network.to_string(), self.owner).context("--owner")?;
        let token = self.sponsor_token_file.as_deref().map(crate::connect::read_token).transpose()?;
        let sponsor = |address: &String| token.iter().fold(Sponsor::new(address), |it, token| it?.with_token(token));
        let sponsors = self.sponsor.iter().map(sponsor).collect::<Result<Vec<_>, _>>()?;
        Ok(Wallet::new(network, crate::keys::read_secret(&self.payer_key)?, sponsors)
            .with_patience(self.nodes.patience))
    }

    fn terms(&self) -> Result<Vec<u8>> {
        let input: Box<dyn Read> = match self.file.as_ref().filter(|path| path.as_os_str() != "-") {
            Some(path) => Box::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?),
            None => Box::new(io::stdin()),
        };
        let mut terms = Vec::new();
        input.take(Transaction::SIZE_MAX as u64).read_to_end(&mut terms).context("cannot read the terms")?;
        ensure!(terms.len() < Transaction::SIZE_MAX, "the terms are longer than any transaction");
        Ok(terms)
    }
}
