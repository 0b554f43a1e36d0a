//! What nodes say to each other, and the checks that need no state.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{
    ArmVote, Backing, Batch, Certificate, Entries, Fragment, FragmentId, GatewayId, Generation, Hash, Header, Invalid,
    MAX_FRAGMENT_BYTES, MAX_GATEWAYS, Offence, Position, PublicKey, Schedule, Segment, Signature, SignedEpoch,
    SignedHeader, SignedSeal, Slot, Verify, Vote, VoteKind,
};

use crate::{Outline, ShardList, Testimony};

/// The most transaction bytes in a [`Message::Forward`]. A leader takes any such piece whole.
pub(crate) const MAX_PIECE_BYTES: usize = MAX_FRAGMENT_BYTES / 2;
/// The most transaction bytes in a [`Message::Appeal`], unless it has only one.
pub(crate) const APPEAL_BYTES: usize = 8 << 10;
/// More transactions than a fragment can have.
const MAX_SKIPPED: usize = MAX_FRAGMENT_BYTES / 100;
/// The most headers in one [`Message::Headers`] or [`Message::Placed`].
pub(crate) const MAX_HEADERS: usize = 64;
/// The most receipts in one [`Message::Receipts`].
pub const MAX_POOLED_RECEIPTS: usize = 128;

/// A gateway's state, which it tells all the others once a second and whenever it changes. The link vouches for it; it binds nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Presence {
    /// Orders the messages of one sender.
    pub serial: u64,
    /// Its wall clock, and the time by which it runs slots.
    pub unix_ms: u64,
    pub chain_ms: u64,
    /// The first slot that it is fit to lead or witness.
    pub fit_from: Slot,
    /// The first slot that it can vote to arm.
    pub arms_from: Slot,
    /// It has lost its record of the slots below this one.
    pub covers_from: Slot,
    /// The slot that it wants to run next, or an old one if it is content.
    pub wish: Slot,
    /// It is ready to seal the slots below this one.
    pub give_up: Slot,
    /// It has armed or sealed this slot, and so takes part in no earlier handoff.
    pub bound: Slot,
    /// The end of its log.
    pub held: Position,
    /// It cannot keep up as a leader, and asks to be passed over.
    pub declines: bool,
    /// How late its timers fire, on average.
    pub lateness_us: u16,
    /// What its users send.
    pub forwarded_bytes_per_s: u32,
    /// The rate of its line, or 0 if it knows of no limit.
    pub line_bytes_per_s: u64,
}

impl Presence {
    /// The part that bears on the next handoff.
    pub(crate) fn stance(&self) -> impl PartialEq + use<> {
        (self.fit_from, self.wish, self.give_up, self.declines)
    }
}

/// What a gateway that is starting says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Start {
    /// Its wall clock.
    pub unix_ms: u64,
    /// If it has no record, the last slot that was published before its start.
    pub forgotten: Option<Slot>,
}

