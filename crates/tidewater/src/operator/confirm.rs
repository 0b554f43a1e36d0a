//! Asking the operator before a step that cannot be taken back.

use std::io::{ErrorKind, IsTerminal, Write, stderr, stdin};

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Whether the answer is yes. It asks without a terminal too, since a person at `ssh HOST COMMAND` has none.
///
/// Input that is closed and empty beforehand counts as a script's consent. Input that ends later does not: that is how a
/// session ends when its operator breaks it off.
pub fn confirm(question: &str) -> Result<bool> {
    let (input, mut answer) = (stdin(), String::new());
    let is_scripted =
        !input.is_terminal() && poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&Timespec::default()))? > 0;
    if write!(stderr(), "{question} Type yes: ").is_err_and(|error| error.kind() == ErrorKind::BrokenPipe) {
        // The session was broken off before the question, which has closed the input too.
        return Ok(false);
    }
    if input.read_line(&mut answer)? == 0 && is_scripted {
        remark!("the input is closed, so it goes ahead.");
        return Ok(true);
    }
    Ok(answer.trim().eq_ignore_ascii_case("yes"))
}
