//! How a replica that has just started makes sure that it breaks no promise that its disk has forgotten.
//!
//! Raft assumes that a voter remembers its votes and the entries that it acknowledged. So before a replica takes part,
//! it asks the others where they stand. It adopts the highest vote, and the highest log id as its *floor*: it helps to
//! elect nobody whose log ends below that. Whatever majority it once belonged to, it has then heard from another member.

use serde::{Deserialize, Serialize};

use super::{LogId, Vote, journal::Marks};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub vote: Option<Vote>,
    /// The highest entry that it holds, or its floor if that is higher.
    pub reach: Option<LogId>,
    pub marks: Marks,
    /// Its journal is missing, damaged or known to be old, and it has not rejoined since.
    pub forgetful: bool,
    /// The highest block in its archive.
    pub height: u64,
}

#[derive(Debug, PartialEq)]
pub struct Rejoin {
    pub vote: Option<Vote>,
    pub floor: Option<LogId>,
}

/// `others` are the answers heard so far. `waited` says that the rest have had their time.
pub fn decide(own: &Standing, others: &[Standing], waited: bool) -> Result<Rejoin, &'static str> {
    let replicas = own.marks.len();
    let majority = replicas / 2 + 1;
    let reliable = others.iter().filter(|other| !other.forgetful).count();
    if others.len() + 1 < replicas {
        if own.forgetful && reliable < replicas - majority + 1 {
            return Err("its disk is empty, damaged or old, and too few intact replicas have answered");
        }
        if !waited || others.len() + 1 < majority {
            return Err("too few replicas have answered");
        }
    }
    let all = || others.iter().chain([own]);
    let floor = all().map(|standing| standing.reach).max().flatten();
    if floor.is_none() && all().any(|standing| standing.height > 0) {
        return Err("every Raft journal is lost, and starting anew would fork the blocks that exist");
    }
    let vote = all().map(|standing| standing.vote).fold(None, |a, b| if b > a { b } else { a });
    Ok(Rejoin { vote, floor })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn intact(replicas: usize, term: u64, index: u64) -> Standing {
        let vote = Vote::new_committed(term, 1);
        let reach = Some(LogId::new(vote.leader_id, index));
        Standing { vote: Some(vote), reach, marks: vec![0; replicas], forgetful: false, height: 1 }
    }

    fn blank(replicas: usize) -> Standing {
        Standing { marks: vec![0; replicas], forgetful: true, ..Default::default() }
    }

    #[test]
    fn a_forgetful_replica_hears_from_every_majority_that_it_was_in() {
        let (behind, ahead) = (intact(3, 2, 9), intact(3, 3, 7));
        assert!(decide(&blank(3), std::slice::from_ref(&behind), true).is_err());
        let rejoin = decide(&blank(3), &[behind, ahead.clone()], false);
        assert_eq!(rejoin, Ok(Rejoin { vote: ahead.vote, floor: ahead.reach }));
        let peer = intact(5, 1, 1);
        assert!(decide(&blank(5), &[peer.clone(), peer.clone(), blank(5)], true).is_err());
        assert!(decide(&blank(5), &[peer.clone(), peer.clone(), peer], true).is_ok());
    }

    #[test]
    fn an_intact_replica_makes_do_with_a_majority_after_waiting() {
        let (own, others) = (intact(3, 1, 5), [intact(3, 1, 4)]);
        assert!(decide(&own, &[], true).is_err());
        assert!(decide(&own, &others, false).is_err());
        assert_eq!(decide(&own, &others, true).unwrap().floor, own.reach);
    }

    #[test]
    fn a_chain_starts_only_once() {
        assert_eq!(decide(&blank(3), &[blank(3), blank(3)], false), Ok(Rejoin { vote: None, floor: None }));
        assert!(decide(&blank(3), &[blank(3), Standing { height: 4, ..blank(3) }], true).is_err());
    }
}
