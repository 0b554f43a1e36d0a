//! A chain's name is part of its id, so two names that look alike must not differ.

use super::Genesis;

/// The first version of the file whose name is checked. Earlier chains may be running under any.
pub(super) const CHECKED_VERSION: u32 = 7;

/// Soft hyphens, zero-width characters, marks of direction, byte order marks, and any space but the plain one.
fn is_invisible(char: char) -> bool {
    matches!(char, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}' | '\u{feff}')
        || char.is_control()
        || (char.is_whitespace() && char != ' ')
}

impl Genesis {
    /// Whether a new chain may have this name.
    pub fn check_name(name: &str) -> Result<(), String> {
        let why = if name.trim() != name || name.contains("  ") {
            "has a space at an end, or two in a row"
        } else if name.chars().any(is_invisible) {
            "has an invisible character"
        } else if !unicode_normalization::is_nfc(name) {
            "has accents as separate characters; type it again, in Unicode's form NFC"
        } else {
            return Ok(());
        };
        Err(format!("the chain's name `{:.80}` {why}", name.escape_default().to_string()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_looks_like_another_is_refused_unless_its_chain_may_be_running() {
        let mut old = Genesis::from_json(include_str!("../../../../vectors/genesis.json")).unwrap();
        old.gateways.iter_mut().for_each(|gateway| gateway.zone = format!("z{}", gateway.id));
        let read = |version, name: &str| {
            let genesis = Genesis { version, name: name.into(), ..old.clone() };
            Genesis::from_json(&serde_json::to_string(&genesis).unwrap()).map(|genesis| genesis.name)
        };
        assert_eq!(read(CHECKED_VERSION, "Caf\u{e9} 東京").unwrap(), "Café 東京");
        for name in [" a", "a ", "a  b", "a\u{a0}b", "a\u{200b}", "a\r", "Cafe\u{301}", "\u{1112}\u{1161}"] {
            assert!(read(CHECKED_VERSION, name).is_err_and(|why| why.contains("the chain's name")), "{name:?}");
            assert_eq!(read(CHECKED_VERSION - 1, name).unwrap(), name);
        }
    }
}
