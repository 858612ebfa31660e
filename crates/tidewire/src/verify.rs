//! `tidewire verify`: is a stopped node's folder sound?

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use std::path::PathBuf;
use std::process::ExitCode;
use tidewire_node::{Flaw, is_key_file_damaged};

use crate::{node, print, settings};

const DAMAGED: u8 = 3;
const ADVICE: &str = "\
Nothing has been changed. A node never serves what is damaged, and fetches it from its peers once it has met it.
It mends an index within half a `ttl`. To mend all records at once, start the node and have it read its pool:
    tidewire watch --no-follow --partial > /dev/null
If the node has only its customers' tokens, add `--api-token-file` with its admin token.
No peer has dead letters: `tidewire dead-letters` prints those that are intact.
If a file that holds no transactions keeps the node from starting, the error says what to do.
";

#[derive(Args)]
#[command(after_help = "The exit status is 0 if it is sound, 1 if it could not be checked, and 3 if it is damaged.")]
pub struct Flags {
    #[command(flatten)]
    source: settings::Source,
    #[command(flatten)]
    data_dir: node::DataDir,
    /// The node's secret key, to be checked too
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

pub fn run(flags: Flags) -> Result<ExitCode> {
    let data_dir = flags.data_dir.path()?;
    ensure!(data_dir.try_exists()?, "there is no folder {}; name the node's with --data-dir", data_dir.display());
    let style = ProgressStyle::with_template("{wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left")?;
    let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
    let found = tidewire_node::verify(&data_dir, move |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    });
    let mut found = found.with_context(|| format!("cannot check {}", data_dir.display()))?;
    let damaged_key = flags.key_file.filter(|path| is_key_file_damaged(path));
    found.flaws.extend(damaged_key.map(|path| (path.display().to_string(), Flaw::Record)));

    let mut text: String = found.flaws.iter().map(|(file, flaw)| format!("{file}: {flaw}\n")).collect();
    let is_damaged = found.flaws.iter().any(|(_, flaw)| flaw.is_damage());
    let (verdict, advice) = if is_damaged { ("Damaged", ADVICE) } else { ("Sound", "") };
    let (intact, segments, size) = (HumanCount(found.transactions), found.segments, ByteSize(found.bytes));
    text += &format!("{verdict}. Transactions intact: {intact}. Segments read: {segments} ({size}).\n{advice}");
    print(text).map(|success| if is_damaged { DAMAGED.into() } else { success })
}
