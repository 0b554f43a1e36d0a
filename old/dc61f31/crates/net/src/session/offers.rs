//! Whether each end of a session takes a link's datagrams under its keys. Every sealed datagram says so for its sender.

use std::sync::{Arc, atomic::AtomicU64};

use crate::{Micros, NEVER};

#[derive(Default)]
pub struct Offers {
    pub own: bool,
    /// This end has made the offer at some time, and so has lent the keys.
    pub is_leased: bool,
    /// When its offer changed and the first datagram that says so, until the peer has seen one.
    untold: Option<(Micros, u32)>,
    pub theirs: bool,
    /// The datagram that said so.
    heard_in: u32,
    /// See [`Lease::answered_at`](crate::links::handover::Lease::answered_at).
    pub answered_at: Arc<AtomicU64>,
}

impl Offers {
    pub fn set_own(&mut self, now: Micros, is_offered: bool, next_number: u32) {
        if std::mem::replace(&mut self.own, is_offered) != is_offered {
            self.is_leased = true;
            self.untold = (next_number > 0).then_some((now, next_number));
        }
    }

    /// From when on the peer should be pinged, to tell it of a change.
    pub fn tell_at(&self) -> Micros {
        self.untold.map_or(NEVER, |(at, _)| at)
    }

    pub fn on_report(&mut self, seen: u32) {
        self.untold.take_if(|(_, number)| seen > *number);
    }

    pub fn hear(&mut self, number: u32, is_offered: bool) {
        if number >= self.heard_in {
            (self.theirs, self.heard_in) = (is_offered, number);
        }
    }
}
