//! Binary Merkle trees over hashes.
//!
//! A parent is the SHA-256 of its two children, and a node without a sibling moves up unchanged. Whatever commits to a
//! root also states the number of leaves, which fixes the tree's shape. The root of no leaves is zero.

use std::ops::Range;

use commonware_cryptography::Hasher;
use commonware_parallel::Sequential;

use crate::{
    Hash,
    hash::{ManySha256, fills_lanes},
};

/// Overwrites the first of `nodes` with the level above them, and says how many those are.
fn climb(nodes: &mut [Hash]) -> usize {
    let pairs = nodes.len() / 2;
    if fills_lanes(pairs) {
        let joined: Vec<[u8; 32]> = nodes.iter().map(|node| node.0).collect();
        let digests = ManySha256::hash_many(joined.as_flattened().as_chunks::<64>().0, &Sequential);
        nodes.iter_mut().zip(digests).for_each(|(node, digest)| node.0 = digest.0);
    } else {
        // Two parents at once take little longer than one. An odd one is hashed beside itself.
        for first in (0..pairs).step_by(2) {
            let second = (first + 1).min(pairs - 1);
            let [one, other] = [first, second].map(|n| [&nodes[2 * n].0[..], &nodes[2 * n + 1].0[..]]);
            let digests = ManySha256::hash_pair(&one, &other, &Sequential);
            (nodes[first], nodes[second]) = (Hash(digests.0.0), Hash(digests.1.0));
        }
    }
    if nodes.len() % 2 == 1 {
        nodes[pairs] = nodes[2 * pairs];
    }
    nodes.len().div_ceil(2)
}

/// The part of a tree that is needed to prove a run of its leaves, or the whole tree.
#[derive(Clone, Debug)]
pub struct Tree {
    count: usize,
    /// The nodes held, level after level from the leaves up.
    nodes: Vec<Hash>,
    /// For each level below the root: the offset in it of the first node held, and where those held are in `nodes`.
    levels: Vec<(usize, Range<usize>)>,
}

impl Tree {
    pub fn new(leaves: &[Hash]) -> Tree {
        Tree::from_run(leaves.len(), 0, leaves, &[]).unwrap_or_else(|| Tree {
            count: 0,
            nodes: vec![Hash::ZERO],
            levels: Vec::new(),
        })
    }

    /// Rebuilds the tree above `leaves`, which start at leaf `first` of `count`, from the output of [`Tree::path`].
    pub fn from_run(count: usize, mut first: usize, leaves: &[Hash], path: &[Hash]) -> Option<Tree> {
        if leaves.is_empty() || first.checked_add(leaves.len())? > count {
            return None;
        }
        let depth = (usize::BITS - (count - 1).leading_zeros()) as usize;
        let (mut nodes, mut levels) = (Vec::with_capacity(2 * leaves.len() + 3 * depth + 4), Vec::with_capacity(depth));
        let (mut path, mut width, mut start) = (path.iter(), count, 0);
        nodes.extend_from_slice(leaves);
        while width > 1 {
            if first % 2 == 1 {
                nodes.insert(start, *path.next()?);
                first -= 1;
            }
            if (nodes.len() - start) % 2 == 1 && first + (nodes.len() - start) < width {
                nodes.push(*path.next()?);
            }
            let end = nodes.len();
            levels.push((first, start..end));
            nodes.extend_from_within(start..);
            let parents = climb(&mut nodes[end..]);
            nodes.truncate(end + parents);
            (first, width, start) = (first / 2, width.div_ceil(2), end);
        }
        path.next().is_none().then_some(Tree { count, nodes, levels })
    }

    pub fn root(&self) -> Hash {
        self.nodes[self.nodes.len() - 1]
    }

    /// Where `leaf` is, if it is one of the leaves that the tree holds.
    pub fn offset_of(&self, leaf: &Hash) -> Option<usize> {
        let (first, held) = self.levels.first().cloned().unwrap_or((0, 0..self.count));
        self.nodes[held].iter().position(|held| held == leaf).map(|place| first + place)
    }

    /// The siblings that lead from a run of leaves to the root: bottom up, and left before right on each level.
    ///
    /// # Panics
    /// If the run is not within the leaves that the tree was built from.
    pub fn path(&self, run: Range<usize>) -> Vec<Hash> {
        let (mut start, mut end, mut width, mut path) =
            (run.start, run.end, self.count, Vec::with_capacity(2 * self.levels.len()));
        for (first, held) in &self.levels {
            let nodes = &self.nodes[held.clone()];
            if start % 2 == 1 {
                path.push(nodes[start - 1 - first]);
            }
            if end % 2 == 1 && end < width {
                path.push(nodes[end - first]);
            }
            (start, end, width) = (start / 2, end.div_ceil(2), width.div_ceil(2));
        }
        path
    }

    /// A run of the leaves, under the same condition as [`Tree::path`].
    pub fn leaves(&self, run: Range<usize>) -> &[Hash] {
        let first = self.levels.first().map_or(0, |(first, _)| *first);
        &self.nodes[run.start - first..run.end - first]
    }
}

pub fn root(leaves: &[Hash]) -> Hash {
    let mut nodes = leaves.to_vec();
    while nodes.len() > 1 {
        let parents = climb(&mut nodes);
        nodes.truncate(parents);
    }
    nodes.pop().unwrap_or(Hash::ZERO)
}

/// Whether `path` shows `leaf` at `index` among the `count` leaves under `root`.
pub fn includes(root: &Hash, count: usize, index: usize, leaf: &Hash, path: &[Hash]) -> bool {
    Tree::from_run(count, index, &[*leaf], path).is_some_and(|tree| tree.root() == *root)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashing_many_at_once_gives_the_root_of_the_definition() {
        fn defined(leaves: &[Hash]) -> Hash {
            if leaves.len() < 2 {
                return leaves.first().copied().unwrap_or(Hash::ZERO);
            }
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            Hash::of(&[defined(left).0, defined(right).0].concat())
        }
        let mut random = fastrand::Rng::with_seed(1);
        for count in 0..200 {
            let lengths = [random.usize(..300), random.usize(..300), count];
            let mut message = |_| (0..random.choice(lengths).unwrap()).map(|_| random.u8(..)).collect();
            let messages: Vec<Vec<u8>> = (0..count).map(&mut message).collect();
            let leaves = Hash::of_each(&messages.iter().map(Vec::as_slice).collect::<Vec<_>>());
            assert!(leaves.iter().copied().eq(messages.iter().map(|message| Hash::of(message))));
            assert_eq!([root(&leaves), Tree::new(&leaves).root()], [defined(&leaves); 2]);
        }
    }

    #[test]
    fn every_run_proves_its_own_leaves_and_no_others() {
        for count in 1..=19 {
            let leaves: Vec<Hash> = (0..count).map(|n| Hash::of(&[n as u8])).collect();
            let whole = Tree::new(&leaves);
            for (start, end) in (0..count).flat_map(|start| (start + 1..=count).map(move |end| (start, end))) {
                let part = Tree::from_run(count, start, &leaves[start..end], &whole.path(start..end)).unwrap();
                assert_eq!(part.root(), whole.root());
                for (i, leaf) in leaves.iter().enumerate().take(end).skip(start) {
                    let path = part.path(i..i + 1);
                    assert!(includes(&whole.root(), count, i, leaf, &path));
                    assert!(!includes(&whole.root(), count, i + 1, leaf, &path));
                }
            }
        }
    }
}
