//! Which logs a query or a subscription asks for.

use alloy_primitives::{Address, B256};
use serde::Deserialize;

#[derive(Clone, Default, Deserialize)]
pub struct Criteria {
    address: Option<AnyOf<Address>>,
    topics: Option<Vec<AnyOf<B256>>>,
}

/// `null` and an empty list stand for anything.
#[derive(Clone, Deserialize)]
#[serde(untagged)]
enum AnyOf<T> {
    One(Option<T>),
    Many(Vec<Option<T>>),
}

impl<T: AsRef<[u8]>> AnyOf<T> {
    fn any(&self, is_there: impl Fn(&[u8]) -> bool) -> bool {
        let fits = |wanted: &Option<T>| wanted.as_ref().is_none_or(|wanted| is_there(wanted.as_ref()));
        match self {
            AnyOf::One(wanted) => fits(wanted),
            AnyOf::Many(all) => all.is_empty() || all.iter().any(fits),
        }
    }

    fn has(&self, value: &[u8]) -> bool {
        self.any(|wanted| wanted == value)
    }
}

impl Criteria {
    pub fn takes_address(&self, address: &[u8]) -> bool {
        self.address.as_ref().is_none_or(|wanted| wanted.has(address))
    }

    /// False if no log matches whose address and topics are all among those that `is_there` knows, as a bloom filter does.
    pub fn may_match(&self, is_there: impl Fn(&[u8]) -> bool) -> bool {
        self.address.iter().all(|wanted| wanted.any(&is_there))
            && self.topics.iter().flatten().all(|wanted| wanted.any(&is_there))
    }

    pub fn matches(&self, address: &[u8], topics: &[impl AsRef<[u8]>]) -> bool {
        let wanted = self.topics.as_deref().unwrap_or_default();
        self.takes_address(address)
            && wanted.len() <= topics.len()
            && wanted.iter().zip(topics).all(|(wanted, topic)| wanted.has(topic.as_ref()))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn each_place_takes_one_value_or_any_of_several() {
        let ([here, there], [a, b]) = ([1, 2].map(Address::repeat_byte), [1, 2].map(B256::repeat_byte));
        let cases = [
            (json!({}), true),
            (json!({ "address": null, "topics": null }), true),
            (json!({ "address": [there, here], "topics": [null, [a, b]] }), true),
            (json!({ "address": [], "topics": [a, []] }), true),
            (json!({ "address": there }), false),
            (json!({ "topics": [b] }), false),
            (json!({ "topics": [a, b, null] }), false),
        ];
        for (criteria, expected) in cases {
            assert_eq!(
                Criteria::deserialize(&criteria).unwrap().matches(here.as_slice(), &[a, b]),
                expected,
                "{criteria}"
            );
        }
    }
}
