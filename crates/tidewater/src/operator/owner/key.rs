//! How an owner's public key is written. A mistyped one would lock a stake for good, so it has a checksum.

use std::{fmt, str::FromStr};

use tidewater_rules::{Hash, PublicKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnerKey(pub PublicKey);

impl fmt::Display for OwnerKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "owner-{}-{}", self.0, hex::encode(&Hash::tagged("owner", &self.0).0[..4]))
    }
}

impl FromStr for OwnerKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<OwnerKey, &'static str> {
        let rest = text.strip_prefix("owner-").ok_or("expected what `tidewater owner new FILE` prints: owner-...")?;
        let key = rest.split('-').next().and_then(|key| key.parse().ok()).map(OwnerKey);
        key.filter(|key| key.to_string().eq_ignore_ascii_case(text)).ok_or("it is mistyped or cut short")
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::SecretKey;

    use super::*;

    #[test]
    fn any_one_wrong_character_and_a_bare_key_are_refused() {
        let key = OwnerKey(SecretKey::from_seed([1; 32]).public());
        let text = key.to_string();
        assert_eq!(text.parse(), Ok(key));
        assert!(key.0.to_string().parse::<OwnerKey>().is_err());
        for (at, old) in text.char_indices() {
            let mistyped = format!("{}{}{}", &text[..at], if old == '0' { '1' } else { '0' }, &text[at + 1..]);
            assert!(mistyped.parse::<OwnerKey>().is_err() && text[..at].parse::<OwnerKey>().is_err(), "{mistyped}");
        }
    }
}
