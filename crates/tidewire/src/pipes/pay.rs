//! `tidewire pay`: signs a payment, has a sponsor endorse it, and submits it.

use anyhow::{Context, Result, ensure};
use clap::Args;
use std::path::PathBuf;
use std::process::ExitCode;
use tidewire_client::{PayError, Payment, Sponsor, SubmitError, Transaction, TransactionId, Wallet};
use tidewire_grants::keys::{self, PublicKey};
use tidewire_node::NetworkName;

use super::answers::{Printer, explain};
use super::submit::{open_input, read_one};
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
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7410", value_delimiter = ',')]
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
    let (wallet, terms) = (flags.wallet()?, read_one(open_input(flags.file.as_deref())?)?);
    // That is what `echo` makes of a variable that is not set.
    ensure!(![&b"\n"[..], b"\r\n"].contains(&&terms[..]), "the input is empty but for a line end");
    let ((nodes, runtime), parents) = (flags.nodes.open()?, flags.parent);
    if flags.print {
        return Ok(match runtime.block_on(wallet.endorse(Payment { parents: &parents, terms: &terms })) {
            Ok(transaction) => Outcome::of_printing(transaction.bytes()).into(),
            Err(error) => Outcome::report(&error.into()).into(),
        });
    }
    let printer = Printer::new(&runtime, false)?;
    let unprinted = printer.unprinted.clone();
    let task = |number| async move {
        let note = |transaction: &Transaction| {
            if let Some(earlier) = unprinted.insert(number, *transaction.id()) {
                crate::tell(format_args!(
                    "warning: it has been signed again; a ledger may also have seen it as {earlier}"
                ));
            }
        };
        match wallet.pay_noting(&nodes, Payment { parents: &parents, terms: &terms }, note).await {
            Ok(receipt) => Ok(receipt.id),
            Err(PayError::Unaccepted(error @ SubmitError::Unconfirmed { .. })) => explain(Err(error)),
            Err(error) => Err(error.into()),
        }
    };
    let outcome = printer.run_all(&runtime, vec![task]);
    printer.interruption.end_process();
    Ok(outcome.into())
}

impl Flags {
    fn wallet(&self) -> Result<Wallet> {
        let network = tidewire_grants::Network::new(&self.network.to_string(), self.owner).context("--owner")?;
        let token = self.sponsor_token_file.as_deref().map(crate::connect::read_token).transpose()?;
        let sponsor = |address: &String| token.iter().fold(Sponsor::new(address), |it, token| it?.with_token(token));
        let sponsors = self.sponsor.iter().map(sponsor).collect::<Result<Vec<_>, _>>();
        let sponsors = sponsors.inspect_err(crate::connect::end_at_a_wrong_address)?;
        Ok(Wallet::new(network, crate::keys::read_secret(&self.payer_key)?, sponsors)
            .with_patience(self.nodes.patience))
    }
}
