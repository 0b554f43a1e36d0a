//! Holds what a subscription has delivered against the final log.

use std::time::Duration;

use tidewater_rules::{Hash, Header, Level};

use crate::{Client, Error, Rpc, error::require, trail::Trail, wire::OutcomeOf};

impl Client {
    /// Settles the trail's fragments that start below `final_length`: each is final, or is
    /// taken back. False if no fragment starts there.
    pub(crate) async fn audit(&self, node: &Rpc, trail: &mut Trail, final_length: u64) -> Result<bool, Error> {
        let Some(last) = trail.open_below(final_length).checked_sub(1) else { return Ok(false) };
        if self.confirm(node, trail, last).await? {
            return Ok(true);
        }
        // The trail is one chain, so those that the final log holds come first.
        let lost_index = trail.index_at(last);
        let mut doubted = trail.open_below(lost_index);
        while doubted > 0 {
            let (middle, below) = (doubted / 2, trail.index_at(doubted));
            doubted = if self.confirm(node, trail, middle).await? { trail.open_below(below) } else { middle };
        }
        trail.rewind();
        Ok(true)
    }

    async fn confirm(&self, node: &Rpc, trail: &mut Trail, place: usize) -> Result<bool, Error> {
        let promise = self.promise_from(node, trail.index_at(place), Level::Final, Duration::ZERO).await?;
        Ok(trail.confirm(place, &promise.ok_or_else(|| node.no_answer("it withholds a final entry"))?))
    }

    /// Whether the node proves that the final log has passed a fragment's position without growing that long.
    pub(crate) async fn is_outrun(&self, node: &Rpc, fragment: Header) -> Result<bool, Error> {
        Ok(self.checkpoint_from(node, |checkpoint| outruns(checkpoint, &fragment)).await?.is_some())
    }

    /// The verified end of the node's final log, if it is `wanted`.
    pub(crate) async fn checkpoint_from(
        &self,
        node: &Rpc,
        wanted: impl Fn(&Header) -> bool,
    ) -> Result<Option<Header>, Error> {
        // Asking for the outcome of any id gives the node's checkpoint.
        let checkpoint = self.progress_at(node, OutcomeOf { id: Hash::ZERO, expiry: None }).await?.checkpoint;
        if !wanted(&checkpoint.header.header) {
            return Ok(None);
        }
        require(checkpoint.is_checkpoint(), "receipts do not make the log final")?;
        self.verify(&*checkpoint).await.map(|()| Some(checkpoint.header.header))
    }
}

/// Whether a final log that ends at `checkpoint` can never have `fragment`, since it is past it and shorter.
pub(crate) fn outruns(checkpoint: &Header, fragment: &Header) -> bool {
    checkpoint.position() >= fragment.position() && checkpoint.end_index() < fragment.end_index()
}
