//! Loads the state trie's nodes while a block is open, so that its close, for which the next block waits, only hashes.

use std::sync::{Arc, OnceLock};

use ethrex_trie::{Nibbles, Node, NodeRef, TrieDB, TrieError};

/// Brings the nodes on the way to `key` into memory. Each keeps its hash, so the trie is as unchanged as it was.
pub fn load_path(root: &mut NodeRef, key: &[u8], db: &dyn TrieDB) -> Result<(), TrieError> {
    let (mut at, mut path) = (root, Nibbles::from_bytes(key));
    while at.is_valid() {
        if let NodeRef::Hash(hash) = *at {
            // The close reports a node that is missing.
            let Some(node) = at.get_node(db, path.current())? else { break };
            *at = NodeRef::Node(node, OnceLock::from(hash));
        }
        let NodeRef::Node(node, _) = at else { break };
        at = match Arc::make_mut(node) {
            Node::Branch(branch) => match path.next_choice() {
                Some(choice) => &mut branch.choices[choice],
                None => break,
            },
            Node::Extension(extension) => match path.skip_prefix(&extension.prefix) {
                true => &mut extension.child,
                false => break,
            },
            Node::Leaf(_) => break,
        };
    }
    Ok(())
}
