//! A second branch that shadows the honest leader's fragments, with the same transactions.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_protocol::Message;
use tidewater_rules::{Entries, Fragment, Header, Opening, SignedHeader, Transaction};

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

    /// The counterpart on this branch of a proposal or a promise.
    pub fn shadow(&mut self, stage: &Stage, honest: &Message) -> Option<Message> {
        match honest {
            Message::Propose { fragment, origins } => {
                let sequence = fragment.header().sequence;
                if self.shadows.last_key_value().is_some_and(|(last, _)| *last < sequence) {
                    let shadow = self.extend(stage, fragment.entries().clone());
                    self.shadows.insert(sequence, shadow);
                    if self.shadows.len() > REMEMBERED {
                        self.shadows.pop_first();
                    }
                }
                Some(Message::Propose { fragment: self.shadows.get(&sequence)?.clone(), origins: origins.clone() })
            }
            Message::Placed { header, ids, received, .. } => {
                let shadow = self.shadows.get(&header.sequence)?;
                let all = shadow.entries().ids();
                let first = all.iter().position(|id| [ids.first(), ids.last()].contains(&Some(id)))?;
                let run = first..first + ids.len();
                let (ids, path) = (all.get(run.clone())?.to_vec(), shadow.tree().path(run));
                Some(Message::Placed { header: *shadow.header(), first: first as u32, ids, path, received: *received })
            }
            _ => None,
        }
    }
}
