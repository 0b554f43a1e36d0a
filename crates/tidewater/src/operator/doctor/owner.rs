//! Whether a thief on the gateway's machine could take its stake.

use std::{fs, path::PathBuf};

use tidewater_client::keys;
use tidewater_inbox::Ownership;
use tidewater_rules::PublicKey;

use super::{
    Patient,
    finding::{Check, Finding},
};
use crate::operator::owner::{OwnerKey, UNOWNED_RISK};

pub fn judge(Ownership { owner, next_owner, .. }: Ownership, patient: &Patient) -> Finding {
    let name_one = patient.command("gateway name-owner --owner OWNER");
    if let Some(file) = owner.or(next_owner.map(|next| next.key)).and_then(|key| copy_beside_node(key, patient)) {
        return Check::Owner.wrong(
            format!("the owner's key is in {}, so {UNOWNED_RISK}", file.display()),
            "Move it to a machine that runs no node. If it may have been copied, give the order `hand-over`.",
        );
    }
    match (owner, next_owner) {
        (Some(owner), _) => Check::Owner.ok(OwnerKey(owner).to_string()),
        (None, Some(next)) => Check::Owner
            .note(format!("{} is named, and owns it from block {}", OwnerKey(next.key), next.height))
            .then(format!("If that is not yours, the node's key is stolen: run {name_one} now.")),
        (None, None) => {
            let found = format!("it has none, so {UNOWNED_RISK}");
            let step = format!(
                "On a machine that runs no node, run `tidewater owner new owner.key`, which prints OWNER. Here, run {name_one}."
            );
            match patient.may_lack_owner {
                true => Check::Owner.note(found).then(step),
                false => Check::Owner.wrong(found, format!("{step} On a test chain, pass --no-owner to `doctor`.")),
            }
        }
    }
}

/// A `.key` file with this key, in the folder of the node's key or of its configuration.
fn copy_beside_node(owner: PublicKey, patient: &Patient) -> Option<PathBuf> {
    let folders = [&patient.config.key, &patient.file].map(|file| fs::read_dir(file.with_file_name(".")));
    let files = folders.into_iter().flatten().flatten().flatten().map(|entry| entry.path());
    let mut key_files = files.filter(|file| file.extension().is_some_and(|end| end == "key") && file.is_file());
    key_files.find(|file| keys::load(file).is_ok_and(|key| key.public() == owner))
}
