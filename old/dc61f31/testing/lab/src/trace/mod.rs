//! Where the time of a transaction went. Gateways leave marks for each fragment, and the report lays samples of the
//! waits over them. It explains figures; no verdict rests on it.

mod blame;

use std::collections::{BTreeMap, BTreeSet};

pub use blame::{Breakdown, Stage};
use serde::{Deserialize, Serialize};
use tidewater_node::{Mark, Moment};
use tidewater_rules::{Position, Slot};

use crate::{measure::Samples, packed::Table};

/// Where a gateway of a real run writes its marks, in its folder.
pub const MARKS_FILE: &str = "marks";

/// The marks of each gateway, in run time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trace(BTreeMap<String, Marks>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Marks(#[serde(with = "crate::packed")] Vec<Mark>);

impl Table<4> for Vec<Mark> {
    fn rows(&self) -> Vec<[u64; 4]> {
        self.iter()
            .map(|Mark { fragment, moment, at_us }| [fragment.slot.0, fragment.sequence.into(), *moment as u64, *at_us])
            .collect()
    }

    fn from_rows(rows: impl Iterator<Item = [u64; 4]>) -> Self {
        let mark = |[slot, sequence, moment, at_us]: [u64; 4]| {
            let fragment = Position { slot: Slot(slot), sequence: sequence as u32 };
            Some(Mark { fragment, moment: *Moment::ALL.get(moment as usize)?, at_us })
        };
        rows.filter_map(mark).collect()
    }
}

impl Trace {
    /// Adds a gateway's marks, but for those that cannot concern any sampled wait. `samples` are its host's.
    pub fn add(&mut self, gateway: &str, mut marks: Vec<Mark>, samples: &Samples) {
        let own = samples.waits().filter(|wait| wait.gateway_name() == gateway);
        let fragments: BTreeSet<Position> = own.filter_map(|wait| Some(wait.saved?.fragment)).collect();
        marks.retain(|mark| mark.moment != Moment::Submitted || fragments.contains(&mark.fragment));
        self.0.entry(gateway.into()).or_default().0.append(&mut marks);
    }

    pub fn merge(&mut self, mut other: Trace) {
        self.0.append(&mut other.0);
    }
}
