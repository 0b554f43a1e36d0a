//! What nodes say to each other, and the checks that need no state.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{
    ArmVote, Batch, Certificate, Entries, Fragment, GatewayId, Hash, Invalid, MAX_FRAGMENT_BYTES, MAX_GATEWAYS,
    Offence, Position, PublicKey, Schedule, Segment, SignedHeader, SignedSeal, Slot, Verify, Vote,
};

/// The most headers in one [`Message::Headers`].
const MAX_HEADERS: usize = 64;

/// A gateway's state, which it tells all the others a few times a second. The link vouches for it; it binds nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Presence {
    /// Orders the messages of one sender.
    pub serial: u64,
    pub unix_ms: u64,
    /// The first slot that it is fit to lead or witness.
    pub fit_from: Slot,
    /// The slot that it wants to run next, or an old one if it is content.
    pub wish: Slot,
    /// It is ready to seal the slots below this one.
    pub give_up: Slot,
    /// It has armed or sealed this slot, and so takes part in no earlier handoff.
    pub bound: Slot,
    /// The end of its log.
    pub held: Position,
}

impl Presence {
    /// The part that bears on the next handoff.
    pub(crate) fn stance(&self) -> [Slot; 3] {
        [self.fit_from, self.wish, self.give_up]
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Gateway to leader: the part of its stream for `slot` from offset `from` up to `to`.
    Forward {
        slot: Slot,
        stream: u64,
        from: u64,
        to: u64,
        entries: Entries,
    },
    /// Leader to gateway: the fragment has these ids from offset `first`, and its stream has arrived up to `received`.
    Placed {
        header: SignedHeader,
        first: u32,
        ids: Vec<Hash>,
        path: Vec<Hash>,
        received: u64,
    },
    /// Leader to witnesses, who send their receipts to `origins` too.
    Propose {
        fragment: Arc<Fragment>,
        origins: Vec<GatewayId>,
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
        floor: Arc<Certificate>,
    },
    /// Recent headers, to be compared with the receiver's.
    Headers(Vec<SignedHeader>),
    Offence(Arc<Offence>),
}

impl Verify for Message {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let bounded = |fits: bool| if fits { Ok(()) } else { Err(Invalid::Malformed("the message is too large")) };
        match self {
            Message::Forward { entries, .. } => {
                bounded(entries.bytes().len() <= MAX_FRAGMENT_BYTES)?;
                entries.collect(schedule.chain(), batch)
            }
            Message::Placed { header, .. } => header.collect(schedule, batch),
            Message::Propose { fragment, origins } => {
                bounded(origins.len() <= MAX_GATEWAYS)?;
                fragment.header().collect(schedule, batch)
            }
            Message::Vote(vote) => vote.collect(schedule, batch),
            Message::Certified { certificate, .. } => certificate.collect(schedule, batch),
            Message::Horizon { floor, .. } => floor.collect(schedule, batch),
            Message::Arm(vote) => vote.collect(schedule, batch),
            Message::Seal(seal) => seal.collect(schedule, batch),
            Message::Log(segment) => segment.collect(schedule, batch),
            Message::Headers(headers) => {
                bounded(headers.len() <= MAX_HEADERS)?;
                headers.iter().try_for_each(|header| header.collect(schedule, batch))
            }
            Message::Offence(offence) => offence.collect(schedule, batch),
            Message::Presence(_) | Message::Armed { .. } | Message::Fetch { .. } | Message::Restarted { .. } => Ok(()),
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
        if let Message::Propose { fragment, .. } = &checked.message
            && schedule.duty(fragment.header().slot)?.witnesses.iter().any(|id| schedule.key(*id) == Ok(*me))
        {
            // The fragment remembers the verdict, and the witness acts on it.
            let _ = fragment.check_contents(schedule);
        }
        Ok(checked)
    };
    collected.into_iter().map(finish).collect()
}
