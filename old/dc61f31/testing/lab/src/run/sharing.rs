//! Sharing the reading of the settled log among hosts.
//!
//! Every host with clients needs the whole log, to check its record. If each read it from the ledger, 64 hosts would fetch
//! 20 GB after 40 s at the peak. So each slot falls to one host, which reads it from the ledger and checks every signature in
//! it. The others copy it from a gateway of their own. They trust that no more than the ledger: all the headers must still
//! make one chain up to the block's.

use std::ops::Range;

use anyhow::Result;
use tidewater_rules::{Block, Header, Position, Slot};

use super::{Run, readers};
use crate::check::{Stretch, after};

/// Which of the hosts with clients this one is, and how many there are.
#[derive(Clone, Copy)]
pub struct Share {
    pub place: u64,
    pub hosts: u64,
}

impl Share {
    fn has(self, slot: Slot) -> bool {
        slot.0 % self.hosts == self.place
    }
}

impl Run {
    /// The settled log after `parent`, up to the end of `block`.
    pub(super) fn read_shared(&self, parent: Header, block: &Block) -> Result<Vec<Stretch>> {
        let (history, entries) = (self.history(), parent.end_index()..block.settled);
        let mut gateways = self.layout.gateways().filter(|node| node.is_local() && !history.is_silent(&node.name));
        let copies = match gateways.next().filter(|_| self.share.hosts > 1 && !entries.is_empty()) {
            Some(gateway) if readers::ask_for_settled(&[gateway], &self.chain, entries.end - 1)[0].is_some() => {
                // What cannot be copied comes from the ledger. The check of the nodes' logs reports why.
                readers::read_node(gateway, &self.chain, entries, Stretch::copied).unwrap_or_default()
            }
            _ => Vec::new(),
        };
        let copies = copies.into_iter().flatten().filter(|copy| !self.share.has(copy.headers[0].slot));
        fill_gaps(parent, copies, block.tip.position, |positions| readers::read_ledger(&self.chain, positions))
    }
}

/// Puts what `read` gives around `copies`, which have one fragment each. The last fragment is always read, for its checkpoint.
fn fill_gaps(
    mut parent: Header,
    copies: impl Iterator<Item = Stretch>,
    last: Position,
    read: impl Fn(Range<Position>) -> Result<Vec<Stretch>>,
) -> Result<Vec<Stretch>> {
    let mut stretches = Vec::new();
    for copy in copies {
        let header = copy.headers[0].header;
        // Pages overlap, and the last may go on beyond the block.
        if header.position() <= parent.position() || header.position() >= last {
            continue;
        }
        if !header.follows(&parent) {
            stretches.extend(read(after(parent.position())..header.position())?);
        }
        stretches.push(copy);
        parent = header;
    }
    stretches.extend(read(after(parent.position())..after(last))?);
    Ok(stretches)
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, sync::Arc};

    use tidewater_client::wire::PageFragment;
    use tidewater_rules::{Fragment, Segment, VoteKind};

    use super::*;
    use crate::check::{
        Kind, Log, Violations,
        fixture::{certify, fragment, schedule},
    };

    /// Six fragments, and from the fourth on a rival that does not close its slot there.
    fn chain(is_rival: bool) -> Vec<Arc<Fragment>> {
        let (schedule, mut parent) = (schedule(), Header::genesis(schedule().chain()));
        let sign = |(slot, closing)| {
            let signed = fragment(&schedule, &parent, Slot(slot), &[], closing);
            parent = signed.header().header;
            signed
        };
        [(1, false), (1, true), (2, false), (2, !is_rival), (3, false), (3, false)].map(sign).into()
    }

    /// What is wrong with the log that these copies give, and which fragments came from the ledger.
    fn read_with(copies: &[&Arc<Fragment>]) -> (Vec<Kind>, Vec<usize>) {
        let (schedule, settled, fetched) = (schedule(), chain(false), RefCell::new(Vec::new()));
        let read = |positions: Range<Position>| {
            let places = Vec::from_iter((0..6).filter(|n| positions.contains(&settled[*n].id().position)));
            let fragments = places.iter().map(|n| settled[*n].clone()).collect();
            let certificates = vec![certify(&schedule, &settled[5], VoteKind::Checkpoint)];
            fetched.borrow_mut().extend(places);
            Ok(vec![Stretch::new(&Segment { fragments, certificates }, &schedule)])
        };
        let copy = |copy: &&Arc<Fragment>| {
            Stretch::copied(&PageFragment { fragment: *copy.header(), transactions: copy.entries().clone() })
        };
        let (mut log, mut violations) = (Log::default(), Violations::default());
        let stretches = fill_gaps(log.tip(&schedule), copies.iter().map(copy), settled[5].id().position, read);
        log.extend(&schedule, stretches.unwrap(), &mut violations);
        assert_eq!(log.headers.len(), 6);
        (violations.kinds(), fetched.take())
    }

    #[test]
    fn the_ledger_gives_what_the_copies_lack_and_the_last_fragment() {
        let own = chain(false);
        assert_eq!(read_with(&[&own[1], &own[1], &own[2], &own[4], &own[5]]), (vec![], vec![0, 3, 5]));
        assert_eq!(read_with(&[]), (vec![], vec![0, 1, 2, 3, 4, 5]));
    }

    #[test]
    fn a_copy_of_another_history_is_a_violation() {
        assert_eq!(read_with(&[&chain(true)[3]]).0, [Kind::DifferentHistory]);
    }
}