/// One gateway's transactions in a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub gateway: GatewayId,
    /// The offset of the first in the fragment.
    pub first: u32,
    pub count: u32,
    /// How far the leader has taken the gateway's stream.
    pub taken: u64,
    /// The leader or witness that gathers the receipts for it.
    pub collector: GatewayId,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Gateway to leader: the part of its stream for `slot` from offset `from` up to `to`. With `signed`, it wants
    /// to hear of positions as soon as they are signed. With `copied`, the slot's witnesses get this message too.
    Forward {
        slot: Slot,
        stream: u64,
        from: u64,
        to: u64,
        entries: Entries,
        /// If it leaves out transactions as saved: the last fragment with any, for each earlier slot that is not final.
        relies_on: Vec<FragmentId>,
        signed: bool,
        copied: bool,
    },
    /// Leader or collector to gateway: the fragment has these ids from offset `first`, and the gateway's stream has been
    /// taken up to `taken`. A collector adds the receipts, which are for the last of the `later` fragments if there are any.
    Placed {
        header: SignedHeader,
        first: u32,
        ids: Vec<Hash>,
        path: Vec<Hash>,
        taken: u64,
        receipts: Vec<(GatewayId, Signature)>,
        later: Vec<SignedHeader>,
    },
    /// Leader to witnesses, who send their receipts to the origins' collectors too.
    Propose {
        fragment: Arc<Fragment>,
        origins: Vec<Origin>,
    },
    /// A receipt or a checkpoint vote.
    Vote(Vote),
    /// The highest certificate that the sender knows. A leader may ask for checkpoint votes on it.
    Certified {
        certificate: Arc<Certificate>,
        vote: bool,
    },
    Presence(Presence),
    Arm(ArmVote),
    /// Next leader to running leader: `slot` is armed, so close on time.
    Armed {
        slot: Slot,
    },
    Seal(Arc<SignedSeal>),
    /// Asks for the fragments above `after` that lead to `tip`, or to the end of the log.
    Fetch {
        after: Position,
        tip: Option<Hash>,
    },
    Log(Segment),
    /// A gateway that has just started asks how far it may have voted before.
    Restarted {
        nonce: u64,
    },
    /// The answer: the highest slot that the sender has asked for, and that it has seen the asker ask for.
    Horizon {
        nonce: u64,
        wished: Slot,
        seen: Slot,
        /// The same from its notes, which outlast a restart.
        noted: Slot,
        /// The asker's latest, by those notes.
        generation: Option<Generation>,
        floor: Arc<Certificate>,
    },
    /// Recent headers, to be compared with the receiver's.
    Headers(Vec<SignedHeader>),
    Offence(Arc<Offence>),
    /// Leader to gateway, in answer to an empty [`Message::Forward`]: this part of its stream has not arrived.
    Gap {
        slot: Slot,
        from: u64,
        to: u64,
    },
    /// Leader to witnesses, in place of a [`Message::Propose`] with copied pieces.
    Outline(Arc<Outline>),
    /// Witness to leader: it cannot fill that outline. It has no copies of the shares at these places.
    Lacking {
        position: Position,
        shares: Vec<u8>,
    },
    /// The answer: the entries of those shares, end to end.
    Supply {
        position: Position,
        shares: Vec<u8>,
        entries: Entries,
    },
    /// Leader to gateways, while it has no new saved fragment to show: it is alive and at work on `slot`.
    Working {
        slot: Slot,
    },
    /// Witness of a silent leader to the next slot's gateways: the last fragment that it gave a receipt for.
    Tail {
        tip: FragmentId,
    },
    /// Coming leader to its witnesses, to try its line. They send the time back in a [`Message::Echo`].
    Ping {
        sent_us: u64,
        padding: Vec<u8>,
    },
    Echo {
        sent_us: u64,
    },
    /// Gateway to leader: the log reaches it late.
    Behind {
        slot: Slot,
    },
    /// Gateway to gateways: the leader of `slot` ignores these transactions, so forward them too.
    Appeal {
        slot: Slot,
        entries: Entries,
    },
    /// Leader to witness: its shard of a message for all witnesses.
    Deal {
        slot: Slot,
        list: ShardList,
        shard: Vec<u8>,
    },
    /// Witness to witnesses: the shard that it was dealt.
    Pass {
        slot: Slot,
        shard: Vec<u8>,
    },
    /// Gateway to gateways, in a long stall.
    Testimony(Testimony),
    /// Witness to witnesses: its receipts for fragments that have lost, to find out whether they were saved. Those can be older than
    /// the receiver's schedule, so whoever uses them checks them.
    Receipts(Vec<Vote>),
    /// The sender's schedule ends at `slot`, which is near.
    WantEpoch {
        slot: Slot,
    },
    /// The answer, from a node that has more.
    Epoch(Arc<SignedEpoch>),
    /// Gateway to leader: a transaction seems to be passed over, so how far is this stream taken?
    Query {
        slot: Slot,
        stream: u64,
    },
    /// The answer: up to this offset, by the fragment with this header.
    Taken {
        header: Header,
        taken: u64,
    },
    /// With [`Message::Restarted`], since the sender has no presence yet.
    Starting(Start),
    /// Gateway to gateways, before it begins a record. Later it goes to those that start, which may have lost it.
    Generation(Generation),
    /// The answer: this number is on the sender's disk.
    Noted {
        number: u64,
    },
    /// Gateway to gateways, while a takeover drags on: those that it has not heard lately.
    Missed(Vec<GatewayId>),
    /// Any node to a gateway, while its log looks old by the clock: where does your log end?
    WantEnd {
        sent_ms: u64,
    },
    /// The answer, with the question's time. A log that ends at `end` has all that was saved `age_ms` before it.
    End {
        sent_ms: u64,
        end: Position,
        age_ms: u32,
    },
}

