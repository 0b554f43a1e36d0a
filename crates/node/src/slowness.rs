//! Tells whether a gateway's users wait for its own disk, and would be served sooner elsewhere.
//!
//! A transaction's trip includes the witnesses' syncs, so it is the measure: disks that are all alike are never slow by it.
//! A gateway that is not ready loses its users, and then has only the fragments that it witnesses to tell that the others have slowed too.

use std::time::{Duration, Instant};

/// How much longer than a trip a sync may take.
const MARGIN: Duration = Duration::from_millis(50);
/// A disk is slow after so many late syncs, which span at least that long, with none on time in between.
const LATE_SYNCS: u32 = 3;
const LATE_FOR: Duration = Duration::from_secs(2);
/// It is no longer slow once trips have been as long for this time. They also are in a takeover, or a slot that needs this disk.
const MATCHED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Slowness {
    /// The last trip since the last sync.
    trip: Option<Duration>,
    /// How long the last answer has waited for the disk.
    held: Duration,
    spell: Option<Spell>,
}

struct Spell {
    began: Instant,
    late_syncs: u32,
    /// A sync within this time ends it. The journal syncs each second, so that needs no users.
    on_time: Duration,
    is_proved: bool,
    matched_since: Option<Instant>,
    /// The least time in which a fragment that it witnessed was saved, and since when.
    quickest: Option<(Duration, Instant)>,
}

impl Slowness {
    pub fn note_trip(&mut self, took: Duration) {
        self.trip = Some(took);
    }

    pub fn note_answer(&mut self, held: Duration) {
        self.held = held;
    }

    /// Takes the time in which a fragment that it witnessed was saved. That can only end a spell.
    pub fn note_witnessed(&mut self, took: Duration, now: Instant) {
        let Some(spell) = &mut self.spell else { return };
        let (least, since) = spell.quickest.take().map_or((took, now), |(least, since)| (least.min(took), since));
        if now >= since + MATCHED_FOR {
            spell.on_time = spell.on_time.max(least + MARGIN);
        } else {
            spell.quickest = Some((least, since));
        }
    }

    /// Takes a sync of the journal.
    pub fn note_sync(&mut self, took: Duration, now: Instant) {
        let on_time = self.trip.take().map(|trip| trip + MARGIN);
        if let Some(on_time) = on_time.filter(|on_time| took.min(self.held) > *on_time) {
            let new =
                Spell { began: now, late_syncs: 0, on_time, is_proved: false, matched_since: None, quickest: None };
            let spell = self.spell.get_or_insert(new);
            spell.late_syncs = spell.late_syncs.saturating_add(1);
            (spell.on_time, spell.matched_since) = (on_time, None);
            spell.is_proved |= spell.late_syncs >= LATE_SYNCS && now >= spell.began + LATE_FOR;
        } else if on_time.is_some() {
            self.spell.take_if(|spell| now >= *spell.matched_since.get_or_insert(now) + MATCHED_FOR);
        }
        self.spell.take_if(|spell| took <= spell.on_time);
    }

    pub fn is_slow(&self) -> bool {
        self.spell.as_ref().is_some_and(|spell| spell.is_proved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is slow after each second. One has a trip or none, an answer's wait and a sync, in milliseconds.
    fn verdicts(seconds: &[(Option<u64>, u64, u64)]) -> Vec<bool> {
        let (mut slowness, began, ms) = (Slowness::default(), Instant::now(), Duration::from_millis);
        let second = |(number, &(trip, held, sync)): (u64, &(Option<u64>, u64, u64))| {
            trip.into_iter().for_each(|trip| slowness.note_trip(ms(trip)));
            slowness.note_answer(ms(held));
            slowness.note_sync(ms(sync), began + Duration::from_secs(number));
            slowness.is_slow()
        };
        (0..).zip(seconds).map(second).collect()
    }

    #[test]
    fn a_disk_that_is_slower_than_the_chain_stays_slow_without_users_until_it_heals() {
        let (slow, shunned, healed) = ((Some(10), 300, 300), (None, 300, 300), (None, 300, 2));
        let expected = [false, false, true, true, true, false, false];
        assert_eq!(verdicts(&[slow, slow, slow, shunned, shunned, healed, slow]), expected);
    }

    #[test]
    fn a_disk_that_slowed_first_is_no_longer_slow_once_all_have_been_for_a_while() {
        let (slow, all_slow) = ((Some(10), 300, 300), (Some(310), 320, 300));
        let verdicts = verdicts(&[&[slow; 3][..], &[all_slow; 3], &[slow], &[all_slow; 6]].concat());
        assert_eq!(verdicts[2..], [&[true; 10][..], &[false]].concat());
    }

    /// A takeover, or a slot that needs its own disk, makes only some fragments slow.
    #[test]
    fn a_gateway_without_users_is_no_longer_slow_once_all_that_it_witnesses_is_saved_as_slowly() {
        let (mut slowness, began, ms) = (Slowness::default(), Instant::now(), Duration::from_millis);
        slowness.note_answer(ms(300));
        for second in 0..=33 {
            let now = began + Duration::from_secs(second);
            match second {
                ..3 => slowness.note_trip(ms(10)),
                3..27 => slowness.note_witnessed(ms(if second % 5 == 0 { 10 } else { 310 }), now),
                _ => slowness.note_witnessed(ms(310), now),
            }
            slowness.note_sync(ms(300), now);
            assert_eq!(slowness.is_slow(), (2..32).contains(&second), "{second}");
        }
    }

    #[test]
    fn no_disk_is_slow_if_all_are_or_if_no_answer_waits_for_it() {
        let (sound, all_slow, idle) = ((Some(10), 2, 2), (Some(310), 320, 600), (None, 320, 600));
        let (just_slowed, just_healed, busy_journal) = ((Some(10), 300, 300), (Some(10), 320, 600), (Some(10), 5, 300));
        for run in [
            [sound, just_slowed, all_slow, all_slow, all_slow, just_healed, sound],
            [sound, just_slowed, idle, idle, idle, idle, idle],
            [busy_journal; 7],
        ] {
            assert!(!verdicts(&run).contains(&true), "{run:?}");
        }
    }
}
