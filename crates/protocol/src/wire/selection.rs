//! The bitmap that answers an announcement or an offer.

/// Some members of a list that both ends know: one bit each, the lowest bit first.
///
/// Trailing zero bytes are left off, and no bytes at all stand for the whole list, which is the commonest answer.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Selection(pub Vec<u8>);

impl Selection {
    /// The members for which `picks` says yes.
    pub fn of(picks: impl ExactSizeIterator<Item = bool>) -> Self {
        let (mut bytes, mut all) = (vec![0; picks.len().div_ceil(8)], true);
        for (at, picked) in picks.enumerate() {
            bytes[at / 8] |= u8::from(picked) << (at % 8);
            all &= picked;
        }
        let used = bytes.iter().rposition(|&byte| byte != 0).map_or(1, |last| last + 1);
        bytes.truncate(if all { 0 } else { used });
        Self(bytes)
    }

    /// None of the members, however many there are.
    pub fn nothing() -> Self {
        Self(vec![0])
    }

    /// The selected members of `list`.
    pub fn apply<T>(&self, list: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        let picked = |at: usize| self.0.is_empty() || self.0.get(at / 8).is_some_and(|byte| byte >> (at % 8) & 1 == 1);
        list.enumerate().filter_map(move |(at, member)| picked(at).then_some(member))
    }
}
