//! A file as an archive has it: its frame, then the place of a replica and that one's signature on the name and the contents.
//!
//! So an archive is trusted only to keep bytes. It can neither forge a file nor pass one off as another.

use std::io;

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_archive::Archive;
use tidewater_ledger_client::link::MAX_REQUEST;
use tidewater_rules::{Hash, Purpose, Signature, encode};

use crate::{
    files::{Key, blocking},
    frame,
    replica::Shared,
};

fn signed(key: Key, payload: &[u8]) -> Hash {
    Hash::tagged("archived file", &(key.name(), Hash::of(payload)))
}

/// A bucket stores an object whole or not at all, so a part of one says more about the way from there than about a loss.
fn is_cut_short(object: &[u8]) -> bool {
    let trailer = size_of::<u32>() + size_of::<Signature>();
    object.len() < frame::claimed_end(object).map_or(frame::HEADER_BYTES, |end| end + trailer)
}

impl Shared {
    /// See [`Stores::get`](super::Stores::get).
    pub(super) async fn read_object(&self, archive: &Archive, key: Key) -> io::Result<Option<Bytes>> {
        // Only these two grow with a block's backlog.
        let max_bytes = if matches!(key, Key::Block(_) | Key::Leaves(_)) { 1 << 30 } else { 2 * MAX_REQUEST.body };
        let Some(object) = archive.get(&key.name(), max_bytes as u64).await? else { return Ok(None) };
        if !archive.is_folder() && is_cut_short(&object) {
            let why = "comes cut short; if it is so in the bucket and no copy replaces it, delete it";
            return Err(io::Error::other(format!("the archive {}: its {} {why}", archive.name(), key.name())));
        }
        let base = self.base.clone();
        let check = move || {
            let range = frame::payload(&object).ok()?;
            let (replica, signature) = <(u32, Signature)>::try_from_slice(&object[range.end..]).ok()?;
            let (signer, payload) = (base.genesis().ledger.get(replica as usize)?.key, object.slice(range));
            signer.verify(Purpose::Ledger, base.chain(), &signed(key, &payload).0, &signature).then_some(payload)
        };
        let damaged =
            || format!("the archive {}: its {} is not what a replica has written", archive.name(), key.name());
        blocking(check).await.map(Some).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, damaged()))
    }

    pub(super) async fn write_object(&self, archive: &Archive, key: Key, payload: Bytes) -> io::Result<()> {
        let (chain, secret, me) = (*self.base.chain(), self.key.clone(), self.me as u32);
        let parts = blocking(move || {
            let signature = secret.sign(Purpose::Ledger, &chain, &signed(key, &payload).0);
            [frame::header(&payload).to_vec().into(), payload, encode(&(me, signature)).into()]
        });
        archive.put(&key.name(), parts.await).await
    }
}
