//! A message under way, shared by all whom it is sent to.

use std::{cell::OnceCell, collections::VecDeque, rc::Rc};

use bytes::Bytes;
use tidewater_protocol::{Checked, Message, check};
use tidewater_rules::{PublicKey, Schedule, Segment, Slot};

/// How many of the latest bundles stay decoded.
const BUNDLES: usize = 32;

pub struct Letter {
    pub message: Message,
    /// The first receiver's verdict, and where its schedule ended.
    verdict: OnceCell<(Slot, Option<Checked>)>,
}

impl Letter {
    pub fn new(message: Message) -> Rc<Letter> {
        Rc::new(Letter { message, verdict: OnceCell::new() })
    }

    /// The shipped check. Its verdict depends only on the schedule, so receivers that have the same one share it.
    pub fn open(self: Rc<Self>, schedule: &Schedule, from: PublicKey, me: &PublicKey) -> Option<Checked> {
        let judge = |message| check(schedule, me, vec![(from, message)]).pop()?.ok();
        if Rc::strong_count(&self) == 1 && self.verdict.get().is_none() {
            return judge(Rc::into_inner(self)?.message);
        }
        let (end, verdict) = self.verdict.get_or_init(|| (schedule.end_slot(), judge(self.message.clone())));
        if *end == schedule.end_slot() { verdict.clone() } else { judge(self.message.clone()) }
    }
}

/// Decodes what the relay delivers, once for all the nodes that get the same bytes.
#[derive(Default)]
pub struct Bundles(VecDeque<(Bytes, Segment)>);

impl Bundles {
    pub fn decode(&mut self, bytes: Bytes) -> Option<Segment> {
        if let Some((_, segment)) = self.0.iter().find(|(known, _)| *known == bytes) {
            return Some(segment.clone());
        }
        let segment: Segment = borsh::from_slice(&bytes).ok()?;
        self.0.truncate(BUNDLES - 1);
        self.0.push_front((bytes, segment.clone()));
        Some(segment)
    }
}
