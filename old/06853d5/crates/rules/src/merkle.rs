//! Binary Merkle trees over hashes.
//!
//! A parent is the SHA-256 of its two children, and a node without a sibling moves up unchanged. Whatever commits to a
//! root also states the number of leaves, which fixes the tree's shape. The root of no leaves is zero.

use std::ops::Range;

use crate::Hash;

fn parent(left: &Hash, right: &Hash) -> Hash {
    let mut both = [0; 64];
    both[..32].copy_from_slice(&left.0);
    both[32..].copy_from_slice(&right.0);
    Hash::of(&both)
}

fn parents(nodes: &[Hash]) -> Vec<Hash> {
    nodes.chunks(2).map(|pair| if let [left, right] = pair { parent(left, right) } else { pair[0] }).collect()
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
    Tree::new(leaves).root()
}

/// Whether `path` shows `leaf` at `index` among the `count` leaves under `root`.
pub fn includes(root: &Hash, count: usize, index: usize, leaf: &Hash, path: &[Hash]) -> bool {
    Tree::from_run(count, index, &[*leaf], path).is_some_and(|tree| tree.root() == *root)
}

#[cfg(test)]
mod tests {
    use super::*;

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
