//! A second branch that shadows the honest leader's fragments, with the same transactions.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_protocol::{Message, Origin};
use tidewater_rules::{Entries, Fragment, GatewayId, Header, Opening, PublicKey, SignedHeader, Transaction};

use crate::stage::Stage;

/// More than a leader ever has unsaved.
const REMEMBERED: usize = 128;

pub struct Branch {
    pub tip: Arc<Fragment>,
    /// By the sequence number of the honest fragment that each stands for.
    shadows: BTreeMap<u32, Arc<Fragment>>,
}

impl Branch {
    /// Starts with a fragment at the position of `honest`, in which its transactions have other indexes.
    pub fn against(stage: &Stage, honest: &Fragment) -> Branch {
        let mut transactions: Vec<Transaction> = honest.entries().transactions().collect();
        if transactions.len() < 2 {
            // There is no other order, so it jumps the queue with a transaction of its own.
            let (nonce, expiry) = (honest.header().first_index, honest.header().slot);
            transactions.extend(Transaction::sign(stage.chain(), &stage.key, nonce, expiry, b""));
        }
        let entries: Entries = transactions.iter().rev().collect();
        let (count, entries_root) = (entries.len() as u32, tidewater_rules::merkle::root(entries.ids()));
        let header = Header { count, entries_root, closing: false, ..honest.header().header };
        let header = SignedHeader::sign(stage.chain(), &stage.key, header);
        let rival = Fragment::assemble(header, honest.opening().cloned(), entries).expect("the header was made to fit");
        Branch::starting_with(rival)
    }

    /// Starts with the opening fragment `honest`, moved onto another parent.
    pub fn on(stage: &Stage, honest: &Fragment, parent: &Header, opening: Opening) -> Branch {
        let (opening, entries) = (Some((honest.header().slot, opening)), honest.entries().clone());
        Branch::starting_with(Fragment::sign(stage.chain(), &stage.key, parent, opening, entries, false))
    }

    fn starting_with(first: Fragment) -> Branch {
        let tip = Arc::new(first);
        Branch { shadows: [(tip.header().sequence, tip.clone())].into(), tip }
    }

    pub fn extend(&mut self, stage: &Stage, entries: Entries) -> Arc<Fragment> {
        self.tip = Arc::new(Fragment::sign(stage.chain(), &stage.key, self.tip.header(), None, entries, false));
        self.tip.clone()
    }

    /// The counterpart on this branch of an honest proposal.
    pub fn shadow(&mut self, stage: &Stage, honest: &Proposal) -> Option<Proposal> {
        let (sequence, entries) = (honest.fragment.header().sequence, honest.fragment.entries());
        if self.shadows.last_key_value().is_some_and(|(last, _)| *last < sequence) {
            let shadow = self.extend(stage, entries.clone());
            self.shadows.insert(sequence, shadow);
            if self.shadows.len() > REMEMBERED {
                self.shadows.pop_first();
            }
        }
        let (fragment, mut origins) = (self.shadows.get(&sequence)?.clone(), honest.origins.clone());
        if fragment.entries() != entries {
            origins.iter_mut().for_each(|origin| origin.first = fragment.header().count - origin.first - origin.count);
        }
        Some(Proposal { fragment, origins })
    }
}

#[derive(Clone)]
pub struct Proposal {
    pub fragment: Arc<Fragment>,
    pub origins: Vec<Origin>,
}

impl Proposal {
    /// Sends it to `to`, and promises its positions to the users' gateways other than `kept_from`.
    pub fn send(self, stage: &mut Stage, to: Vec<PublicKey>, kept_from: &[PublicKey]) {
        for origin in &self.origins {
            let mut gateway = stage.keys([origin.gateway]);
            gateway.retain(|key| !kept_from.contains(key));
            Message::placed(&self.fragment, origin, Vec::new(), Vec::new())
                .into_iter()
                .for_each(|m| stage.send(gateway.clone(), m));
        }
        let to = to.into_iter().filter(|key| !kept_from.contains(key)).collect();
        stage.send(to, Message::Propose { fragment: self.fragment, origins: self.origins });
    }

    /// Has the receipts sent to every witness, so that one that lies can sign for a fragment that it was not shown.
    pub fn shared_among(mut self, witnesses: &[GatewayId]) -> Proposal {
        let empty = |id: &GatewayId| Origin { gateway: *id, first: 0, count: 0, taken: 0, collector: *id };
        self.origins.extend(witnesses.iter().map(empty));
        self
    }
}
