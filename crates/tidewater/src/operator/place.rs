//! Where a node's key stands in the ledger's registry. Every command asks here, so that all give one answer.

use tidewater_inbox::Gateway;
use tidewater_rules::PublicKey;

#[derive(Clone, Copy)]
pub enum Place<'a> {
    /// The key's newest entry. One that has left may have registered again.
    Listed(&'a Gateway),
    /// This gateway's owner has named the key in `replace-key`, and no node has agreed yet. Any owner can name any key.
    Awaited(&'a Gateway),
    Unlisted,
}

impl<'a> Place<'a> {
    pub fn of(registry: &'a [Gateway], key: &PublicKey) -> Place<'a> {
        let listed = registry.iter().rfind(|entry| entry.member.key == *key).map(Place::Listed);
        listed
            .or_else(|| registry.iter().find(|entry| entry.awaits(key)).map(Place::Awaited))
            .unwrap_or(Place::Unlisted)
    }

    pub fn listed(self) -> Option<&'a Gateway> {
        if let Place::Listed(entry) = self { Some(entry) } else { None }
    }
}

/// What the operator of an [awaited](Place::Awaited) key has to do.
pub fn how_to_take_over(name: &str) -> String {
    format!(
        "To take {name} over, set name = \"{name}\" in the node's configuration, and start or restart the node. \
         Do not register this key: that pays a second stake, and the replacement can then never finish."
    )
}
