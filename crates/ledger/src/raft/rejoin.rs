//! How a replica that has just started makes sure that it breaks no promise that its disk has forgotten.
//!
//! Raft assumes that a voter remembers its votes and the entries that it acknowledged, and nothing on an old copy of a disk
//! shows that it is old. So before a replica takes part, it asks the others where they stand. It adopts the highest vote
//! and copies the highest log.
//!
//! A majority's answers are not enough. One that is out of reach may be the only other member of a majority that this replica
//! has forgotten. Or it may still be counting what this replica told it earlier, and complete that majority after the others
//! have answered. So it waits for one of four things, however long that takes:
//!
//! - Everyone has answered twice, with no restart in between. One round could ask each just when it had forgotten.
//! - The others have committed an entry without it, which their leader made after this start. That log holds all that it can
//!   have helped to commit. And the entry's majority refuses every candidate that can have a forgotten vote, whose log is older.
//! - A replica that runs, and [is in every quorum](super::quorum), has answered, and so has the one that it has voted for.
//! - Its operator [gives the word](super::waiver).
//!
//! What a disk says never ends the wait, since all that answer may have been restored from snapshots together. And those that
//! were not may be behind. So it also waits while it [knows of a block](super::seen) that no log has. Unless a running replica
//! speaks for the ledger, as in the second and third way, it first [asks for such blocks](super::inquiry). If most folders
//! [show that they were restored](super::restore), it waits for every answer, or for its operator.

use std::{
    collections::BTreeMap,
    io,
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use futures_util::future::join_all;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tidewater_rules::{Hash, Member, Purpose, Schedule, Signature};
use tokio::{sync::mpsc::Receiver, time::sleep};

use super::{Entry, LogId, Vote, higher, image::Image, inquiry::Inquiry, waiver::Request};
use crate::{
    files::blocking,
    peer::{Message, is_refusal},
    replica::Shared,
    state::{Command, State},
};

pub(super) const RETRY: Duration = Duration::from_millis(50);
/// After a survey that has failed although all have answered.
const RETRY_REFUSED: Duration = Duration::from_secs(1);
/// How the status begins while a start waits for silent replicas. Their names follow.
pub const WAITS_FOR_SILENT: &str =
    "a start needs every other replica, or else its operator's `tidewater rejoin`, and these have not answered";
/// How it begins while a start on restored folders waits for gateways or archives. Their names follow.
pub const WAITS_AFTER_RESTORE: &str = "most replicas' folders are copies, old or empty, so a start needs every gateway and \
                                       archive, or else `tidewater rejoin --config FILE --restored`, and these have not answered";
/// How the status ends while others know of a block that no log has.
pub const NEEDS_NEWER_FOLDER: &str = "so going on would fork the ledger; start any replica on a newer folder";
const LISTENS: &str = "no leader runs, so it asks the gateways and the archives whether they have later blocks";
const UNFOUNDED: &str =
    "no replica has the ledger's log, and only `init` founds one; if the ledger has run before, check the data folders";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub vote: Option<Vote>,
    /// The highest entry that it holds.
    pub reach: Option<LogId>,
    /// The highest block that it has a file of.
    pub height: u64,
    /// Whether it has a journal, if only the empty one that `init` writes.
    pub has_journal: bool,
    pub is_in_every_quorum: bool,
}

/// Each with its replica's place.
type Standings = Vec<(usize, Standing)>;

/// The highest vote, with the highest log if that is not this replica's own.
pub(super) struct Highest {
    pub image: Image,
    /// The last block whose signatures the highest log has.
    pub height: u64,
}

/// Whether a replica that runs has shown that the ledger has gone on without a break.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ledger {
    Running,
    Stopped,
}

#[derive(Debug, PartialEq)]
struct Rejoin {
    vote: Option<Vote>,
    reach: Option<LogId>,
}

