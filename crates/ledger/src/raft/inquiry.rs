//! How long a replica that starts with no running leader listens for [blocks that it has forgotten](super::seen).
//!
//! All replicas may have been restored from backups together, and then only others can tell. So it asks the gateways and the
//! archives, and goes on at the first of these:
//!
//! - All have answered.
//! - A quorum of gateways had followed the ledger up to the replicas' own last block, and the rest have had [`GRACE`]. That is what
//!   a power cut looks like. Such a quorum may need the ledger to save, and among many gateways one is always down.
//! - The silent have had their whole time, since the ledger must start though every gateway is down or emptied.
//!
//! The last two are for folders that show no sign of a [restore](super::restore). If a majority's do, only all answers count.
//!
//! An answer says nothing of later blocks. Another replica may make those, be restored, and start again. So whenever one turns
//! out to be a new process, everybody is asked anew.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use tidewater_ledger_client::Question;
use tidewater_rules::{Member, PublicKey, quorum};

/// How long a start waits for silent gateways and archives, unless a quorum of gateways answer.
pub const START_PATIENCE: Duration = Duration::from_secs(20);
/// A running gateway hears the question within a second.
pub const GRACE: Duration = Duration::from_secs(3);

pub struct Inquiry {
    gateways: Vec<Member>,
    archives: usize,
    patience: Duration,
    /// The chain's age at this start.
    age: Duration,
    /// The last that was seen of each other replica. See [`Round::processes`](super::rejoin::Round::processes).
    processes: BTreeMap<usize, Option<u64>>,
    /// The highest block that any replica has said that it has.
    height: u64,
    asking: Option<Asking>,
}

/// One question, and its answers.
struct Asking {
    question: Question,
    since: Instant,
    /// When each has answered, and up to which block it had followed the ledger.
    gateways: BTreeMap<PublicKey, (Instant, u64)>,
    archives: BTreeSet<usize>,
}

impl Inquiry {
    pub fn new(gateways: Vec<Member>, archives: usize, patience: Duration, age: Duration) -> Inquiry {
        Inquiry { gateways, archives, patience, age, processes: BTreeMap::new(), height: 0, asking: None }
    }

    /// Takes in a round of the other replicas' answers. `height` is that of the highest block that they or this one have.
    pub fn note_round(&mut self, processes: &BTreeMap<usize, Option<u64>>, height: u64, now: Instant) {
        self.height = self.height.max(height);
        if self.asking.is_none() || processes.iter().any(|(place, id)| self.processes.get(place) != Some(id)) {
            self.processes.extend(processes);
            let (gateways, archives) = Default::default();
            self.asking = Some(Asking { question: Question(rand::random()), since: now, gateways, archives });
        }
    }

    pub fn question(&self) -> Option<Question> {
        self.asking.as_ref().map(|asking| asking.question)
    }

    fn asking(&mut self, question: Question) -> Option<&mut Asking> {
        self.asking.as_mut().filter(|asking| asking.question == question)
    }

    pub fn note_gateway(&mut self, question: Question, gateway: PublicKey, followed: u64, now: Instant) {
        if self.gateways.iter().any(|member| member.key == gateway)
            && let Some(asking) = self.asking(question)
        {
            asking.gateways.entry(gateway).or_insert((now, followed));
        }
    }

    pub fn note_archive(&mut self, question: Question, archive: usize) {
        self.asking(question).into_iter().for_each(|asking| _ = asking.archives.insert(archive));
    }

    /// The names of those that have not answered.
    pub fn silent_gateways(&self) -> Vec<String> {
        let has_answered = |key| self.asking.as_ref().is_some_and(|asking| asking.gateways.contains_key(key));
        self.gateways.iter().filter(|member| !has_answered(&member.key)).map(|member| member.name.clone()).collect()
    }

    pub fn silent_archives(&self) -> impl Iterator<Item = usize> {
        (0..self.archives).filter(|archive| self.asking.as_ref().is_none_or(|it| !it.archives.contains(archive)))
    }

