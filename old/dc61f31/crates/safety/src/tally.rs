//! Adds a slot's votes of one kind up to certificates.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashMap;
use tidewater_rules::{Certificate, FragmentId, GatewayId, Signature, SignedHeader, Vote, VoteKind};

/// Each signer's newest votes are kept, so a liar can only crowd out its own.
const VOTES_PER_SIGNER: usize = 256;
const HEADERS: usize = 2_048;

pub struct Tally {
    kind: VoteKind,
    needed: usize,
    /// In order of signer.
    votes: HashMap<FragmentId, Vec<(GatewayId, Signature)>>,
    by_signer: HashMap<GatewayId, VecDeque<FragmentId>>,
    headers: HashMap<FragmentId, SignedHeader>,
    header_order: VecDeque<FragmentId>,
}

impl Tally {
    pub fn new(kind: VoteKind, needed: usize) -> Tally {
        let (votes, by_signer, headers, header_order) = Default::default();
        Tally { kind, needed, votes, by_signer, headers, header_order }
    }

    /// Notes a header that is to be voted on, and gives its certificate if the votes came first.
    pub fn header(&mut self, header: &SignedHeader) -> Option<Arc<Certificate>> {
        let id = header.id();
        if self.headers.insert(id, *header).is_none() {
            self.header_order.push_back(id);
        }
        if self.header_order.len() > HEADERS {
            self.headers.remove(&self.header_order.pop_front()?);
        }
        self.certificate(id)
    }

    /// Counts a vote, and gives the certificate that it completes.
    pub fn vote(&mut self, vote: &Vote) -> Option<Arc<Certificate>> {
        debug_assert_eq!(vote.kind, self.kind);
        let votes = self.votes.entry(vote.fragment).or_insert_with(|| Vec::with_capacity(self.needed));
        let place = votes.binary_search_by_key(&vote.signer, |(signer, _)| *signer).err()?;
        votes.insert(place, (vote.signer, vote.signature));
        let completes = votes.len() == self.needed;
        let recent = self.by_signer.entry(vote.signer).or_default();
        recent.push_back(vote.fragment);
        if recent.len() > VOTES_PER_SIGNER {
            let oldest = recent.pop_front()?;
            let votes = self.votes.get_mut(&oldest)?;
            votes.retain(|(signer, _)| *signer != vote.signer);
            if votes.is_empty() {
                self.votes.remove(&oldest);
            }
        }
        completes.then(|| self.certificate(vote.fragment))?
    }

    pub fn retain(&mut self, keep: impl Fn(&FragmentId) -> bool) {
        self.votes.retain(|id, _| keep(id));
        self.by_signer.values_mut().for_each(|recent| recent.retain(&keep));
        self.headers.retain(|id, _| keep(id));
        self.header_order.retain(keep);
    }

    pub fn has_vote(&self, fragment: FragmentId, voter: GatewayId) -> bool {
        self.votes.get(&fragment).is_some_and(|votes| votes.iter().any(|(signer, _)| *signer == voter))
    }

    fn certificate(&self, fragment: FragmentId) -> Option<Arc<Certificate>> {
        let signatures = self.votes.get(&fragment)?.get(..self.needed)?.to_vec();
        Some(Arc::new(Certificate { kind: self.kind, header: *self.headers.get(&fragment)?, signatures }))
    }
}
