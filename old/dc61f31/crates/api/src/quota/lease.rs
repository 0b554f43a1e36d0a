//! What one call, transaction or response holds of its client's quota.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use tidewater_client::wire::RpcError;
use tidewater_rules::Level;

use super::{
    MODEST_BYTES, Quota, Resource,
    pages::Listing,
    usage::{FIRST_PATIENT, HOARDED, LARGE, PATIENT, WHOLE},
};
use crate::buffer::FREE_BYTES;

/// Part of a quota, given back when dropped.
pub(crate) struct Lease {
    quota: Arc<Quota>,
    held: [u64; 4],
    /// How much of that counts as [`Usage::submitted`].
    submitted: [u64; 4],
    pub(super) pages: Vec<Listing>,
}

impl Lease {
    pub fn new(quota: &Arc<Quota>) -> Lease {
        Lease { quota: quota.clone(), held: [0; 4], submitted: [0; 4], pages: Vec::new() }
    }

    pub fn quota(&self) -> &Quota {
        &self.quota
    }

    pub fn held(&self, resource: Resource) -> usize {
        self.held[resource as usize] as usize
    }

    pub fn grow(&mut self, resource: Resource, amount: usize) -> bool {
        self.grow_up_to(resource, amount, WHOLE)
    }

    pub(super) fn grow_up_to(&mut self, resource: Resource, amount: usize, total_parts: u64) -> bool {
        let (own, total) = self.quota.ceilings(resource, amount as u64);
        let ceiling = self.quota.total.ceiling(resource, total).min(self.quota.total.part(resource, total_parts));
        self.grow_within(resource, amount, own, ceiling)
    }

    /// Grows by part of a [buffer](crate::buffer), which counts as large however it arrives.
    pub fn grow_buffer(&mut self, bytes: usize) -> bool {
        self.grow_hoard(Resource::BufferBytes, bytes)
    }

    /// Grows by bytes that are held for as long as the client likes.
    fn grow_hoard(&mut self, resource: Resource, bytes: usize) -> bool {
        let is_modest = self.quota.own.used(resource) + bytes as u64 <= MODEST_BYTES;
        let ceiling = self.quota.total.ceiling(resource, if is_modest { LARGE } else { HOARDED });
        self.grow_within(resource, bytes, LARGE, ceiling)
    }

    fn grow_within(&mut self, resource: Resource, amount: usize, own_parts: u64, ceiling: u64) -> bool {
        let taken = self.quota.take(resource, amount as u64, own_parts, ceiling);
        self.held[resource as usize] += if taken { amount as u64 } else { 0 };
        taken
    }

    pub fn shrink(&mut self, resource: Resource, amount: usize) {
        self.held[resource as usize] -= amount as u64;
        self.quota.give(resource, amount as u64);
        let ended = self.submitted[resource as usize].saturating_sub(self.held[resource as usize]);
        if ended > 0 {
            self.submitted[resource as usize] -= ended;
            for usage in [&self.quota.own, &*self.quota.total] {
                usage.submitted[resource as usize].fetch_sub(ended, Relaxed);
            }
        }
    }

    /// Takes over another lease of the same client.
    pub fn absorb(&mut self, mut other: Lease) {
        self.pages.append(&mut other.pages);
        for (mine, theirs) in [(&mut self.held, &mut other.held), (&mut self.submitted, &mut other.submitted)] {
            mine.iter_mut().zip(std::mem::take(theirs)).for_each(|(held, more)| *held += more);
        }
    }

    /// Holds one more request of `bytes`, which the client's rate has paid for.
    pub fn hold(&mut self, bytes: usize) -> Result<(), RpcError> {
        self.hold_with(bytes, Lease::grow)
    }

    /// Like [`Lease::hold`], for a submission that is answered at `level`.
    pub fn hold_submission(&mut self, bytes: usize, level: Level) -> Result<(), RpcError> {
        let is_first = self.quota.own.submitted(Resource::InFlight) == 0;
        let patient = if is_first { FIRST_PATIENT } else { PATIENT };
        let parts = if level >= Level::Final && !self.quota.trusted { patient } else { WHOLE };
        let bytes = match self.hold_with(bytes, |lease, resource, bytes| lease.grow_up_to(resource, bytes, parts)) {
            // It takes the room that came with its connection, so `connections` bounds these.
            Err(_) if parts == FIRST_PATIENT && bytes <= FREE_BYTES => {
                self.grow(Resource::InFlight, 1).then_some(0).ok_or_else(|| Resource::InFlight.exhausted())?
            }
            held => held.map(|()| bytes)?,
        };
        if !self.quota.trusted {
            for (resource, amount) in [(Resource::InFlight, 1), (Resource::InFlightBytes, bytes as u64)] {
                self.submitted[resource as usize] += amount;
                for usage in [&self.quota.own, &*self.quota.total] {
                    usage.submitted[resource as usize].fetch_add(amount, Relaxed);
                }
            }
        }
        Ok(())
    }

    /// Like [`Lease::hold`], for a call that may wait for as long as the client likes.
    pub fn hold_waiting(&mut self, bytes: usize) -> Result<(), RpcError> {
        self.hold_with(bytes, Lease::grow_hoard)
    }

    fn hold_with(&mut self, bytes: usize, grow: impl Fn(&mut Lease, Resource, usize) -> bool) -> Result<(), RpcError> {
        if !self.grow(Resource::InFlight, 1) {
            return Err(Resource::InFlight.exhausted());
        }
        if !grow(self, Resource::InFlightBytes, bytes) {
            self.shrink(Resource::InFlight, 1);
            return Err(Resource::InFlightBytes.exhausted());
        }
        Ok(())
    }

    /// Undoes [`Lease::hold_submission`] at the saved level.
    pub fn release(&mut self, bytes: usize) {
        self.shrink(Resource::InFlight, 1);
        self.shrink(Resource::InFlightBytes, bytes);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let held = Resource::ALL.into_iter().zip(self.held).filter(|(_, held)| *held > 0);
        held.for_each(|(resource, held)| self.shrink(resource, held as usize));
    }
}

/// A response that counts against its client's buffer until it has been written.
pub(crate) struct Leased {
    pub bytes: Vec<u8>,
    pub lease: Lease,
}

impl Leased {
    pub fn new(quota: &Arc<Quota>, bytes: Vec<u8>) -> Result<Leased, RpcError> {
        quota.lease(Resource::BufferBytes, bytes.len()).map(|lease| Leased { bytes, lease })
    }

    /// Counts it as a [buffer](crate::buffer), since it is kept until another call ends. That wait says nothing of its reader's line.
    pub fn kept(mut self) -> Result<Leased, RpcError> {
        self.lease.pages.clear();
        let bytes = self.lease.held(Resource::BufferBytes);
        self.lease.shrink(Resource::BufferBytes, bytes);
        self.lease.grow_buffer(bytes).then_some(self).ok_or_else(|| Resource::BufferBytes.exhausted())
    }
}

impl AsRef<[u8]> for Leased {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
