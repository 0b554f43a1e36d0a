//! The printed form of a promise, which verifies with the genesis file alone.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_rules::{ChainId, Hash, Level, Promise, PublicKey, SignedEpoch, Slot, Transaction};

use crate::{Error, Verifier, files::invalid, wire::Hex};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preconfirmation {
    pub version: u32,
    pub chain: Hash,
    pub id: Hash,
    pub index: u64,
    pub slot: Slot,
    pub level: Level,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sender: Option<PublicKey>,
    /// The whole transaction, which a claim needs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transaction: Option<Hex>,
    pub evidence: Promise,
    /// The schedule of the evidence's slots, unless the genesis file gives it.
    #[serde(default)]
    pub epochs: Vec<Arc<SignedEpoch>>,
}

impl Preconfirmation {
    pub fn new(
        chain: &ChainId,
        evidence: Promise,
        epochs: Vec<Arc<SignedEpoch>>,
        transaction: Option<&Transaction>,
    ) -> Preconfirmation {
        Preconfirmation {
            version: 1,
            chain: chain.hash,
            id: evidence.id,
            index: evidence.index,
            slot: evidence.fragment.slot,
            level: evidence.level(),
            sender: transaction.map(|transaction| transaction.fields().sender()),
            transaction: transaction.map(|transaction| Hex(transaction.bytes().clone())),
            evidence,
            epochs,
        }
    }

    /// Parses JSON, and refuses a field at any depth that verification would not look at.
    pub fn from_json(text: &str) -> Result<Preconfirmation, Error> {
        let text = text.trim_start_matches('\u{feff}');
        let bad = |error| invalid(format!("not a preconfirmation: {error}"));
        let parsed: Preconfirmation = serde_json::from_str(text).map_err(bad)?;
        let (given, understood) = (serde_json::from_str(text).map_err(bad)?, parsed.to_value());
        difference(&given, &understood).map_or(Ok(parsed), |field| Err(Error::Mismatch(field)))
    }

    fn to_value(&self) -> Value {
        serde_json::to_value(self).expect("it has no map with keys other than strings")
    }

    /// The transaction, if it is there and has the promised id.
    pub fn transaction(&self) -> Option<Transaction> {
        let transaction = Transaction::parse(self.transaction.clone()?.0).ok();
        transaction.filter(|transaction| transaction.id() == self.evidence.id)
    }

    /// Checks every field against the evidence, and the evidence against the genesis file.
    pub fn verify(&self, verifier: &Verifier) -> Result<(), Error> {
        let (evidence, epochs) = (self.evidence.clone(), self.epochs.clone());
        let expected = Preconfirmation::new(verifier.chain(), evidence, epochs, self.transaction().as_ref());
        if let Some(field) = difference(&self.to_value(), &expected.to_value()) {
            return Err(Error::Mismatch(field));
        }
        self.epochs.iter().try_for_each(|epoch| verifier.add_epoch(epoch.clone()))?;
        Ok(verifier.promise(&self.evidence)?)
    }
}

/// The path of the first value in `given` that `expected` lacks or has otherwise.
fn difference(given: &Value, expected: &Value) -> Option<String> {
    let within = |step: String, rest: String| if rest.is_empty() { step } else { format!("{step}.{rest}") };
    match (given, expected) {
        (Value::Object(fields), Value::Object(_)) => fields.iter().find_map(|(name, value)| {
            difference(value, &expected[name]).map(|rest| within(name.escape_debug().to_string(), rest))
        }),
        (Value::Array(items), Value::Array(_)) => (items.iter().enumerate())
            .find_map(|(n, value)| difference(value, &expected[n]).map(|rest| within(n.to_string(), rest))),
        _ => (given != expected).then(String::new),
    }
}
