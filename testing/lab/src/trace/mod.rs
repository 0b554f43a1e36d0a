//! Where the time of a transaction went. Gateways leave marks for each fragment, and the report lays samples of the
//! waits over them. It explains figures; no verdict rests on it.

mod blame;
mod tracer;

use std::collections::{BTreeMap, BTreeSet};

pub use blame::{Breakdown, Stage};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::Position;
pub use tracer::Traced;

use crate::measure::Samples;

/// A moment in a fragment's life, as one gateway saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub fragment: Position,
    pub moment: Moment,
    pub at_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub enum Moment {
    /// The gateway's protocol was given the first of the gateway's own transactions that the fragment saved.
    Submitted,
    /// The leader made it.
    Signed,
    /// A witness had all of it.
    Stored,
    /// A witness's disk had it.
    Synced,
}

/// The marks of each gateway, in run time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trace(BTreeMap<String, Vec<Mark>>);

impl Trace {
    /// Adds a gateway's marks, but for those that cannot concern any sampled wait. `samples` are its host's.
    pub fn add(&mut self, gateway: &str, mut marks: Vec<Mark>, samples: &Samples) {
        let own = samples.waits().filter(|wait| wait.gateway_name() == gateway);
        let fragments: BTreeSet<Position> = own.filter_map(|wait| Some(wait.saved?.fragment)).collect();
        marks.retain(|mark| mark.moment != Moment::Submitted || fragments.contains(&mark.fragment));
        self.0.entry(gateway.into()).or_default().append(&mut marks);
    }

    pub fn merge(&mut self, mut other: Trace) {
        self.0.append(&mut other.0);
    }
}
