//! Notices that a node is cut off or short of parents in the relay, for its log, its health and its metrics.

use std::mem::discriminant;

/// How long nothing is heard before a node is cut off, and how long a follower may search for parents, in microseconds.
const CUT_OFF_AFTER: u64 = 5_000_000;
const SHORT_AFTER: u64 = 10_000_000;
/// A longer time between two looks is a pause of the node's own, and says nothing of the network.
const LONGEST_STEP: u64 = 500_000;

/// One look at the transport and the relay.
#[derive(Clone, Copy)]
pub struct Look {
    pub now: u64,
    /// When a peer was last heard. `None` if the chain has no other gateway that this one could hear.
    pub heard_at: Option<u64>,
    pub parents: usize,
    /// Zero on a gateway.
    pub parents_missing: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    CutOff,
    NoParents,
    FewParents { missing: usize },
}

impl Trouble {
    pub fn words(self) -> String {
        let why = "so it fetches the log and lags; the relay is full or out of reach";
        match self {
            Trouble::CutOff => {
                "it is cut off: no node answers over UDP; check the firewall, the NAT and the gateways' addresses"
                    .into()
            }
            Trouble::NoParents => format!("it has no parent in the relay, {why}"),
            Trouble::FewParents { missing } => format!("it lacks {missing} of the parents that it needs, {why}"),
        }
    }
}

#[derive(Default)]
pub struct Connectivity {
    last: Option<Look>,
    silent_for: u64,
    short_for: u64,
    trouble: Option<Trouble>,
}

impl Connectivity {
    pub fn trouble(&self) -> Option<Trouble> {
        self.trouble
    }

    /// Takes a look, logs a change, and says whether there was one.
    pub fn update(&mut self, look: Look) -> bool {
        let Some(last) = self.last.replace(look) else { return false };
        let step = look.now.saturating_sub(last.now).min(LONGEST_STEP);
        let is_silent = look.heard_at.is_some() && look.heard_at == last.heard_at;
        self.silent_for = if is_silent { self.silent_for + step } else { 0 };
        self.short_for = if look.parents_missing > 0 { self.short_for + step } else { 0 };
        let trouble = match look.parents {
            _ if self.silent_for >= CUT_OFF_AFTER => Some(Trouble::CutOff),
            _ if self.short_for < SHORT_AFTER => None,
            0 => Some(Trouble::NoParents),
            _ => Some(Trouble::FewParents { missing: look.parents_missing }),
        };
        let before = std::mem::replace(&mut self.trouble, trouble);
        let has_changed = before.as_ref().map(discriminant) != trouble.as_ref().map(discriminant);
        match trouble {
            Some(trouble) if has_changed => tracing::warn!("{}", trouble.words()),
            None if has_changed => tracing::info!("it is connected again"),
            _ => {}
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Watched {
        connectivity: Connectivity,
        now: u64,
        heard_at: u64,
    }

    impl Watched {
        /// Lets seconds pass, and returns each trouble that is logged.
        fn pass(&mut self, seconds: u64, hears: bool, parents: usize) -> Vec<Option<Trouble>> {
            let look = |_| {
                self.now += 200_000;
                self.heard_at = if hears { self.now } else { self.heard_at };
                let (now, heard_at, parents_missing) = (self.now, Some(self.heard_at), 4usize.saturating_sub(parents));
                let has_changed = self.connectivity.update(Look { now, heard_at, parents, parents_missing });
                has_changed.then_some(self.connectivity.trouble())
            };
            (0..seconds * 5).filter_map(look).collect()
        }
    }

    #[test]
    fn each_lasting_trouble_and_its_end_are_said_once() {
        let mut node = Watched::default();
        assert_eq!(node.pass(60, false, 0), [Some(Trouble::CutOff)]);
        assert_eq!(node.pass(60, true, 0), [Some(Trouble::NoParents)]);
        assert_eq!(node.pass(60, true, 1), [Some(Trouble::FewParents { missing: 3 })]);
        assert_eq!(node.pass(60, true, 3), []);
        assert_eq!(node.connectivity.trouble(), Some(Trouble::FewParents { missing: 1 }));
        assert_eq!(node.pass(60, true, 4), [None]);
    }

    #[test]
    fn a_short_search_and_a_pause_of_the_node_are_no_trouble() {
        let mut node = Watched::default();
        assert_eq!([node.pass(9, true, 0), node.pass(1, true, 5)], [[], []]);
        node.now += 60_000_000;
        assert_eq!(node.pass(1, false, 0), []);
    }
}