impl Message {
    /// The slot that it belongs to, if it is of no use outside that slot's own state.
    pub(crate) fn round(&self) -> Option<Slot> {
        match self {
            Message::Forward { slot, .. } | Message::Gap { slot, .. } => Some(*slot),
            Message::Query { slot, .. } => Some(*slot),
            Message::Taken { header, .. } => Some(header.slot),
            Message::Armed { slot } | Message::Working { slot } | Message::Behind { slot } => Some(*slot),
            Message::Appeal { slot, .. } | Message::Deal { slot, .. } | Message::Pass { slot, .. } => Some(*slot),
            Message::Placed { header, .. } => Some(header.slot),
            Message::Propose { fragment, .. } => Some(fragment.header().slot),
            Message::Outline(outline) => Some(outline.header.slot),
            Message::Lacking { position, .. } | Message::Supply { position, .. } => Some(position.slot),
            Message::Vote(vote) => Some(vote.fragment.position.slot),
            Message::Certified { certificate, .. } => Some(certificate.header.slot),
            _ => None,
        }
    }

    /// The users' transactions that it carries outside a fragment.
    fn entries(&self) -> Option<&Entries> {
        match self {
            Message::Forward { entries, .. } | Message::Appeal { entries, .. } | Message::Supply { entries, .. } => {
                Some(entries)
            }
            Message::Outline(outline) => Some(&outline.rest),
            _ => None,
        }
    }

    /// Its fragments that no certificate in it vouches for. A witness has to check those itself.
    fn uncertified(&self) -> impl Iterator<Item = &Arc<Fragment>> {
        let (fragments, certified) = match self {
            Message::Propose { fragment, .. } => (std::slice::from_ref(fragment), None),
            Message::Log(Segment { fragments, certificates }) => {
                (&fragments[..], certificates.iter().map(|certificate| certificate.position()).max())
            }
            _ => (&[][..], None),
        };
        fragments.iter().filter(move |fragment| Some(fragment.id().position) > certified)
    }

    /// Tells `origin` where its transactions are. `None` if they are not within the fragment.
    pub fn placed(
        fragment: &Fragment,
        origin: &Origin,
        receipts: Vec<(GatewayId, Signature)>,
        later: Vec<SignedHeader>,
    ) -> Option<Message> {
        let Origin { first, count, taken, .. } = *origin;
        let run = first as usize..first as usize + count as usize;
        let ids = fragment.entries().ids().get(run.clone()).filter(|ids| !ids.is_empty())?.to_vec();
        let (header, path) = (*fragment.header(), fragment.tree().path(run));
        Some(Message::Placed { header, first, ids, path, taken, receipts, later })
    }

    /// The certificate in a collector's [`Message::Placed`].
    pub fn placed_certificate(&self) -> Option<Arc<Certificate>> {
        let Message::Placed { header, receipts, later, .. } = self else { return None };
        let header = *later.last().unwrap_or(header);
        let certificate = || Certificate { kind: VoteKind::Receipt, header, signatures: receipts.clone() };
        (!receipts.is_empty()).then(|| Arc::new(certificate()))
    }

    /// What stands behind the fragment of a [`Message::Placed`].
    pub(crate) fn placed_backing(&self) -> Backing {
        let (Message::Placed { later, .. }, Some(certificate)) = (self, self.placed_certificate()) else {
            return Backing::None;
        };
        let between = &later[..later.len().saturating_sub(1)];
        Backing::Certificate { links: between.iter().map(|link| link.header).collect(), certificate }
    }
}

fn bounded(fits: bool) -> Result<(), Invalid> {
    if fits { Ok(()) } else { Err(Invalid::Malformed("the message is too large")) }
}

