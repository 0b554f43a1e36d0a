//! The part of the core that the saving path gets: it can extend an open slot and vote on fragments.
//!
//! Arming, sealing, opening a slot and reporting a sync all take a `&mut` [`Core`] or a [`Voter`], and it has neither. So no
//! change to how transactions travel can decide a handoff, or let a receipt out early.

use std::{ops::Deref, sync::Arc};

use tidewater_rules::{Certificate, Fragment, FragmentId, PublicKey, Slot};

use crate::{Chain, Core, Draft, Effect, Proposer, Seen, Unsynced, Verdict, Voter, Witness};

/// A core that can be read, and changed only in the ways below.
///
/// ```compile_fail,E0596
/// fn lie(signer: &mut tidewater_safety::Signer) {
///     signer.synced(u64::MAX);
/// }
/// ```
pub struct Signer(Core);

/// Opens one [`Signer`]. Only the holder of its secret key can make another.
pub struct Authority(PublicKey);

/// What a [`Voter`] has bound itself to, without the means to bind it further.
#[derive(Clone, Copy)]
pub struct Permit<'a>(&'a Voter);

impl Deref for Signer {
    type Target = Core;

    fn deref(&self) -> &Core {
        &self.0
    }
}

impl Signer {
    pub fn new(core: Core) -> (Signer, Authority) {
        let authority = Authority(core.public_key());
        (Signer(core), authority)
    }

    /// The whole core.
    pub fn core(&mut self, authority: &Authority) -> &mut Core {
        assert!(authority.0 == self.public_key(), "it is another core's authority");
        &mut self.0
    }

    pub fn effects(&mut self) -> impl Iterator<Item = Effect> {
        self.0.effects()
    }

    /// See [`Chain::insert`].
    pub fn insert(&mut self, chain: &mut Chain, fragment: Arc<Fragment>) {
        chain.insert(&mut self.0, fragment, false);
    }

    /// See [`Chain::certify`].
    pub fn certify(&mut self, chain: &mut Chain, certificate: Arc<Certificate>) {
        chain.certify(&mut self.0, certificate);
    }

    /// See [`Proposer::extend`].
    pub fn extend(
        &mut self,
        chain: &mut Chain,
        permit: Permit,
        proposer: &mut Proposer,
        draft: &Draft,
        closing: bool,
        clock_ms: u64,
    ) -> Option<Arc<Fragment>> {
        proposer.extend(&mut self.0, chain, permit.0, draft, closing, clock_ms)
    }

    /// See [`Witness::witness`].
    pub fn witness(
        &mut self,
        chain: &mut Chain,
        permit: Permit,
        witness: &mut Witness,
        seen: &mut Seen,
        id: FragmentId,
    ) -> Verdict {
        witness.witness(&mut self.0, chain, seen, permit.0, id)
    }

    /// See [`Voter::checkpoint_vote`].
    pub fn checkpoint_vote(&mut self, chain: &Chain, permit: Permit, fragment: FragmentId) -> Option<Unsynced> {
        permit.0.checkpoint_vote(&mut self.0, chain, fragment)
    }
}

impl<'a> From<&'a Voter> for Permit<'a> {
    fn from(voter: &'a Voter) -> Permit<'a> {
        Permit(voter)
    }
}

impl Permit<'_> {
    /// The highest slot that it has armed or sealed for.
    pub fn bound(self) -> Slot {
        self.0.bound()
    }

    /// It signs nothing below this slot.
    pub fn sealed(self) -> Slot {
        self.0.votes().sealed
    }

    pub fn may_sign_in(self, slot: Slot) -> bool {
        self.0.may_sign_in(slot)
    }

    /// See [`Witness::is_open`].
    pub fn may_witness(self, witness: &Witness, chain: &Chain, slot: Slot) -> bool {
        witness.is_open(chain, self.0, slot)
    }
}
