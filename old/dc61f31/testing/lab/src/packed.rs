//! Long lists of numbers as short JSON, for `#[serde(with = "crate::packed")]`. A host's part is mostly such lists, and the
//! parts of a thousand hosts are collected.
//!
//! Each number is stored as its difference from the one above it in its column. The differences are varints, deflated, in
//! Base64.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD as BASE64};
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec};
use serde::{Deserialize, Deserializer, Serializer, de::Error};

const LEVEL: u8 = 6;

/// What can be written as rows of `N` numbers.
pub trait Table<const N: usize> {
    fn rows(&self) -> Vec<[u64; N]>;
    fn from_rows(rows: impl Iterator<Item = [u64; N]>) -> Self;
}

pub fn serialize<const N: usize, S: Serializer>(table: &impl Table<N>, serializer: S) -> Result<S::Ok, S::Error> {
    let rows = &table.rows();
    let column = |column: usize| {
        rows.iter().scan(0, move |above, row| Some(row[column].wrapping_sub(std::mem::replace(above, row[column]))))
    };
    let differences: Vec<i64> = (0..N).flat_map(column).map(u64::cast_signed).collect();
    let bytes = postcard::to_allocvec(&differences).map_err(serde::ser::Error::custom)?;
    serializer.serialize_str(&BASE64.encode(compress_to_vec(&bytes, LEVEL)))
}

pub fn deserialize<'de, const N: usize, T: Table<N>, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    let deflated = BASE64.decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
    let bytes = decompress_to_vec(&deflated).map_err(D::Error::custom)?;
    let differences: Vec<i64> = postcard::from_bytes(&bytes).map_err(D::Error::custom)?;
    let (length, mut above) = (differences.len() / N, [0u64; N]);
    Ok(T::from_rows((0..length).map(|row| {
        above = std::array::from_fn(|column| above[column].wrapping_add_signed(differences[column * length + row]));
        above
    })))
}

impl Table<1> for Vec<u32> {
    fn rows(&self) -> Vec<[u64; 1]> {
        self.iter().map(|number| [u64::from(*number)]).collect()
    }

    fn from_rows(rows: impl Iterator<Item = [u64; 1]>) -> Self {
        rows.map(|[number]| number as u32).collect()
    }
}

impl Table<2> for Vec<(u64, u64)> {
    fn rows(&self) -> Vec<[u64; 2]> {
        self.iter().map(|pair| (*pair).into()).collect()
    }

    fn from_rows(rows: impl Iterator<Item = [u64; 2]>) -> Self {
        rows.map(Into::into).collect()
    }
}

impl Table<2> for BTreeMap<u64, u64> {
    fn rows(&self) -> Vec<[u64; 2]> {
        self.iter().map(|(key, value)| [*key, *value]).collect()
    }

    fn from_rows(rows: impl Iterator<Item = [u64; 2]>) -> Self {
        rows.map(Into::into).collect()
    }
}

#[cfg(test)]
mod tests {
    use crate::measure::Growth;

    #[test]
    fn any_numbers_come_back_and_damage_is_an_error() {
        for pairs in [vec![], vec![(u64::MAX, 0), (0, u64::MAX), (1 << 63, 7), (5, 7)]] {
            let text = serde_json::to_string(&Growth(pairs.clone())).unwrap();
            assert_eq!(serde_json::from_str::<Growth>(&text).unwrap().0, pairs);
            assert!(serde_json::from_str::<Growth>(&format!("{}\"", &text[..text.len() / 2])).is_err());
        }
    }
}
