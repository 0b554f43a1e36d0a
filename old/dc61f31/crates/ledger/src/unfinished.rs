//! Reads from archives that go on after their callers have given up.
//!
//! A client soon leaves a replica whose archive seems to hang. If the read ended then, a slow archive would serve nobody.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{
    sync::watch::{self, Receiver, Sender},
    time::timeout,
};

const MAX_READS: usize = 16;
/// No client gives up this soon, so a quicker read takes no place.
const QUICK: Duration = Duration::from_secs(1);

struct Read<T> {
    request: Vec<u8>,
    answer: Receiver<Option<T>>,
}

/// Oldest first. An answer stays after it has been sent, since its caller may have left a moment before.
pub struct Unfinished<T>(Mutex<Vec<Read<T>>>);

impl<T> Default for Unfinished<T> {
    fn default() -> Self {
        Unfinished(Mutex::default())
    }
}

impl<T: Clone, E: Clone> Unfinished<Result<T, E>> {
    /// Joins the read for `request`, or else has `begin` start one. That should end when its channel closes.
    pub async fn answer(
        &self,
        request: Vec<u8>,
        begin: impl FnOnce(Sender<Option<Result<T, E>>>),
    ) -> Option<Result<T, E>> {
        let mut answer = self.find(&request).unwrap_or_else(|| {
            let (sender, answer) = watch::channel(None);
            begin(sender);
            answer
        });
        if timeout(QUICK, answer.wait_for(Option::is_some)).await.is_err() {
            self.keep(Read { request, answer: answer.clone() });
        }
        answer.wait_for(Option::is_some).await.ok()?.clone()
    }

    fn find(&self, request: &[u8]) -> Option<Receiver<Option<Result<T, E>>>> {
        let mut all = self.0.lock();
        // An error may be long out of date.
        all.retain(|read| !matches!(*read.answer.borrow(), Some(Err(_))));
        all.iter().find(|read| read.request == request).map(|read| read.answer.clone())
    }

    /// No read that is under way gives up its place, or a crowd could keep all from ending.
    fn keep(&self, read: Read<Result<T, E>>) {
        let mut all = self.0.lock();
        if all.iter().any(|other| other.request == read.request) {
            return;
        }
        if all.len() == MAX_READS {
            let Some(ended) = all.iter().position(|read| read.answer.borrow().is_some()) else { return };
            all.remove(ended);
        }
        all.push(read);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    type Answer = Result<u8, ()>;

    /// A caller that waits five seconds for a read that would take `seconds`.
    async fn call(all: &Unfinished<Answer>, request: u8, seconds: u64, answer: Answer) -> Option<Answer> {
        let begin = |sender: Sender<_>| {
            tokio::spawn(async move {
                sleep(Duration::from_secs(seconds)).await;
                sender.send_replace(Some(answer));
            });
        };
        timeout(Duration::from_secs(5), all.answer(vec![request], begin)).await.ok().flatten()
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_is_there_for_the_next_call_whether_or_not_it_was_sent() {
        for seconds in [4, 8] {
            let all = Unfinished::default();
            call(&all, 0, seconds, Ok(7)).await;
            for quick in 1..40 {
                call(&all, quick, 0, Ok(8)).await;
            }
            assert_eq!(call(&all, 0, seconds, Ok(9)).await, Some(Ok(7)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reads_that_go_on_are_bounded_and_no_old_error_is_served() {
        let (all, mut senders) = (Unfinished::<Answer>::default(), Vec::new());
        for n in 0..20 {
            timeout(2 * QUICK, all.answer(vec![n], |sender| senders.push(sender))).await.unwrap_err();
        }
        assert_eq!(senders.iter().position(|sender| sender.is_closed()), Some(MAX_READS));
        [Ok(7), Err(())].into_iter().for_each(|outcome| senders.remove(0).send(Some(outcome)).unwrap());
        assert_eq!([call(&all, 0, 0, Ok(9)).await, call(&all, 1, 0, Ok(9)).await], [Some(Ok(7)), Some(Ok(9))]);
    }
}