fn decide(own: &Standing, others: &[Standing]) -> Result<Rejoin, &'static str> {
    let all = || others.iter().chain([own]);
    let reach = all().map(|standing| standing.reach).max().flatten();
    if reach.is_none() && all().any(|standing| standing.height > 0) {
        return Err("every Raft journal is lost, and starting anew would fork the blocks that exist");
    }
    // A minority can have slept through the founding, or have been given `init` by mistake.
    if reach.is_none() && 2 * all().filter(|standing| standing.has_journal).count() <= all().count() {
        return Err(UNFOUNDED);
    }
    let vote = all().map(|standing| standing.vote).fold(None, higher);
    Ok(Rejoin { vote, reach })
}

/// A leader that is out of reach may still count what `me` told it, and would commit on that once the quorum is wide again.
fn leader_has_answered(of: &Standing, me: usize, standings: &[(usize, Standing)]) -> bool {
    let has_answered = |place| place == me || standings.iter().any(|(replica, _)| *replica == place);
    of.vote.is_some_and(|vote| has_answered(vote.leader_id.node_id as usize))
}

pub(super) fn is_vouched_for(me: usize, standings: &[(usize, Standing)]) -> bool {
    standings.iter().any(|(_, it)| it.is_in_every_quorum && leader_has_answered(it, me, standings))
}

/// The answers to one call to every other replica.
#[derive(Default)]
pub(super) struct Round {
    pub standings: Standings,
    /// The random number of each replica's process. Those of release 0.5.0 give none.
    pub processes: BTreeMap<usize, Option<u64>>,
}

impl Round {
    pub fn is_full(&self, replicas: usize) -> bool {
        self.processes.len() + 1 == replicas
    }

    /// Whether it covers all that `me` may have forgotten. `earlier` had ended before it began.
    pub fn is_enough(&self, earlier: &Round, me: usize, replicas: usize) -> bool {
        self.is_full(replicas) && self.processes == earlier.processes || is_vouched_for(me, &self.standings)
    }
}

/// A log has no hash of a block, but only the signatures on it. This is one of them.
struct LoggedBlock {
    height: u64,
    replica: u32,
    signature: Signature,
}

impl LoggedBlock {
    fn is(&self, hash: Hash, base: &Schedule) -> bool {
        let signer = base.genesis().ledger.get(self.replica as usize);
        signer.is_some_and(|signer| signer.key.verify(Purpose::Block, base.chain(), &hash.0, &self.signature))
    }
}

/// The last block whose signatures a log has, and the newest set in its snapshot.
fn last_block_and_gateways(image: &Image) -> (Option<LoggedBlock>, Option<Vec<Member>>) {
    let published = |entry: &Entry| match &entry.payload {
        EntryPayload::Normal(command)
            if let Ok(Command::Publish { height, endorsements }) = Command::try_from_slice(&command.0) =>
        {
            let (replica, signatures) = endorsements.first()?;
            Some(LoggedBlock { height, replica: *replica, signature: *signatures.first()? })
        }
        _ => None,
    };
    let state = image.snapshot.as_ref().and_then(|(_, state)| State::try_from_slice(state).ok());
    let gateways = state.as_ref().and_then(|state| Some(state.inbox.schedule().epochs().next_back()?.members.clone()));
    let compacted = state.and_then(|state| state.latest).and_then(|record| {
        let (replica, signature) = *record.head.block.signatures.first()?;
        Some(LoggedBlock { height: record.block().height, replica, signature })
    });
    (image.entries.values().filter_map(published).chain(compacted).max_by_key(|block| block.height), gateways)
}

impl Shared {
    pub fn standing(&self) -> Standing {
        let height = self.height().max(self.found_height);
        let (raft, image) = (self.raft(), self.journal.image());
        let is_in_every_quorum = raft.is_some_and(|raft| self.is_in_every_quorum(&raft, &image));
        Standing {
            vote: image.vote,
            reach: image.reach(),
            height,
            has_journal: image.owner.is_some(),
            is_in_every_quorum,
        }
    }

