//! A sorted map for keys that nearly always come in order.

use std::collections::VecDeque;

/// How many entries at the top are tried before a binary search.
const NEAR: usize = 4;

/// Finding or adding one of the highest keys touches little memory. Adding any other moves up to half of the entries.
pub(crate) struct Recent<K, V>(VecDeque<(K, V)>);

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Recent(VecDeque::new())
    }
}

impl<K: Ord, V> Recent<K, V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The number of keys below `key`, which is its place.
    pub fn place(&self, key: &K) -> usize {
        match self.0.iter().rev().take(NEAR).position(|(other, _)| other < key) {
            Some(above) => self.len() - above,
            None => self.0.partition_point(|(other, _)| other < key),
        }
    }

    pub fn at(&self, place: usize) -> Option<&(K, V)> {
        self.0.get(place)
    }

    pub fn before(&self, place: usize) -> Option<&(K, V)> {
        self.0.get(place.checked_sub(1)?)
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.at(self.place(key)).filter(|(found, _)| found == key).map(|(_, value)| value)
    }

    /// Adds a key that is absent, at its place.
    pub fn insert(&mut self, place: usize, key: K, value: V) {
        self.0.insert(place, (key, value));
    }

    pub fn values_from(&self, place: usize) -> impl DoubleEndedIterator<Item = &V> {
        self.0.range(place..).map(|(_, value)| value)
    }

    pub fn forget_before(&mut self, key: &K) {
        self.0.drain(..self.place(key));
    }

    /// Cuts an overgrown map down to `keep` entries on either side of `front`.
    ///
    /// Dropping only the oldest or only the newest would let a liar flush out its lie by signing junk at the other end.
    pub fn trim(&mut self, front: &K, keep: usize) {
        if self.len() > 3 * keep {
            let place = self.place(front);
            self.0.truncate(place + keep);
            self.0.drain(..place.saturating_sub(keep));
        }
    }

    /// The value of `key`, which is `value` if it had none.
    pub fn get_or(&mut self, key: K, value: V) -> &mut V {
        let place = self.place(&key);
        if self.at(place).is_none_or(|(found, _)| *found != key) {
            self.insert(place, key, value);
        }
        &mut self.0[place].1
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> {
        self.values_from(0)
    }
}
