//! Work that is under way, so that a line does not carry the same file twice at once.

use std::collections::BTreeSet;

use tokio::sync::watch;

/// It holds one key for each task that has a [`Claim`].
pub struct Underway<K>(watch::Sender<BTreeSet<K>>);

/// The work is over when this is dropped.
pub struct Claim<'a, K: Ord>(&'a Underway<K>, K);

impl<K> Default for Underway<K> {
    fn default() -> Self {
        Underway(watch::Sender::new(BTreeSet::new()))
    }
}

impl<K: Ord + Copy> Underway<K> {
    /// Waits until no other task has this key.
    pub async fn claim(&self, key: K) -> Claim<'_, K> {
        while !self.0.send_if_modified(|keys| keys.insert(key)) {
            self.until_over(key).await;
        }
        Claim(self, key)
    }

    pub async fn until_over(&self, key: K) {
        self.0.subscribe().wait_for(|keys| !keys.contains(&key)).await.ok();
    }
}

impl<K: Ord> Drop for Claim<'_, K> {
    fn drop(&mut self) {
        self.0.0.send_modify(|keys| _ = keys.remove(&self.1));
    }
}