    /// Gives the highest vote, with the highest log if that is not its own.
    pub async fn rejoin(&self) -> Image {
        let requests = self.waivers.open();
        let (genesis, image) = (self.base.genesis(), self.journal.image().clone());
        let (_, gateways) = blocking(move || last_block_and_gateways(&image)).await;
        let gateways = gateways.unwrap_or_else(|| genesis.gateways.clone());
        let age = Duration::from_millis(self.pulse().wall_ms.saturating_sub(genesis.time_ms));
        let inquiry = Inquiry::new(gateways, self.archives.len(), self.settings.start_patience, age);
        *self.seen.inquiry.lock() = Some(inquiry);
        let image = tokio::select! {
            image = self.find_highest(requests) => image,
            () = self.ask_archives() => unreachable!("it never returns"),
        };
        *self.seen.inquiry.lock() = None;
        image
    }

    async fn find_highest(&self, mut requests: Receiver<Request>) -> Image {
        loop {
            let standings = tokio::select! {
                standings = self.ask_standings() => standings,
                Some(request) = requests.recv() => match self.consider(request).await {
                    Some(image) => return image,
                    None => continue,
                },
            };
            let Some((standings, ledger)) = standings else {
                sleep(RETRY).await;
                continue;
            };
            // Read before the evidence, which comes with the answers.
            let awaited = if ledger == Ledger::Stopped { self.awaited_after_restore(&standings) } else { Vec::new() };
            match self.take_highest(standings, ledger).await {
                Ok(highest) if awaited.is_empty() => return highest.image,
                Ok(_) => self.wait_to_rejoin(format!("{WAITS_AFTER_RESTORE}: {}", awaited.join(", "))),
                Err(why) => self.wait_to_rejoin(why),
            }
            sleep(RETRY_REFUSED).await;
        }
    }

    /// The gateways and archives for which it waits with no time limit.
    pub(super) fn awaited_after_restore(&self, standings: &Standings) -> Vec<String> {
        self.forgetful_majority(standings).map(|_| self.unheard()).unwrap_or_default()
    }

    fn wait_to_rejoin(&self, why: String) {
        if self.wait_for(why.clone()) {
            tracing::info!(why, "waiting to rejoin");
        }
    }

    pub(super) async fn take_highest(&self, standings: Standings, ledger: Ledger) -> Result<Highest, String> {
        // Read before the log is copied, since a ledger that runs makes more blocks meanwhile.
        let (shown, marked, noted) = (self.seen.shown(), self.seen.marked(), self.seen.noted());
        let (replicas, others): (Vec<usize>, Vec<Standing>) = standings.into_iter().unzip();
        let (journal, owner) = (self.journal.clone(), self.owner);
        blocking(move || journal.read_again(owner)).await;
        let own = self.standing();
        let Rejoin { vote, reach } = decide(&own, &others)?;
        let mut image = Image::default();
        if let Some(at) = others.iter().position(|other| other.reach == reach && reach > own.reach) {
            // It may have cut its log back meanwhile, for a new leader.
            let copy = self.image_of(replicas[at]).await.filter(|copy| copy.reach() >= reach);
            image = copy.ok_or("the replica with the highest log has not handed it over")?;
        }
        let highest = if image.reach().is_some() { image.clone() } else { self.journal.image().clone() };
        let (last, _) = blocking(move || last_block_and_gateways(&highest)).await;
        let logged = last.as_ref().map_or(0, |last| last.height);
        let filed = others.iter().fold(own.height, |height, other| height.max(other.height));
        if logged < filed {
            return Err(format!(
                "no Raft journal goes beyond block {logged}, and going on from there would fork the blocks up to {filed}"
            ));
        }
        let fork = |holders, height| {
            format!(
                "{holders} block {height} and no Raft journal in reach goes beyond block {logged}, {NEEDS_NEWER_FOLDER}"
            )
        };
        if logged < shown.height {
            return Err(fork("gateways have seen", shown.height));
        }
        // A backup can have the signatures of a block that was never served, and that a restored ledger has made anew.
        if last.is_some_and(|last| logged == shown.height && !last.is(shown.hash, &self.base)) {
            return Err(format!(
                "gateways have seen another block {logged} than the Raft journals have, {NEEDS_NEWER_FOLDER}"
            ));
        }
        // A running ledger leaves an archive or a note alone that is not its own.
        for (holder, height) in [("an archive has", marked), ("the note beside a replica's key has", noted)] {
            if logged < height && ledger == Ledger::Stopped {
                return Err(fork(holder, height));
            }
        }
        image.vote = higher(image.vote, vote);
        Ok(Highest { image, height: logged })
    }

