//! Reads from archives that go on after their callers have given up.
//!
//! A client soon leaves a replica whose archive seems to hang. If the read ended then, a slow archive would serve nobody.

use parking_lot::Mutex;
use tokio::sync::oneshot::{self, Receiver};

const MAX_READS: usize = 8;

/// Each with its request, oldest first.
pub struct Unfinished<T>(Mutex<Vec<(Vec<u8>, Receiver<T>)>>);

impl<T> Default for Unfinished<T> {
    fn default() -> Self {
        Unfinished(Mutex::default())
    }
}

/// It leaves its read to a later caller, if it is dropped before the answer.
struct Wait<'a, T> {
    all: &'a Unfinished<T>,
    read: Option<(Vec<u8>, Receiver<T>)>,
}

impl<T> Drop for Wait<'_, T> {
    fn drop(&mut self) {
        let Some(read) = self.read.take().filter(|(_, answer)| !answer.is_terminated()) else { return };
        let all = &mut *self.all.0.lock();
        if all.len() == MAX_READS
            && let Some(ended) = all.iter().position(|(_, answer)| !answer.is_empty())
        {
            all.remove(ended);
        }
        if all.len() < MAX_READS {
            all.push(read);
        }
    }
}

impl<T, E> Unfinished<Result<T, E>> {
    /// Takes up the read for `request`, or else has `begin` start one. That should end when its channel closes.
    pub async fn answer(
        &self,
        request: Vec<u8>,
        begin: impl FnOnce(oneshot::Sender<Result<T, E>>),
    ) -> Option<Result<T, E>> {
        let left = self.0.lock().extract_if(.., |(of, _)| *of == request).next();
        let answer = match left {
            Some((_, answer)) if answer.is_empty() => answer,
            left => {
                // An error may be long out of date.
                if let Some(Ok(found)) = left.and_then(|(_, mut answer)| answer.try_recv().ok()) {
                    return Some(Ok(found));
                }
                let (sender, answer) = oneshot::channel();
                begin(sender);
                answer
            }
        };
        let mut wait = Wait { all: self, read: None };
        (&mut wait.read.insert((request, answer)).1).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn reads_that_go_on_are_bounded_and_no_old_error_is_served() {
        let (all, mut senders) = (Unfinished::<Result<u8, ()>>::default(), Vec::new());
        (0..20).for_each(|n| _ = all.answer(vec![n], |sender| senders.push(sender)).now_or_never());
        assert_eq!(senders.iter().position(|sender| sender.is_closed()), Some(MAX_READS));
        [Ok(7), Err(())].into_iter().for_each(|outcome| senders.remove(0).send(outcome).unwrap());
        let again = |n| all.answer(vec![n], |sender| sender.send(Ok(9)).unwrap()).now_or_never().flatten();
        assert_eq!([0, 1].map(again), [Some(Ok(7)), Some(Ok(9))]);
    }
}
