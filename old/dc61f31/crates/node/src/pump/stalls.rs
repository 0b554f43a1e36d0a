//! For how long the machine keeps a sleeping loop from waking. Times are microseconds.

/// A wake-up that is less late than this was not stalled.
const LEAST: u64 = 500;
/// A longer stall counts as this, so that a single one is soon forgotten.
const MOST: u64 = 8_000;

/// It counts only while the loop sleeps, so none of the loop's own work is in it, and no user can drive it.
#[derive(Default)]
pub struct Stalls {
    /// Since when the loop has slept with its alarm as it is.
    asleep_since: Option<u64>,
    sum: u64,
}

impl Stalls {
    pub fn sleep(&mut self, now: u64) {
        self.asleep_since = Some(now);
    }

    pub fn move_alarm(&mut self, now: u64) {
        self.asleep_since = self.asleep_since.and(Some(now));
    }

    /// `alarm` is the one that has fired, if any has.
    pub fn wake(&mut self, now: u64, alarm: Option<u64>) {
        if let Some((since, at)) = self.asleep_since.take().zip(alarm) {
            let late = now.saturating_sub(at.max(since));
            self.sum += if late < LEAST { 0 } else { late.min(MOST) };
        }
    }

    /// The sum since the last call.
    pub fn take(&mut self) -> u64 {
        std::mem::take(&mut self.sum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prompt_wake_up_counts_for_nothing_and_a_stall_of_a_second_for_8_ms() {
        let counted = |late: u64| {
            let mut stalls = Stalls::default();
            stalls.sleep(0);
            stalls.wake(1_000 + late, Some(1_000));
            stalls.take()
        };
        assert_eq!([100, 3_000, 1_000_000].map(counted), [0, 3_000, 8_000]);
    }

    #[test]
    fn a_wait_for_the_loop_s_own_work_is_no_stall() {
        let mut stalls = Stalls::default();
        // The alarm passes during a turn on the loop's thread, which then reads again or sleeps.
        stalls.wake(9_000, Some(1_000));
        stalls.sleep(19_000);
        stalls.wake(19_050, Some(10_000));
        // Another thread takes a long turn, and leaves an alarm that has passed.
        stalls.sleep(20_000);
        stalls.move_alarm(29_000);
        stalls.wake(29_050, Some(21_000));
        assert_eq!(stalls.take(), 0);
    }
}
