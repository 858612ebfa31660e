//! A value for each of some links, in the order of their numbers.
//!
//! A tick goes through all links some twenty times, with cold caches. A `BTreeMap` makes that a chain of misses. Here the values
//! lie end to end, and the keys of a hundred links fill 13 lines of the cache. Inserting and removing move what follows, so it is
//! for state that lasts as long as its link. The methods are those of `BTreeMap`.

use std::iter::Zip;
use std::slice::{Iter, IterMut};

use crate::LinkId;

pub(crate) struct LinkMap<V> {
    links: Vec<LinkId>,
    values: Vec<V>,
}

pub(crate) struct Entry<'a, V> {
    map: &'a mut LinkMap<V>,
    link: LinkId,
    /// Where the link is, or would be.
    place: Result<usize, usize>,
}

impl<V> LinkMap<V> {
    pub fn get(&self, link: &LinkId) -> Option<&V> {
        self.values.get(self.links.binary_search(link).ok()?)
    }

    pub fn get_mut(&mut self, link: &LinkId) -> Option<&mut V> {
        self.values.get_mut(self.links.binary_search(link).ok()?)
    }

    /// The one at this place in their order.
    pub fn at(&self, place: usize) -> (LinkId, &V) {
        (self.links[place], &self.values[place])
    }

    pub fn entry(&mut self, link: LinkId) -> Entry<'_, V> {
        Entry { place: self.links.binary_search(&link), map: self, link }
    }

    pub fn contains_key(&self, link: &LinkId) -> bool {
        self.get(link).is_some()
    }

    pub fn insert(&mut self, link: LinkId, value: V) -> Option<V> {
        let mut value = Some(value);
        let place = self.entry(link).or_insert_with(|| value.take().expect("it is made once"));
        value.map(|value| std::mem::replace(place, value))
    }

    pub fn remove(&mut self, link: &LinkId) -> Option<V> {
        let at = self.links.binary_search(link).ok()?;
        self.links.remove(at);
        Some(self.values.remove(at))
    }

    pub fn len(&self) -> usize {
        self.links.len()
    }

    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    pub fn values(&self) -> Iter<'_, V> {
        self.values.iter()
    }

    pub fn values_mut(&mut self) -> IterMut<'_, V> {
        self.values.iter_mut()
    }

    pub fn iter(&self) -> Zip<Iter<'_, LinkId>, Iter<'_, V>> {
        self.links.iter().zip(&self.values)
    }

    pub fn iter_mut(&mut self) -> Zip<Iter<'_, LinkId>, IterMut<'_, V>> {
        self.links.iter().zip(&mut self.values)
    }
}

impl<'a, V> Entry<'a, V> {
    pub fn and_modify(self, modify: impl FnOnce(&mut V)) -> Self {
        if let Ok(at) = self.place {
            modify(&mut self.map.values[at]);
        }
        self
    }

    pub fn or_insert_with(self, make: impl FnOnce() -> V) -> &'a mut V {
        let LinkMap { links, values } = self.map;
        let at = self.place.unwrap_or_else(|at| {
            values.insert(at, make());
            links.insert(at, self.link);
            at
        });
        &mut values[at]
    }

    pub fn or_default(self) -> &'a mut V
    where
        V: Default,
    {
        self.or_insert_with(V::default)
    }
}

impl<V> Default for LinkMap<V> {
    fn default() -> Self {
        Self { links: Vec::new(), values: Vec::new() }
    }
}

impl<V> std::ops::Index<&LinkId> for LinkMap<V> {
    type Output = V;

    fn index(&self, link: &LinkId) -> &V {
        self.get(link).expect("the link is in the map")
    }
}

impl<'a, V> IntoIterator for &'a LinkMap<V> {
    type Item = (&'a LinkId, &'a V);
    type IntoIter = Zip<Iter<'a, LinkId>, Iter<'a, V>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<'a, V> IntoIterator for &'a mut LinkMap<V> {
    type Item = (&'a LinkId, &'a mut V);
    type IntoIter = Zip<Iter<'a, LinkId>, IterMut<'a, V>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeMap;

    proptest! {
        #[test]
        fn it_agrees_with_a_tree(steps in prop::collection::vec((0..3, 0..12u64, any::<u8>()), 0..100)) {
            let (mut map, mut tree) = (LinkMap::default(), BTreeMap::new());
            for (kind, link, value) in steps.into_iter().map(|(kind, link, value)| (kind, LinkId(link), value)) {
                match kind {
                    0 => prop_assert_eq!(map.insert(link, value), tree.insert(link, value)),
                    1 => prop_assert_eq!(map.remove(&link), tree.remove(&link)),
                    _ => prop_assert_eq!(map.get(&link), tree.get(&link)),
                }
                prop_assert!(map.iter().eq(&tree));
            }
        }
    }
}
