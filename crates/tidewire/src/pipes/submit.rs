//! `tidewire submit`: payloads in, IDs out.

use anyhow::{Context, Result, ensure};
use clap::Args;
use std::fs::File;
use std::io::{self, BufReader, IsTerminal, Read, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use tidewire_client::{Network, SubmitError, Transaction, TransactionId};

use super::format::Format;
use super::{NetworkFlags, Outcome, lines};

/// Submissions under way at once, so that they share the node's syncs.
const UNDER_WAY_MAX: usize = 64;

#[derive(Args)]
#[command(after_help = super::EXIT_STATUSES)]
pub struct Flags {
    /// Where to read from [default: standard input]
    file: Option<PathBuf>,
    /// How the input is written. With binary it is all one payload. Otherwise each line is one, and is answered by a
    /// line in the same place: its ID, or "-" if it was not accepted
    #[arg(long, short, value_enum, default_value_t = Format::Binary)]
    format: Format,
    /// A transaction that must be admitted first. May be repeated
    #[arg(long, short, value_name = "ID")]
    parent: Vec<TransactionId>,
    /// The input is whole transactions, to be sent as they are, and not payloads to be wrapped
    #[arg(long, conflicts_with = "parent")]
    whole: bool,
    /// Print an ID only once a node also says that one of its peers has received the transaction
    #[arg(long)]
    until_relayed: bool,
    #[command(flatten)]
    network: NetworkFlags,
}

pub fn run(flags: Flags) -> Result<ExitCode> {
    let (network, runtime) = flags.network.open()?;
    let (format, input) = (flags.format, flags.read()?);
    let job = Arc::new(Job { network, flags, has_given_up: AtomicBool::new(false) });

    // Reading has a thread of its own, so that an answer is printed without waiting for the next line of input.
    let (started, under_way) = mpsc::sync_channel(UNDER_WAY_MAX);
    let (reader_job, handle) = (job.clone(), runtime.handle().clone());
    std::thread::spawn(move || {
        for item in input.take_while(|_| !reader_job.has_given_up.load(SeqCst)) {
            let is_last = item.is_err();
            if started.send(handle.spawn(reader_job.clone().submit(item))).is_err() || is_last {
                break;
            }
        }
    });

    let (mut outcome, mut output) = (Outcome::Done, io::stdout().lock());
    // After giving up, only what is under way is waited for, and not input that may never come.
    let next = || if job.has_given_up.load(SeqCst) { under_way.try_recv().ok() } else { under_way.recv().ok() };
    for (number, submission) in (1u64..).zip(std::iter::from_fn(next)) {
        let written = match runtime.block_on(submission)? {
            Ok(id) => writeln!(output, "{id}"),
            Err(error) if format == Format::Binary => return Ok(Outcome::report(&error).into()),
            Err(error) => {
                outcome = outcome.max(Outcome::report(&error.context(format!("line {number}"))));
                writeln!(output, "-")
            }
        };
        written.context("cannot print the answers, so the rest of the input may not be submitted")?;
    }
    Ok(outcome.into())
}

impl Flags {
    /// The items of the input, still encoded.
    fn read(&self) -> Result<Box<dyn Iterator<Item = Result<Vec<u8>>> + Send>> {
        let input: Box<dyn Read + Send> = match self.file.as_ref().filter(|path| *path != "-") {
            Some(path) => Box::new(File::open(path).with_context(|| format!("cannot open {}", path.display()))?),
            None if io::stdin().is_terminal() => {
                eprintln!("Reading from the terminal. End with Ctrl-D.");
                Box::new(io::stdin())
            }
            None => Box::new(io::stdin()),
        };
        if self.format != Format::Binary {
            return Ok(Box::new(lines(BufReader::new(input))));
        }
        let mut bytes = Vec::new();
        input.take(Transaction::SIZE_MAX as u64 + 1).read_to_end(&mut bytes).context("cannot read the input")?;
        ensure!(bytes.len() <= Transaction::SIZE_MAX, "the input is over {} bytes long", Transaction::SIZE_MAX);
        // It is far likelier that the command before this one failed than that an empty payment is meant.
        ensure!(!bytes.is_empty(), "the input is empty");
        Ok(Box::new(std::iter::once(Ok(bytes))))
    }
}

struct Job {
    network: Network,
    flags: Flags,
    /// No node is available, so it is no use reading on.
    has_given_up: AtomicBool,
}

impl Job {
    async fn submit(self: Arc<Self>, item: Result<Vec<u8>>) -> Result<TransactionId> {
        let bytes = self.flags.format.decode(item?)?;
        ensure!(!bytes.is_empty(), "it is empty");
        let answer = match self.flags.whole {
            true => self.network.submit_transaction(&Transaction::parse(bytes.into())?).await,
            false => self.network.submit(&self.flags.parent, &bytes).await,
        };
        match answer {
            Ok(receipt) => {
                for earlier in &receipt.superseded {
                    eprintln!("warning: {} was first sent as {earlier}, which may spread too", receipt.id);
                }
                if self.flags.until_relayed {
                    let confirmed = self.network.confirm_relay(&receipt.transaction).await;
                    let accepted =
                        || format!("{} was accepted and may still spread, but is not known to have", receipt.id);
                    confirmed.inspect_err(|_| self.has_given_up.store(true, SeqCst)).with_context(accepted)?;
                }
                Ok(receipt.id)
            }
            Err(SubmitError::Unconfirmed { sent, why }) => {
                self.has_given_up.store(true, SeqCst);
                let ids: Vec<_> = sent.iter().map(|transaction| transaction.id().to_string()).collect();
                Err(why).context(match ids.is_empty() {
                    true => "nothing was sent".into(),
                    false => format!("no OK for {}, which may still spread", ids.join(" or ")),
                })
            }
            Err(invalid) => Err(invalid.into()),
        }
    }
}
