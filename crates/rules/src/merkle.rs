//! Binary Merkle trees over hashes.
//!
//! A parent is the SHA-256 of its two children, and a node without a sibling moves up unchanged. Whatever commits to a
//! root also states the number of leaves, which fixes the tree's shape. The root of no leaves is zero.

use std::ops::Range;

use commonware_cryptography::Hasher;
use commonware_parallel::Sequential;

use crate::{
    Hash,
    hash::{MANY_MESSAGES, ManySha256},
};

fn parents(nodes: &[Hash]) -> Vec<Hash> {
    let (pairs, odd) = nodes.as_chunks::<2>();
    let mut parents = Vec::with_capacity(nodes.len().div_ceil(2));
    if pairs.len() < MANY_MESSAGES {
        parents.extend(pairs.iter().map(|[left, right]| Hash(ManySha256::hash(&[&left.0, &right.0]).0)));
    } else {
        let join =
            |[left, right]: &[Hash; 2]| [left.0, right.0].as_flattened().try_into().expect("two hashes have 64 bytes");
        let joined: Vec<[u8; 64]> = pairs.iter().map(join).collect();
        parents.extend(ManySha256::hash_many(&joined, &Sequential).iter().map(|digest| Hash(digest.0)));
    }
    parents.extend(odd);
    parents
}

/// The part of a tree that is needed to prove a run of its leaves, or the whole tree.
#[derive(Clone, Debug)]
pub struct Tree {
    count: usize,
    /// From the leaves up: the offset of the first node held, and the nodes.
    levels: Vec<(usize, Vec<Hash>)>,
}

impl Tree {
    pub fn new(leaves: &[Hash]) -> Tree {
        Tree::from_run(leaves.len(), 0, leaves, &[]).unwrap_or(Tree { count: 0, levels: vec![(0, vec![Hash::ZERO])] })
    }

    /// Rebuilds the tree above `leaves`, which start at leaf `first` of `count`, from the output of [`Tree::path`].
    pub fn from_run(count: usize, mut first: usize, leaves: &[Hash], path: &[Hash]) -> Option<Tree> {
        if leaves.is_empty() || first.checked_add(leaves.len())? > count {
            return None;
        }
        let (mut path, mut nodes, mut width, mut levels) = (path.iter(), leaves.to_vec(), count, Vec::new());
        while width > 1 {
            if first % 2 == 1 {
                nodes.insert(0, *path.next()?);
                first -= 1;
            }
            if nodes.len() % 2 == 1 && first + nodes.len() < width {
                nodes.push(*path.next()?);
            }
            let above = parents(&nodes);
            levels.push((first, std::mem::replace(&mut nodes, above)));
            (first, width) = (first / 2, width.div_ceil(2));
        }
        levels.push((0, nodes));
        path.next().is_none().then_some(Tree { count, levels })
    }

    pub fn root(&self) -> Hash {
        self.levels[self.levels.len() - 1].1[0]
    }

    /// The siblings that lead from a run of leaves to the root: bottom up, and left before right on each level.
    ///
    /// # Panics
    /// If the run is not within the leaves that the tree was built from.
    pub fn path(&self, run: Range<usize>) -> Vec<Hash> {
        let (mut start, mut end, mut width, mut path) = (run.start, run.end, self.count, Vec::new());
        for (first, nodes) in &self.levels {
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
}

pub fn root(leaves: &[Hash]) -> Hash {
    let mut nodes = parents(leaves);
    while nodes.len() > 1 {
        nodes = parents(&nodes);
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
