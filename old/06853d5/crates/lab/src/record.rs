//! All that clients sent and got.

use tidewater_rules::{Hash, Refusal, SignedHeader};

use crate::load::Offer;

/// How long a client tries.
pub const PATIENCE_US: u64 = 10_000_000;

/// One transaction's way, as its client saw it.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    pub id: Hash,
    pub offer: Offer,
    /// The connection that it was first sent on. Numbers are unique in the record.
    pub connection: u32,
    pub sends: u16,
    pub refusals: u16,
    pub last_refusal: Option<Refusal>,
    /// The client's last word on it was a refusal.
    pub refused: bool,
    /// When the first saved preconfirmation that verifies arrived, and the index that it gave.
    pub saved: Option<(u64, u64)>,
}

impl Sent {
    pub fn new(id: Hash, offer: Offer) -> Sent {
        Sent { id, offer, connection: 0, sends: 0, refusals: 0, last_refusal: None, refused: false, saved: None }
    }

    /// `None` if the client gave up first.
    pub fn wait_us(&self) -> Option<u64> {
        self.saved.map(|(at_us, _)| at_us.saturating_sub(self.offer.due_us)).filter(|wait| *wait <= PATIENCE_US)
    }
}

/// Verified promises of one fragment that arrived together.
#[derive(Clone, Debug)]
pub struct Promises {
    pub header: SignedHeader,
    /// They are more than only signed.
    pub saved: bool,
    pub at_us: u64,
    /// Each transaction's place in [`Record::sent`], and its offset in the fragment.
    pub entries: Vec<(u32, u32)>,
}

#[derive(Debug, Default)]
pub struct Record {
    /// Those of one connection are in the order of their first sending.
    pub sent: Vec<Sent>,
    pub promises: Vec<Promises>,
    /// Answers that did not verify.
    pub false_answers: Vec<String>,
}

impl Record {
    /// Adds verified promises.
    pub fn hold(&mut self, promises: Promises) {
        for (sent, offset) in promises.entries.iter().filter(|_| promises.saved) {
            let saved = &mut self.sent[*sent as usize].saved;
            if saved.is_none_or(|(at_us, _)| promises.at_us < at_us) {
                *saved = Some((promises.at_us, promises.header.first_index + u64::from(*offset)));
            }
        }
        self.promises.push(promises);
    }
}