    /// Gives standings that cover all that it may have forgotten.
    async fn ask_standings(&self) -> Option<(Standings, Ledger)> {
        let some = match self.survey_and_listen().await {
            Ok(enough) => return Some(enough),
            Err(some) => some,
        };
        // The entry may need replicas that are starting too, and so wait for the silent one.
        let all_answer = async {
            loop {
                sleep(RETRY).await;
                if let Ok(all) = self.survey_and_listen().await {
                    return all;
                }
            }
        };
        tokio::select! {
            fenced = self.have_fenced(some) => Some((fenced?, Ledger::Running)),
            all = all_answer => Some(all),
        }
    }

    /// The same as [`Shared::survey`], but that the answers of a stopped ledger count only once the inquiry is over.
    async fn survey_and_listen(&self) -> Result<(Standings, Ledger), Standings> {
        let standings = self.survey().await?;
        if is_vouched_for(self.me, &standings) {
            Ok((standings, Ledger::Running))
        } else if self.seen.has_listened() {
            Ok((standings, Ledger::Stopped))
        } else {
            self.wait_to_rejoin(LISTENS.into());
            Err(standings)
        }
    }

    /// Standings that are enough without a new entry. Otherwise it says whose is missing, and gives the rest.
    pub(super) async fn survey(&self) -> Result<Standings, Standings> {
        let (replicas, mut earlier) = (self.base.genesis().ledger.len(), Round::default());
        let standings = loop {
            let round = self.ask_round().await;
            if round.is_enough(&earlier, self.me, replicas) {
                return Ok(round.standings);
            }
            if !round.is_full(replicas) {
                break round.standings;
            }
            earlier = round;
        };
        self.wait_to_rejoin(format!("{WAITS_FOR_SILENT}: {}", self.silent_names(&standings).join(", ")));
        Err(standings)
    }

    async fn ask_round(&self) -> Round {
        let ask = async |replica| {
            let (stands, seen) = tokio::join!(
                self.peers.call(replica, &Message::Stand, &[]),
                self.peers.call(replica, &Message::Seen, &[])
            );
            match seen {
                Ok((evidence, _)) => self.seen.hear(replica, evidence),
                // Those of release 0.6.0 do not know the question.
                Err(error) if is_refusal(&error) => {}
                Err(_) => return None,
            }
            Some((replica, stands.ok()?))
        };
        let mut round = Round::default();
        for (replica, (standing, body)) in join_all(self.peers.others().map(ask)).await.into_iter().flatten() {
            round.standings.push((replica, standing));
            round.processes.insert(replica, u64::try_from_slice(&body).ok());
        }
        let height =
            round.standings.iter().fold(self.height().max(self.found_height), |height, (_, it)| height.max(it.height));
        self.seen.update(|inquiry| inquiry.note_round(&round.processes, height, Instant::now()));
        round
    }

    pub(super) fn silent_names(&self, standings: &Standings) -> Vec<String> {
        let silent = self.peers.others().filter(|other| standings.iter().all(|(replica, _)| replica != other));
        silent.map(|replica| self.base.genesis().ledger[replica].name.clone()).collect()
    }