    pub fn is_over(&self, now: Instant) -> bool {
        let Some(Asking { since, gateways, archives, .. }) = &self.asking else { return false };
        // One that is emptied, restored or long cut off cannot speak for a silent one. A power cut can cost it the last block.
        let is_level = |followed: u64| followed > 0 && followed.saturating_add(1) >= self.height;
        let has_counted = |(at, followed): &&(Instant, u64)| is_level(*followed) && *at + GRACE <= now;
        // A chain that was made a moment ago has no past to wait for, and its gateways may be started after its ledger.
        let patience = if self.height == 0 { self.age.max(GRACE).min(self.patience) } else { self.patience };
        gateways.len() == self.gateways.len() && archives.len() == self.archives
            || gateways.values().filter(has_counted).count() >= quorum(self.gateways.len())
            || *since + patience <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::tests::genesis;

    const DAY: Duration = Duration::from_secs(86_400);

    /// With eight gateways, one archive, and one other replica.
    fn begun(age: Duration, has_blocks: bool, now: Instant) -> Inquiry {
        let mut inquiry = Inquiry::new(genesis().gateways, 1, START_PATIENCE, age);
        assert!(!inquiry.is_over(now + DAY));
        inquiry.note_round(&[(1, Some(7))].into(), if has_blocks { 9 } else { 0 }, now);
        inquiry
    }

    fn answer(inquiry: &mut Inquiry, question: Question, gateways: usize, followed: u64, now: Instant) {
        genesis().gateways.iter().take(gateways).for_each(|it| inquiry.note_gateway(question, it.key, followed, now));
    }

    fn seconds_to_end(inquiry: &Inquiry, now: Instant) -> u64 {
        (0..).find(|seconds| inquiry.is_over(now + Duration::from_secs(*seconds))).unwrap()
    }

    #[test]
    fn the_silent_get_their_whole_time_unless_a_quorum_had_followed_the_ledger_to_its_end() {
        let now = Instant::now();
        let wait = |gateways, followed, archive_answers: bool| {
            let mut inquiry = begun(DAY, true, now);
            let question = inquiry.question().unwrap();
            answer(&mut inquiry, question, gateways, followed, now);
            inquiry.note_gateway(question, genesis().ledger[0].key, 9, now);
            archive_answers.then(|| inquiry.note_archive(question, 0));
            seconds_to_end(&inquiry, now)
        };
        assert_eq!([8, 7, 6, 5, 0].map(|gateways| wait(gateways, 9, true)), [0, 3, 3, 20, 20]);
        assert_eq!([wait(8, 0, true), wait(8, 9, false)], [0, 3]);
        assert_eq!([0, 7, 8].map(|followed| wait(7, followed, true)), [20, 20, 3]);
    }

    #[test]
    fn a_first_start_waits_no_longer_than_its_chain_is_old() {
        let now = Instant::now();
        let wait = |age, has_blocks| seconds_to_end(&begun(Duration::from_secs(age), has_blocks, now), now);
        assert_eq!([wait(0, false), wait(9, false), wait(999, false), wait(0, true)], [3, 9, 20, 20]);
        let mut inquiry = begun(DAY, false, now);
        let question = inquiry.question().unwrap();
        answer(&mut inquiry, question, 7, 0, now);
        assert_eq!(seconds_to_end(&inquiry, now), 20);
    }

    #[test]
    fn answers_count_until_another_replica_has_restarted() {
        let now = Instant::now();
        let mut inquiry = begun(DAY, true, now);
        let first = inquiry.question().unwrap();
        answer(&mut inquiry, first, 8, 9, now);
        inquiry.note_round(&BTreeMap::new(), 9, now);
        inquiry.note_round(&[(1, Some(7))].into(), 9, now);
        assert_eq!(seconds_to_end(&inquiry, now), 3);
        inquiry.note_round(&[(1, Some(8))].into(), 9, now + DAY);
        answer(&mut inquiry, first, 8, 9, now + DAY);
        assert_eq!((seconds_to_end(&inquiry, now + DAY), inquiry.silent_gateways().len()), (20, 8));
    }
}
