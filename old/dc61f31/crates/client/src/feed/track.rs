//! Turns verified fragments into events, and keeps track of how firm those are. It does no I/O.
//!
//! All that has been given lies on one chain of hashes. Only a final fragment that branches off it takes anything back.

use std::collections::VecDeque;

use tidewater_rules::{ChainId, FragmentId, Header, Invalid, Level, Position, QueuedMessage};

use super::{Cursor, Event, cursor::Step};
use crate::wire::{FeedPage, FeedRead, PageFragment};

/// Some minutes of fragments at peak. With so many not final, only final ones are read.
const MAX_OPEN: usize = 1 << 16;
/// Over two hours. The settling of a slot before these is told together with a later one's.
const MAX_UNSETTLED_SLOTS: usize = 1 << 12;

/// A fragment, and its last event.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    pub header: Header,
    pub cursor: Cursor,
}

/// How a page stands to what has been given.
pub(super) enum Fit {
    /// Its fragments from this place on come next.
    From(usize),
    /// One of the two has lost, and the next read asks the final log which.
    Doubtful,
    /// It does not continue what is final, which ends at this cursor.
    Apart(Cursor),
    /// It is final, and is not at the cursor that the feed began with.
    Elsewhere(Cursor),
}

pub(super) struct Track {
    level: Level,
    began: Cursor,
    /// The last event given, and its fragment if all of that has been read and given.
    at: Cursor,
    tip: Option<Header>,
    /// The last fragment that is known to be final, and those given since.
    base: Option<Mark>,
    open: VecDeque<Mark>,
    is_doubted: bool,
    unsettled: Position,
    /// A cursor in each slot that is not wholly settled.
    slots: VecDeque<Cursor>,
    pub events: Vec<(Cursor, Event)>,
}

pub(super) fn after(position: Position) -> Position {
    Position { sequence: position.sequence.saturating_add(1), ..position }
}

impl Track {
    pub fn new(chain: &ChainId, resumed: Option<Cursor>, level: Level) -> Track {
        let at = resumed.unwrap_or(Cursor::start(chain));
        let base = (at == Cursor::start(chain)).then(|| Mark { header: Header::genesis(chain), cursor: at });
        let (tip, unsettled) = (base.map(|base| base.header), at.position().max(after(Position::default())));
        let (open, slots, events) = Default::default();
        Track { level, began: at, at, tip, base, open, is_doubted: false, unsettled, slots, events }
    }

    pub fn position(&self) -> Position {
        self.at.position()
    }

    pub fn has_reached(&self, position: Position) -> bool {
        self.tip.is_some() && !self.is_doubted && self.position() >= position
    }

    /// What to ask for next. In doubt, that is the final log from where it was last known.
    pub fn wanted(&self) -> FeedRead {
        let unfinal = self.base.map_or(self.began.position(), |base| after(base.header.position()));
        let (from, level) = match self.is_doubted {
            true => (unfinal, self.level.max(Level::Final)),
            false => (self.tip.map_or(self.position(), |tip| after(tip.position())), self.level),
        };
        FeedRead { from, unfinal, unsettled: self.unsettled, level, timeout_ms: 0 }
    }

    pub fn is_doubted(&self) -> bool {
        self.is_doubted
    }

    /// A doubt may be one node's doing, and must not make the others wait for a checkpoint.
    pub fn forget_doubt(&mut self) {
        self.is_doubted = false;
    }

    fn is_next(&self, header: &Header) -> bool {
        self.tip.map_or_else(|| header.id() == self.at.fragment, |tip| header.follows(&tip))
    }

    /// Takes a verified page that answers [`Track::wanted`], and rewinds if that proves a loss.
    pub fn fit(&mut self, page: &[PageFragment]) -> Fit {
        let first = &page[0].fragment;
        if !self.is_doubted {
            return match self.is_next(first) && self.open.len() < MAX_OPEN {
                true => Fit::From(0),
                false if self.base.is_some_and(|base| base.cursor == self.at) => Fit::Apart(self.at),
                false => {
                    self.is_doubted = true;
                    Fit::Doubtful
                }
            };
        }
        match self.base {
            Some(base) if !first.follows(&base.header) => return Fit::Apart(base.cursor),
            None if first.id() != self.began.fragment => return Fit::Elsewhere(self.began),
            _ => self.is_doubted = false,
        }
        let kept = self.open.iter().zip(page).take_while(|(given, part)| given.header == *part.fragment).count();
        self.confirm(kept);
        if let Some(base) = self.base.filter(|_| page.get(kept).is_some_and(|next| !self.is_next(&next.fragment))) {
            self.rewind(base);
        }
        Fit::From(kept)
    }

