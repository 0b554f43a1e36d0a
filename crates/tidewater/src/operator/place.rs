//! Where a node's key stands in the ledger's registry. Every command asks here, so that all give one answer.

use anyhow::{Result, bail};
use tidewater_inbox::Gateway;
use tidewater_ledger_client::Client;
use tidewater_rules::PublicKey;

use super::OwnerKey;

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

    /// Fails if the key is to be registered for the very `owner` who has named it. A stranger's naming must not keep it out.
    pub async fn require_no_replacement(self, ledger: &Client, owner: Option<OwnerKey>) -> Result<()> {
        if let (Place::Awaited(Gateway { member, .. }), Some(OwnerKey(owner))) = (self, owner)
            && ledger.ownership(member.id).await?.1.owner == Some(owner)
        {
            bail!("that owner has named this key for {}. {}", member.name, how_to_take_over(&member.name));
        }
        Ok(())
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
