//! Bounding the calls that run at once, although some never end.
//!
//! A call to a dead mount holds its thread for good, also once the volume has been mounted anew. Only a new call can show that the
//! folder works again. So one is let in now and then without a place, and a call that ends takes the places of those that hang.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};

use crate::{NO_PANIC, transfer::SILENCE};

const PLACES: usize = 32;
/// Each trial may cost a thread, so the pause between two grows to this part of the hang's length. A year then costs under 800.
const HANG_PER_PAUSE: u32 = 64;
const LEAST_PAUSE: Duration = Duration::from_secs(10);
pub const MAX_THREADS: usize = 1_024;
const POLL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Calls {
    count: u64,
    /// By number: when each began, and its place.
    running: BTreeMap<u64, (Instant, Option<OwnedSemaphorePermit>)>,
}

impl Calls {
    fn is_trial_due(&self) -> bool {
        let mut ages = self.running.values().map(|(began, _)| began.elapsed());
        ages.next().zip(ages.next_back()).is_some_and(|(first, last)| last >= LEAST_PAUSE.max(first / HANG_PER_PAUSE))
    }
}

pub struct Places {
    free: Arc<Semaphore>,
    calls: Mutex<Calls>,
    can_hang: bool,
}

/// It is dropped when its call has ended.
pub struct Place(Arc<Places>, u64);

impl Places {
    /// `can_hang` is false for calls that end when their callers give up.
    pub fn new(can_hang: bool) -> Arc<Places> {
        Places { free: Semaphore::new(PLACES).into(), calls: Mutex::default(), can_hang }.into()
    }

    pub async fn take(self: &Arc<Places>) -> Place {
        let mut turn = pin!(self.free.clone().acquire_owned());
        loop {
            let place = timeout(POLL, &mut turn).await.ok().map(|place| place.expect("nothing closes it"));
            let calls = &mut *self.calls.lock().expect(NO_PANIC);
            if place.is_some() || self.can_hang && calls.is_trial_due() {
                calls.count += 1;
                calls.running.insert(calls.count, (Instant::now(), place));
                return Place(self.clone(), calls.count);
            }
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Place(places, own) = self;
        let hangs = |number: &u64, began: &Instant| places.can_hang && number < own && began.elapsed() >= SILENCE;
        let running = &mut places.calls.lock().expect(NO_PANIC).running;
        running.retain(|number, (began, _)| number != own && !hangs(number, began));
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    async fn take_all(places: &Arc<Places>) -> Vec<Place> {
        let mut taken = Vec::new();
        while let Ok(place) = timeout(POLL * 2, places.take()).await {
            taken.push(place);
        }
        taken
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_hang_lose_their_places_once_a_later_one_ends() {
        let places = Places::new(true);
        let hung = take_all(&places).await;
        assert_eq!(hung.len(), PLACES);
        sleep(SILENCE).await;
        drop(timeout(SILENCE, places.take()).await.expect("no trial is let in"));
        assert_eq!(take_all(&places).await.len(), PLACES);
        drop(hung);
        assert_eq!(take_all(&places).await.len(), PLACES);
    }

    #[tokio::test(start_paused = true)]
    async fn a_hang_of_a_day_costs_few_threads() {
        let (places, began, mut hung) = (Places::new(true), Instant::now(), Vec::new());
        while began.elapsed() < Duration::from_secs(86_400) {
            hung.push(places.take().await);
        }
        assert!(hung.len() < MAX_THREADS / 2, "{}", hung.len());
    }
}