impl Verify for Message {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        match self {
            Message::Forward { entries, .. } => {
                bounded(entries.bytes().len() <= MAX_PIECE_BYTES)?;
                entries.collect(schedule.chain(), batch)
            }
            Message::Appeal { entries, .. } => {
                bounded(entries.len() == 1 || entries.bytes().len() <= APPEAL_BYTES)?;
                entries.collect(schedule.chain(), batch)
            }
            Message::Placed { header, later, .. } => {
                bounded(later.len() <= MAX_HEADERS)?;
                self.placed_backing().collect(header, schedule, batch)
            }
            Message::Receipts(receipts) => bounded(receipts.len() <= MAX_POOLED_RECEIPTS),
            Message::Missed(gateways) => bounded(gateways.len() <= MAX_GATEWAYS),
            Message::Lacking { shares, .. } => bounded(shares.len() <= MAX_GATEWAYS),
            Message::Supply { shares, entries: supplied, .. } => {
                bounded(shares.len() <= MAX_GATEWAYS && supplied.bytes().len() <= MAX_FRAGMENT_BYTES)?;
                supplied.collect(schedule.chain(), batch)
            }
            Message::Propose { fragment, origins } => {
                bounded(origins.len() <= MAX_GATEWAYS)?;
                fragment.header().collect(schedule, batch)
            }
            Message::Outline(outline) => {
                let Outline { header, shares, rest } = &**outline;
                let skipped: usize = shares.iter().map(|share| share.skipped.len()).sum();
                bounded(
                    shares.len() <= MAX_GATEWAYS && skipped <= MAX_SKIPPED && rest.bytes().len() <= MAX_FRAGMENT_BYTES,
                )?;
                rest.collect(schedule.chain(), batch)?;
                header.collect(schedule, batch)
            }
            Message::Vote(vote) => vote.collect(schedule, batch),
            Message::Certified { certificate, .. } => certificate.collect(schedule, batch),
            Message::Horizon { floor, generation, .. } => {
                generation.iter().try_for_each(|generation| generation.collect(schedule, batch))?;
                floor.collect(schedule, batch)
            }
            Message::Generation(generation) => generation.collect(schedule, batch),
            Message::Arm(vote) => vote.collect(schedule, batch),
            Message::Seal(seal) => seal.collect(schedule, batch),
            Message::Log(segment) => segment.collect(schedule, batch),
            Message::Headers(headers) => {
                bounded(headers.len() <= MAX_HEADERS)?;
                headers.iter().try_for_each(|header| header.collect(schedule, batch))
            }
            Message::Offence(offence) => offence.collect(schedule, batch),
            Message::Epoch(epoch) => epoch.collect(schedule, batch),
            Message::Gap { .. }
            | Message::Starting(_)
            | Message::Noted { .. }
            | Message::Query { .. }
            | Message::Taken { .. }
            | Message::Presence(_)
            | Message::Armed { .. }
            | Message::Working { .. }
            | Message::Behind { .. }
            | Message::Deal { .. }
            | Message::Pass { .. }
            | Message::Tail { .. }
            | Message::Testimony(_)
            | Message::WantEpoch { .. }
            | Message::WantEnd { .. }
            | Message::End { .. }
            | Message::Ping { .. }
            | Message::Echo { .. }
            | Message::Fetch { .. }
            | Message::Restarted { .. } => Ok(()),
        }
    }
}

/// A message whose signatures are good, and the authenticated node that it came from.
#[derive(Clone, Debug)]
pub struct Checked {
    pub(crate) from: PublicKey,
    pub(crate) message: Message,
}

impl Checked {
    pub fn sender(&self) -> PublicKey {
        self.from
    }

    pub fn message(&self) -> &Message {
        &self.message
    }
}

/// Checks messages for the node `me`, with their signatures in one batch. This is the costly part of handling them, and
/// any thread can do it. The node bears any reordering that results.
///
/// What reaches a node other than from a peer (the relay, the ledger, a client's headers or proofs) comes from `me`.
pub fn check(
    schedule: &Schedule,
    me: &PublicKey,
    messages: Vec<(PublicKey, Message)>,
) -> Vec<Result<Checked, Invalid>> {
    // Those that pass remember it, here and in the safety core. The others fail again below, with their messages.
    let lists = Vec::from_iter(
        messages
            .iter()
            .filter_map(|(_, message)| message.entries())
            .filter(|entries| entries.bytes().len() <= MAX_FRAGMENT_BYTES),
    );
    if Entries::check_together(schedule.chain(), &lists).is_err() && lists.len() > 1 {
        lists.iter().for_each(|entries| _ = Entries::check_together(schedule.chain(), &[entries]));
    }
    let mut batch = Batch::default();
    let mut collect = |(from, message): (PublicKey, Message)| {
        let start = batch.0.len();
        let outcome = message.collect(schedule, &mut batch).map(|()| Checked { from, message });
        if outcome.is_err() {
            batch.0.truncate(start);
        }
        (outcome, start..batch.0.len())
    };
    let collected: Vec<_> = messages.into_iter().map(&mut collect).collect();
    let all_good = batch.verify(schedule.chain()).is_ok();
    let finish = |(outcome, range): (Result<Checked, Invalid>, std::ops::Range<usize>)| {
        let checked = outcome?;
        if !all_good {
            Batch(batch.0[range].to_vec()).verify(schedule.chain())?;
        }
        for fragment in checked.message.uncertified() {
            if schedule.duty(fragment.header().slot)?.witnesses.iter().any(|id| schedule.key(*id) == Ok(*me)) {
                // The fragment remembers the verdict, and the witness acts on it.
                let _ = fragment.check_contents(schedule);
            }
        }
        Ok(checked)
    };
    collected.into_iter().map(finish).collect()
}