    /// Goes back to a final fragment.
    pub fn rewind(&mut self, to: Mark) {
        (self.at, self.tip, self.base, self.is_doubted) = (to.cursor, Some(to.header), Some(to), false);
        self.unsettled = self.unsettled.min(after(to.header.position()));
        self.open.clear();
        self.slots.retain(|cursor| cursor.position().slot <= to.header.slot);
        self.events.push((to.cursor, Event::Rewind { length: to.header.end_index() }));
    }

    fn confirm(&mut self, count: usize) {
        if let Some(last) = self.open.drain(..count).next_back() {
            self.base = Some(last);
            self.events.push((last.cursor, Event::Final { length: last.header.end_index() }));
        }
    }

    /// Takes a fragment that is proved final. False unless it is one of those given.
    pub fn finalize(&mut self, fragment: FragmentId) -> bool {
        if fragment.position < self.wanted().unfinal {
            return self.base.is_some();
        }
        let place = self.open.iter().position(|given| given.cursor.fragment == fragment);
        match place {
            Some(place) => self.confirm(place + 1),
            None => self.is_doubted |= fragment.position <= self.position() && fragment != self.at.fragment,
        }
        place.is_some()
    }

    /// Takes a fragment that is proved settled, with `length` entries up to its end.
    pub fn settle(&mut self, fragment: FragmentId, length: u64) {
        if fragment.position < self.unsettled || !self.finalize(fragment) {
            return;
        }
        self.unsettled = after(fragment.position);
        self.slots.retain(|cursor| cursor.position().slot >= fragment.position.slot);
        if let Some(&other) = self.slots.front().filter(|other| other.position().slot == fragment.position.slot) {
            self.events.push((Cursor { fragment, ..other }, Event::Settled { length }));
        }
    }

    fn give(&mut self, step: Step, event: Event) {
        self.at.step = step;
        self.events.push((self.at, event));
    }

    /// Gives what comes before the next fragment's messages.
    pub fn begin(&mut self, header: &Header, answer: &FeedPage) -> Result<(), Invalid> {
        let Header { slot, time_ms, ledger_height, .. } = *header;
        if let Some(parent) = self.tip {
            if ledger_height > parent.ledger_height {
                let block = answer.raises.iter().find(|block| block.value.height == ledger_height);
                let block = block.ok_or(Invalid::Malformed("the page lacks the ledger block of an opening"))?;
                self.at.due = block.value.queue.map_or(0, |queue| queue.count);
            }
            (self.at.fragment, self.at.step, self.tip) = (header.id(), Step::Start, None);
            if header.sequence == 0 {
                (self.at.before, self.at.step) = (header.parent, Step::Takeover);
                if !parent.closing {
                    self.give(Step::Takeover, Event::SlotClosed { slot: parent.slot });
                }
            }
        }
        if self.at.step == Step::Takeover {
            self.give(Step::Start, Event::Slot { slot, time_ms, ledger_height });
        }
        Ok(())
    }

    /// The number of the next message, if it comes before the slot's entries.
    pub fn due_message(&self) -> Option<u64> {
        (self.at.messages < self.at.due).then_some(self.at.messages)
    }

    /// Takes verified messages from [`Track::due_message`] on.
    pub fn give_messages(&mut self, messages: &[QueuedMessage]) {
        for message in messages.iter().take((self.at.due - self.at.messages) as usize) {
            self.at.messages += 1;
            self.give(Step::Start, Event::Message(message.clone()));
        }
    }

    /// Gives the rest of the fragment that has begun.
    pub fn finish(&mut self, PageFragment { fragment, transactions: entries }: PageFragment) {
        let Header { slot, time_ms, first_index, closing, .. } = fragment.header;
        if self.at.step < Step::Closing {
            let step = if closing { Step::Closing } else { Step::Last };
            self.give(step, Event::Fragment { slot, time_ms, first_index, entries });
        }
        if self.at.step < Step::Last {
            self.give(Step::Last, Event::SlotClosed { slot });
        }
        self.tip = Some(fragment.header);
        self.open.push_back(Mark { header: fragment.header, cursor: self.at });
        if self.slots.back().is_none_or(|last| last.position().slot < slot) {
            self.slots.push_back(self.at);
            self.slots.drain(..self.slots.len().saturating_sub(MAX_UNSETTLED_SLOTS));
        }
    }
}
