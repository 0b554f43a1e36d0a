//! Sends that are repeated through a second gateway when the first is late. [`Ranking`] says when and where.

use std::{pin::pin, sync::MutexGuard, time::Duration};

use tidewater_rules::{Level, Promise, Transaction};
use tokio::time::{Instant, sleep};

use crate::{Client, Error, Ranking, wire::Submit};

impl Client {
    /// With the time as it counts that.
    pub(crate) fn ranking(&self) -> (MutexGuard<'_, Ranking>, Duration) {
        (self.ranking.lock().unwrap(), self.made.elapsed())
    }

    /// Where a hedged send begins. Only such a send goes back to a preferred gateway, since it loses little if that is still silent.
    pub(crate) fn first_place(&self) -> usize {
        let (mut ranking, now) = self.ranking();
        ranking.note_send(now);
        ranking.delay().and(ranking.best(now)).unwrap_or_else(|| self.place_in_use())
    }

    /// The result of `offer` to the gateway at `first`, or another's promise if that comes sooner. Sets `has_left` if it has tried another.
    pub(crate) async fn hedged(
        &self,
        first: usize,
        transaction: &Transaction,
        offer: impl Future<Output = Result<Promise, Error>>,
        has_left: &mut bool,
    ) -> Result<Promise, Error> {
        let (began, offer) = (Instant::now(), pin!(offer));
        let (promise, by_hedge) = tokio::select! {
            biased;
            promise = offer => (promise?, false),
            Some(promise) = self.hedge(first, transaction, has_left) => (promise, true),
        };
        let (mut ranking, now) = self.ranking();
        let is_slow = ranking.note_answer(now, first, began.elapsed(), by_hedge);
        if let Some(best) = ranking.best(now).filter(|best| is_slow || !by_hedge && *best == first) {
            self.use_place(best);
        }
        if is_slow && self.has_one_node() {
            self.pipeline(first, Level::Saved).reconnect();
        }
        Ok(promise)
    }

    async fn hedge(&self, first: usize, transaction: &Transaction, has_left: &mut bool) -> Option<Promise> {
        let mut delay = self.ranking().0.delay()?;
        let second = loop {
            sleep(delay).await;
            let (mut ranking, now) = self.ranking();
            if let Some(second) = ranking.hedge(now, first) {
                break second;
            }
            // While the whole chain stalls, thousands of sends wait here.
            delay *= 2;
        };
        *has_left = true;
        // It seldom runs, so the many sends that wait do not each hold its room.
        let promise = Box::pin(self.offer_again(second, second == first, transaction)).await;
        let (mut ranking, now) = self.ranking();
        promise.inspect_err(|_| ranking.leave(now, second)).ok()
    }

    async fn offer_again(&self, place: usize, reconnect: bool, transaction: &Transaction) -> Result<Promise, Error> {
        let node = self.node(place);
        let promise = if reconnect {
            node.reconnected().call("tw_submit", Submit::new(transaction, Level::Saved, self.patience)).await?
        } else {
            self.pipeline(place, Level::Saved).offer(transaction, self.patience).answer().await?
        };
        self.check_offered(node, promise, transaction, Level::Saved).await
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tidewater_rules::{SecretKey, Slot};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_send_that_finds_no_stand_in_seldom_looks_again() {
        let genesis = serde_json::from_str(include_str!("../../../vectors/genesis.json")).unwrap();
        let client = Client::new(genesis, ["http://a.invalid", "http://b.invalid"]).unwrap();
        let key = SecretKey::from_seed([1; 32]);
        let sent = Transaction::sign(client.verifier().chain(), &key, 0, Slot(9), b"pay").unwrap();
        client.ranking().0.note_answer(Duration::ZERO, 0, Duration::from_millis(2), false);
        client.leave(1);
        let (mut has_left, mut wakes) = (false, 0);
        let mut hedge = pin!(client.hedge(0, &sent, &mut has_left));
        let counted = poll_fn(|context| {
            wakes += 1;
            hedge.as_mut().poll(context)
        });
        tokio::time::timeout(Duration::from_secs(1), counted).await.unwrap_err();
        assert!((5..12).contains(&wakes), "{wakes}");
    }
}
