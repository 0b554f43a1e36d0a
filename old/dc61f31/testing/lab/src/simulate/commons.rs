//! One copy of the log for all simulated nodes, so that thousands of them fit in memory.
//!
//! Which node's copy is kept depends on how the real threads happen to run. The copies are equal, but a fragment
//! remembers whether it has been checked, and a check costs time. So gateways, who check, get private copies.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, RwLock},
};

use bytes::Bytes;
use tidewater_rules::{Fragment, Hash, Segment};

/// Several seconds of them.
const RECENT_BUNDLES: usize = 512;

#[derive(Default)]
pub struct Commons {
    /// Each with the size of the log through it.
    fragments: RwLock<HashMap<Hash, (Arc<Fragment>, u64)>>,
    /// The latest first.
    bundles: RwLock<VecDeque<(Bytes, Segment)>>,
}

pub fn private_copy(fragment: &Fragment) -> Arc<Fragment> {
    let copy = Fragment::assemble(*fragment.header(), fragment.opening().cloned(), fragment.entries().clone());
    Arc::new(copy.expect("it was assembled before"))
}

impl Commons {
    /// Its parent must have come first.
    pub fn shared_copy(&self, fragment: &Arc<Fragment>) -> Arc<Fragment> {
        let known = self.fragments.read().unwrap().get(&fragment.id().hash).map(|(known, _)| known.clone());
        let shared = known.unwrap_or_else(|| {
            let copy = private_copy(fragment);
            let mut fragments = self.fragments.write().unwrap();
            let before = fragments.get(&fragment.header().parent).map_or(0, |(_, bytes)| *bytes);
            fragments.entry(fragment.id().hash).or_insert((copy, before + fragment.size() as u64)).0.clone()
        });
        // The hash leaves out the signature.
        if shared.header() == fragment.header() { shared } else { fragment.clone() }
    }

    pub fn bytes_through(&self, fragment: &Fragment) -> u64 {
        self.fragments.read().unwrap().get(&fragment.id().hash).map_or(0, |(_, bytes)| *bytes)
    }

    /// Decodes a bundle for a follower.
    pub fn decode(&self, bundle: &Bytes) -> Option<Segment> {
        // Most are interned, which spares reading them.
        let is_same = |known: &Bytes| std::ptr::eq(&known[..], &bundle[..]) || known == bundle;
        let known = self.bundles.read().unwrap().iter().find(|known| is_same(&known.0)).map(|known| known.1.clone());
        known.or_else(|| {
            let segment: Segment = borsh::from_slice(bundle).ok()?;
            let mut bundles = self.bundles.write().unwrap();
            bundles.truncate(RECENT_BUNDLES - 1);
            bundles.push_front((bundle.clone(), segment.clone()));
            Some(segment)
        })
    }
}