    /// Has the leader commit an entry, through another replica if the leader has not answered, and notes where that one stands then.
    async fn have_fenced(&self, mut standings: Standings) -> Option<Standings> {
        let vote = standings.iter().filter_map(|(_, standing)| standing.vote).filter(|vote| vote.committed);
        let vote = vote.max_by_key(|vote| vote.leader_id)?;
        let leader = Some(vote.leader_id.node_id as usize).filter(|leader| *leader != self.me)?;
        let (replica, standing) =
            standings.iter_mut().max_by_key(|(replica, it)| (*replica == leader, it.vote == Some(vote)))?;
        let message = if *replica == leader { Message::Fence } else { Message::FenceFor { starter: self.me, leader } };
        *standing = self.peers.call_within(Duration::MAX, *replica, &message, &[]).await.ok()?.0;
        Some(standings)
    }

    /// The same as [`Shared::fence`] for a starter that cannot reach the leader, and so copies the entry from this replica.
    pub async fn fence_for(&self, starter: usize, leader: usize) -> io::Result<Standing> {
        let replicas = &self.base.genesis().ledger;
        let (starting, _) = replicas.get(starter).zip(replicas.get(leader)).ok_or(io::ErrorKind::InvalidInput)?;
        if leader == self.me {
            self.note_start(&starting.key).await;
            return self.fence().await;
        }
        self.raft().ok_or_else(|| io::Error::other("it has not rejoined yet"))?;
        let message = Message::FenceFor { starter, leader };
        let (fenced, _): (Standing, _) = self.peers.call_within(Duration::MAX, leader, &message, &[]).await?;
        while self.journal.image().reach() < fenced.reach {
            sleep(RETRY).await;
        }
        Ok(self.standing())
    }

    /// Commits an entry for a replica that is starting, and so has no part in that.
    pub async fn fence(&self) -> io::Result<Standing> {
        let raft = self.raft().ok_or_else(|| io::Error::other("it has not rejoined yet"))?;
        let lead_is_over = async {
            while self.leading().is_ok() {
                sleep(RETRY).await;
            }
        };
        tokio::select! {
            biased;
            () = lead_is_over => Err(io::Error::other("it does not lead")),
            written = raft.write_blank() => written.map(|_| self.standing()).map_err(io::Error::other),
        }
    }

    async fn image_of(&self, replica: usize) -> Option<Image> {
        let ((), body) = self.peers.call(replica, &Message::Image, &[]).await.ok()?;
        postcard::from_bytes(&body).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn intact(term: u64, index: u64) -> Standing {
        let vote = Vote::new_committed(term, 1);
        Standing {
            vote: Some(vote),
            reach: Some(LogId::new(vote.leader_id, index)),
            height: 1,
            has_journal: true,
            ..blank()
        }
    }

    fn blank() -> Standing {
        Standing::default()
    }

    #[test]
    fn the_highest_vote_and_log_are_taken_whoever_has_them() {
        let (behind, ahead) = (intact(2, 9), intact(3, 7));
        let highest = Ok(Rejoin { vote: ahead.vote, reach: ahead.reach });
        assert_eq!(decide(&blank(), &[behind.clone(), ahead.clone()]), highest);
        assert_eq!(decide(&ahead, &[behind, blank()]), highest);
    }

    #[test]
    fn the_word_of_a_bound_replica_counts_only_with_that_of_its_leader() {
        let bound = || (2, Standing { is_in_every_quorum: true, ..intact(2, 9) });
        assert!(!is_vouched_for(0, &[bound()]) && !is_vouched_for(0, &[(1, intact(2, 9))]));
        assert!(is_vouched_for(1, &[bound()]) && is_vouched_for(0, &[bound(), (1, blank())]));
    }

    #[test]
    fn a_chain_starts_only_once() {
        let founder = || Standing { has_journal: true, ..blank() };
        assert_eq!(decide(&blank(), &[founder(), founder()]), Ok(Rejoin { vote: None, reach: None }));
        assert!(decide(&founder(), &[founder(), Standing { height: 4, ..blank() }]).is_err());
        assert_eq!(decide(&blank(), &[blank(), blank()]), Err(UNFOUNDED));
        assert_eq!(decide(&founder(), &[blank(), blank()]), Err(UNFOUNDED));
        assert_eq!(decide(&founder(), &[founder(), blank(), blank()]), Err(UNFOUNDED));
    }
}
