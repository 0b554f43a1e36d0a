//! Asking the operator before a step that cannot be taken back.

use std::io::{IsTerminal, Write, stderr, stdin};

use anyhow::Result;

/// Whether the answer is yes. It asks without a terminal too, since a person at `ssh HOST COMMAND` has none.
/// Only input that is closed and empty counts as a script's consent.
pub fn confirm(question: &str) -> Result<bool> {
    _ = write!(stderr(), "{question} Type yes: ");
    let mut answer = String::new();
    if stdin().read_line(&mut answer)? == 0 && !stdin().is_terminal() {
        remark!("the input is closed, so it goes ahead.");
        return Ok(true);
    }
    Ok(answer.trim().eq_ignore_ascii_case("yes"))
}
