//! What is to happen, in order of time.

use std::{cmp::Reverse, collections::BinaryHeap};

/// Of two things at one time, the first to be added comes first.
pub struct Agenda<T> {
    /// The time, then a serial number and the place in `things`. One number compares without a branch.
    order: BinaryHeap<Reverse<u128>>,
    things: Vec<Option<T>>,
    free: Vec<u32>,
    serial: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Agenda { order: BinaryHeap::new(), things: Vec::new(), free: Vec::new(), serial: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn add(&mut self, time: u64, thing: T) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.things.push(None);
            self.things.len() as u32 - 1
        });
        self.things[place as usize] = Some(thing);
        self.serial += 1;
        self.order.push(Reverse(u128::from(time) << 80 | u128::from(self.serial) << 32 | u128::from(place)));
    }

    pub fn next_time(&self) -> Option<u64> {
        self.order.peek().map(|first| (first.0 >> 80) as u64)
    }

    /// The next thing and its time, unless that is after `deadline`.
    pub fn next_by(&mut self, deadline: u64) -> Option<(u64, T)> {
        let time = self.next_time().filter(|time| *time <= deadline)?;
        let place = self.order.pop()?.0 as u32;
        self.free.push(place);
        Some((time, self.things[place as usize].take()?))
    }
}
