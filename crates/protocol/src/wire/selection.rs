//! The bitmap that answers an announcement.

/// Some members of a list that both ends know: one bit each, the lowest bit first.
///
/// Trailing zero bytes are left off, and no bytes at all stand for the whole list, which is the commonest answer.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Selection(pub Vec<u8>);

impl Selection {
    /// The members at these indices, which are in ascending order, of a list of so many.
    pub fn of_indices(indices: &[u16], count: usize) -> Self {
        if indices.len() == count {
            return Self(Vec::new());
        }
        let mut bytes = vec![0; indices.last().map_or(1, |&last| usize::from(last) / 8 + 1)];
        indices.iter().for_each(|&at| bytes[usize::from(at) / 8] |= 1 << (at % 8));
        Self(bytes)
    }

    /// The selected members of `list`.
    pub fn apply<T>(&self, list: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        let picked = |at: usize| self.0.is_empty() || self.0.get(at / 8).is_some_and(|byte| byte >> (at % 8) & 1 == 1);
        list.enumerate().filter_map(move |(at, member)| picked(at).then_some(member))
    }
}
