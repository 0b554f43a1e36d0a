//! Every command that puts up a stake asks who owns it. None makes the owner's key, since that must not be near the node.

use anyhow::{Result, ensure};

use super::OwnerKey;

/// What a stake without an owner is exposed to.
pub const UNOWNED_RISK: &str = "whoever copies the node's key can take the whole stake";

#[derive(clap::Args)]
pub struct OwnerChoice {
    /// The offline key that alone decides about the stake, as `tidewater owner new` has printed it.
    #[arg(long)]
    owner: Option<OwnerKey>,
    /// Go without an owner, as on a test chain. Whoever copies the node's key can then take the whole stake.
    #[arg(long, conflicts_with = "owner")]
    no_owner: bool,
}

impl OwnerChoice {
    /// `None` only if the operator has said so.
    pub fn required(&self) -> Result<Option<OwnerKey>> {
        ensure!(
            self.owner.is_some() || self.no_owner,
            "a gateway needs an owner, or else {UNOWNED_RISK}. On a machine that runs no node, run \
             `tidewater owner new owner.key`, and pass what it prints as --owner. To go without, pass --no-owner"
        );
        Ok(self.owner)
    }

    /// For a node that has no stake.
    pub fn unused(&self) -> Result<()> {
        ensure!(self.owner.is_none(), "only a gateway has an owner; leave --owner out");
        Ok(())
    }
}
