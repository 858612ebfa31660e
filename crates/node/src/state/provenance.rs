//! What a pool's labels, and the data folder around it, say to an import: whose pool it is, and what time it is now.

use std::path::Path;
use std::time::Duration;
use tidewire_protocol::TimeSource;

use super::runs::{self, Run};
use super::{Record, copies, network_file, time};
use crate::POOL_FOLDER;

/// All of it may be unknown, as for a single file.
#[derive(Debug, Clone, Default)]
pub struct Provenance {
    /// The networks under which it was filled, each as a [status](crate::status::Report::network) names it. There are
    /// several only if pools have been mixed.
    pub networks: Vec<String>,
    /// For how long after its stamp it has promised to keep a transaction.
    pub life: Option<Duration>,
    /// The earliest that it can be now, by what its node knew.
    pub earliest_ms: Option<u64>,
    /// The time by its node's reckoning or its peers' word, if the machine has not been booted since. Or, if that
    /// is earlier, by a clock by which it has accepted what it would still keep.
    pub reckoned_ms: Option<u64>,
    /// The time by its node's wall clock, had nobody set that since.
    pub wall_ms: Option<u64>,
    /// Whether its node was a network of one, which has no dead letters. `None` if an earlier release has left that open.
    pub is_alone: Option<bool>,
    /// See [`Self::runs_on`].
    pub runs: Vec<Run>,
}

impl Provenance {
    /// Where the `state` of a pool's node is: around the pool, or in the same folder if that is a backup.
    ///
    /// A pool may have been moved into any node's folder, so that has to know it by its tag, or else have it in its usual place.
    pub fn data_dir_of(pool: &Path, tag: Option<u32>) -> Option<&Path> {
        let is_own = |around: &&Path| {
            tag.and_then(|tag| network_file::has_filled(around, tag)).unwrap_or(pool.ends_with(POOL_FOLDER))
        };
        if pool.join(copies::NAMES[0]).exists() { Some(pool) } else { pool.parent().filter(is_own) }
    }

    /// It changes nothing. This machine's clock shows `wall_ms`.
    pub fn read(labels: &[String], data_dir: Option<&Path>, wall_ms: u64) -> Self {
        let settings = network_file::recorded(labels, data_dir);
        let lifetime = settings.iter().map(|(_, lifetime)| *lifetime).max_by_key(|it| it.expires_at_ms(0));
        let (networks, life) = (
            settings.into_iter().map(|(network, _)| network).collect(),
            lifetime.map(|it| Duration::from_millis(it.expires_at_ms(0))),
        );
        let Some(data_dir) = data_dir else { return Self { networks, life, ..Self::default() } };
        let (Record { saved, has_had_peers, runs }, _) = Record::load(data_dir, &lifetime.unwrap_or_default(), wall_ms);
        let words = saved.evidence.testimonies.iter().filter(|it| matches!(it.source, TimeSource::Peers(..)));
        let since = |then_ms: u64| Some(then_ms.saturating_add(saved.evidence.age_ms?));
        let passed_ms = saved.evidence.age_ms.unwrap_or(wall_ms.saturating_sub(saved.evidence.wall_ms));
        let promises = saved.evidence.acceptances.iter().filter(|it| it.lasts_ms > passed_ms);
        let wall_ms = saved.time_ms.and(since(saved.evidence.wall_ms));
        let reckoned_ms = wall_ms.and(saved.time_ms).max(words.filter_map(|it| since(it.time_ms)).max());
        Self {
            networks,
            life,
            earliest_ms: time::earliest_ms(&saved),
            reckoned_ms: promises.map(|it| it.time_ms.saturating_add(passed_ms)).chain(reckoned_ms).min(),
            wall_ms,
            is_alone: if has_had_peers { Some(false) } else { runs.last().map(|run| run.is_alone) },
            runs,
        }
    }

    /// The names of the node's last runs that have written the very files in this folder.
    pub fn runs_on(&self, pool: &Path) -> Vec<u64> {
        let files = runs::identity_of(pool);
        self.runs.iter().filter(|run| Some(run.files) == files).map(|run| run.name).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_of_the_first_release_names_its_network_in_a_file_without_a_checksum() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("network"), "network staging\nttl 1h\nmax-clock-error 2m\nrule (none)\n")
            .unwrap();
        let Provenance { networks, life, .. } = Provenance::read(&[], Some(folder.path()), 0);
        assert_eq!((networks, life), (vec!["staging".into()], Some(Duration::from_secs(3720))));
    }
}
