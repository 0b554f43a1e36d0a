//! What has arrived on a binary stream and is not yet a whole frame.

use bytes::{Bytes, BytesMut};
use tidewater_client::stream::{Submission, SubmissionDecoder};
use tidewater_rules::Refusal;
use tokio::time::Instant;

use crate::{buffer::Charge, listener::Peer};

pub(crate) struct Input {
    decoder: SubmissionDecoder,
    bytes: BytesMut,
    charge: Charge,
}

impl Input {
    pub fn new(peer: &Peer, early: Bytes) -> Input {
        Input { decoder: SubmissionDecoder::default(), bytes: early[..].into(), charge: Charge::new(&peer.quota) }
    }

    /// Calls `each` for the frames that `arrived` completes. One that there is no room to wait for comes as refused.
    pub fn feed(&mut self, arrived: &[u8], mut each: impl FnMut(Submission)) {
        self.bytes.extend_from_slice(arrived);
        let before = self.bytes.len();
        while let Some(submission) = self.decoder.decode(&mut self.bytes) {
            each(submission);
        }
        if self.bytes.len() < before {
            // What is left begins another frame, and must not pin the memory of those before it.
            self.bytes = self.bytes[..].into();
            self.charge.resize(0);
        }
        if !self.charge.resize(self.bytes.capacity())
            && let Some(tag) = self.abandon()
        {
            each(Submission { tag, transaction: Err(Refusal::Overloaded) });
        }
    }

    /// When the unfinished frame will have taken too long, if it is large enough to be counted.
    pub fn deadline(&self, peer: &Peer) -> Option<Instant> {
        self.charge.deadline(peer)
    }

    /// Gives the unfinished frame up, and returns its tag.
    pub fn abandon(&mut self) -> Option<u64> {
        self.charge.resize(0);
        self.decoder.abandon(&mut self.bytes)
    }
}
