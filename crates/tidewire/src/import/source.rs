//! What an import reads: a pool or one file of it, and all that the folder around it says of that.

use anyhow::{Context, Result, bail};
use std::path::{Path, PathBuf};
use tidewire_node::{Export, Flaw, OpenError, POOL_FOLDER, Pledged, Provenance, SystemClock, WallClock};

pub struct Source {
    /// As the operator has given it.
    pub path: PathBuf,
    pub export: Export,
    pub pledged: Pledged,
    pub has_foreign_records: bool,
    /// The evidence of those that its node knew of.
    pub voids: Vec<Vec<u8>>,
    flaw_of_voids: Option<(String, Flaw)>,
    labels: Vec<String>,
    /// The pool's folder, unless just one file is read.
    pool: Option<PathBuf>,
    /// Where the `state` of the node is that has filled it.
    data_dir: Option<PathBuf>,
    /// The data folder in which it is the present pool.
    home: Option<PathBuf>,
    /// The one in which it has been set aside for another.
    former_home: Option<PathBuf>,
}

impl Source {
    /// Success lets the operator remove all of `path`, so no part of it may hold a pool that is not read.
    pub fn open(path: &Path) -> Result<Self> {
        let inner = Some(path.join(POOL_FOLDER)).filter(|pool| pool.is_dir());
        let pool = inner.clone().unwrap_or_else(|| path.to_owned());
        let export = Export::open(&pool)?;
        if let Some(other) = path.is_dir().then(|| other_pool(path, &pool)).transpose()?.flatten() {
            let (pool, other) = (pool.display(), other.display());
            bail!("it holds a pool in {pool}, and another in {other}; move them apart, and import each");
        }
        let whole_path = std::path::absolute(&pool)?;
        let folder = whole_path.ancestors().find(|it| it.is_dir()).unwrap_or(&whole_path);
        let data_dir = Provenance::data_dir_of(folder, export.tag());
        // A pool that has lost its tag may be that of any folder which it lies in.
        let around = data_dir.or(folder.parent().filter(|_| inner.is_some() || export.tag().is_none()));
        let is_set_aside =
            around.is_some_and(|it| it != folder && !folder.ends_with(POOL_FOLDER) && it.join(POOL_FOLDER).is_dir());
        let home = around.filter(|_| !is_set_aside && path.is_dir());
        let (voids, flaw_of_voids) = around.map(tidewire_node::saved_voids).unwrap_or_default();
        Ok(Self {
            path: path.into(),
            voids,
            flaw_of_voids: flaw_of_voids.filter(|_| home.is_some()),
            former_home: around.filter(|_| is_set_aside).map(Path::to_owned),
            pledged: around.map(|it| Pledged::read_with(it, &export, is_set_aside)).transpose()?.unwrap_or_default(),
            has_foreign_records: export.has_foreign_records(),
            labels: export.labels()?,
            export,
            pool: path.is_dir().then_some(pool),
            data_dir: data_dir.map(Path::to_owned),
            home: home.map(Path::to_owned),
        })
    }

    pub fn provenance(&self) -> Provenance {
        match self.has_foreign_records && self.pool.is_none() {
            true => Provenance::default(),
            false => Provenance::read(&self.labels, self.data_dir.as_deref(), SystemClock.unix_ms()),
        }
    }

    /// Whether what it says may still change. So it may when the node starts afresh.
    pub fn is_state_in_use(&self) -> bool {
        self.data_dir.as_deref().is_some_and(is_in_use)
    }

    /// The pledge as it is now, if the pool has been set aside and its node is running on another.
    pub fn running_pledge(&self) -> Option<Pledged> {
        let folder = self.former_home.as_deref().filter(|it| is_in_use(it));
        folder.map(|it| Pledged::read(it, self.export.tag(), true))
    }

    /// Whether nothing shows which of its transactions have reached a peer.
    pub fn is_bare(&self) -> bool {
        self.data_dir.is_none() && self.home.is_none() && self.former_home.is_none()
    }

    /// The data folder, if that holds dead letters and is not itself imported.
    pub fn home_with_other_letters(&self) -> Option<&Path> {
        let is_other = |home: &&Path| std::path::absolute(&self.path).is_ok_and(|path| path != *home);
        self.home
            .as_deref()
            .filter(is_other)
            .filter(|it| tidewire_node::dead_letters(it).is_ok_and(|it| !it.is_empty()))
    }

    /// The names of the runs that have written these very files, if those are a whole pool.
    pub fn runs(&self) -> Vec<u64> {
        self.pool.as_deref().map(|pool| self.provenance().runs_on(pool)).unwrap_or_default()
    }

    /// What the folder shows to be missing. The `pledged` has met all of the pool.
    pub fn flaws_of_folder(&self, pledged: &Pledged, has_met_damage: bool) -> Result<Vec<(String, Flaw)>> {
        if self.pool.is_none() {
            return Ok(Vec::new());
        }
        let mut flaws = tidewire_node::flaws_of_letters(&self.path).context("cannot read the dead letters")?;
        flaws.extend(pledged.flaw(&self.export, has_met_damage));
        flaws.extend(self.flaw_of_voids.clone());
        flaws.extend(tidewire_node::vanished_pool(self.home.as_deref().unwrap_or(&self.path)));
        Ok(flaws)
    }
}

fn is_in_use(data_dir: &Path) -> bool {
    matches!(Export::open(&data_dir.join(POOL_FOLDER)), Err(OpenError::Locked))
}

/// A folder other than `pool`, at or below `folder`, that has a segment in it.
fn other_pool(folder: &Path, pool: &Path) -> Result<Option<PathBuf>> {
    let entries = match std::fs::read_dir(folder).and_then(Iterator::collect::<std::io::Result<Vec<_>>>) {
        // Only root may look into that of a volume.
        Err(_) if folder.ends_with("lost+found") => return Ok(None),
        entries => entries.with_context(|| format!("cannot see whether {} holds a pool", folder.display()))?,
    };
    for entry in entries {
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            if let Some(other) = other_pool(&entry.path(), pool)? {
                return Ok(Some(other));
            }
        } else if folder != pool && Export::is_named_as_segment(&entry.file_name().to_string_lossy()) {
            return Ok(Some(folder.to_owned()));
        }
    }
    Ok(None)
}
