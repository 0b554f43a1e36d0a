//! Adds receipts and checkpoint votes up to certificates.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashMap;
use tidewater_rules::{Certificate, FragmentId, GatewayId, Schedule, Signature, SignedHeader, Vote, VoteKind};

/// Each signer's newest votes are kept, so a liar can only crowd out its own.
const VOTES_PER_SIGNER: usize = 256;
const HEADERS: usize = 2_048;

type Ballot = (FragmentId, bool);

fn ballot(fragment: FragmentId, kind: VoteKind) -> Ballot {
    (fragment, kind == VoteKind::Checkpoint)
}

#[derive(Default)]
pub(super) struct Tally {
    votes: HashMap<Ballot, Vec<(GatewayId, Signature)>>,
    by_signer: HashMap<GatewayId, VecDeque<Ballot>>,
    headers: HashMap<FragmentId, SignedHeader>,
    header_order: VecDeque<FragmentId>,
}

impl Tally {
    /// Notes a header, and gives its certificate if the receipts came first.
    pub fn header(&mut self, schedule: &Schedule, header: &SignedHeader) -> Option<Arc<Certificate>> {
        let id = header.id();
        if self.headers.insert(id, *header).is_none() {
            self.header_order.push_back(id);
        }
        if self.header_order.len() > HEADERS {
            self.headers.remove(&self.header_order.pop_front()?);
        }
        self.certificate(schedule, id, VoteKind::Receipt)
    }

    /// Counts a vote, and gives the certificate that it completes.
    pub fn vote(&mut self, schedule: &Schedule, vote: &Vote) -> Option<Arc<Certificate>> {
        let key = ballot(vote.fragment, vote.kind);
        let votes = self.votes.entry(key).or_default();
        let place = votes.binary_search_by_key(&vote.signer, |(signer, _)| *signer).err()?;
        votes.insert(place, (vote.signer, vote.signature));
        let completes = Ok(votes.len()) == vote.kind.needed(schedule, vote.fragment.position.slot);
        let recent = self.by_signer.entry(vote.signer).or_default();
        recent.push_back(key);
        if recent.len() > VOTES_PER_SIGNER {
            let oldest = recent.pop_front()?;
            let votes = self.votes.get_mut(&oldest)?;
            votes.retain(|(signer, _)| *signer != vote.signer);
            if votes.is_empty() {
                self.votes.remove(&oldest);
            }
        }
        completes.then(|| self.certificate(schedule, vote.fragment, vote.kind))?
    }

    pub fn has_receipt(&self, fragment: FragmentId, witness: GatewayId) -> bool {
        let votes = self.votes.get(&ballot(fragment, VoteKind::Receipt));
        votes.is_some_and(|votes| votes.iter().any(|(signer, _)| *signer == witness))
    }

    fn certificate(&self, schedule: &Schedule, fragment: FragmentId, kind: VoteKind) -> Option<Arc<Certificate>> {
        let needed = kind.needed(schedule, fragment.position.slot).ok()?;
        let signatures = self.votes.get(&ballot(fragment, kind))?.get(..needed)?.to_vec();
        Some(Arc::new(Certificate { kind, header: *self.headers.get(&fragment)?, signatures }))
    }
}
