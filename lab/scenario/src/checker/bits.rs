//! A set of transactions, by their serial numbers.

/// One bit for each transaction of the run.
#[derive(Debug, Clone, Default)]
pub(super) struct Bits {
    words: Vec<u64>,
}

impl Bits {
    pub fn contains(&self, serial: usize) -> bool {
        self.word(serial / 64) >> (serial % 64) & 1 == 1
    }

    /// Returns whether it is new.
    pub fn insert(&mut self, serial: usize) -> bool {
        let is_new = !self.contains(serial);
        if self.words.len() <= serial / 64 {
            self.words.resize(serial / 64 + 1, 0);
        }
        self.words[serial / 64] |= 1 << (serial % 64);
        is_new
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, serial: usize) -> bool {
        let was_there = self.contains(serial);
        if was_there {
            self.words[serial / 64] ^= 1 << (serial % 64);
        }
        was_there
    }

    pub fn retain(&mut self, keep: impl Fn(usize) -> bool) {
        for (index, word) in self.words.iter_mut().enumerate() {
            serials(index, *word).filter(|&serial| !keep(serial)).for_each(|serial| *word ^= 1 << (serial % 64));
        }
    }

    /// The members that `other` lacks.
    pub fn without<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = usize> + 'a {
        self.words.iter().enumerate().flat_map(|(index, word)| serials(index, word & !other.word(index)))
    }

    /// How many members it has.
    pub fn count(&self) -> u64 {
        self.count_without(&Self::default())
    }

    /// How many members `other` lacks.
    pub fn count_without(&self, other: &Self) -> u64 {
        let lacking = self.words.iter().enumerate().map(|(index, word)| word & !other.word(index));
        lacking.map(|word| u64::from(word.count_ones())).sum()
    }

    fn word(&self, index: usize) -> u64 {
        self.words.get(index).copied().unwrap_or(0)
    }
}

impl FromIterator<usize> for Bits {
    fn from_iter<I: IntoIterator<Item = usize>>(serials: I) -> Self {
        let mut bits = Self::default();
        serials.into_iter().for_each(|serial| _ = bits.insert(serial));
        bits
    }
}

fn serials(index: usize, mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(index * 64 + bit)
    })
}
