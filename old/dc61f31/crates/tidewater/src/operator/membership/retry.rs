//! Placing an order, and the command that finishes it if its outcome stays unknown.

use std::{env, fmt::Display};

use anyhow::{Result, bail};
use tidewater_inbox::{Action, OrderId, Outcome, Rejection};
use tidewater_ledger_client::{Client, Error};
use tidewater_rules::SecretKey;

use crate::supervisor::until_interrupted;

/// A command that signs the same action whenever it is run. So it spells out all that came from a file or from the ledger.
pub struct Repeat(Vec<String>);

impl Repeat {
    pub fn as_typed() -> Repeat {
        Repeat(env::args_os().map(|word| word.to_string_lossy().into_owned()).collect())
    }

    /// This program with other arguments.
    pub fn of(arguments: &[&str]) -> Repeat {
        let program = Repeat::as_typed().0.into_iter().take(1);
        Repeat(program.chain(arguments.iter().map(|word| word.to_string())).collect())
    }

    /// Adds an option, unless the command has it. What follows `--` is no option.
    pub fn with(mut self, option: &str, value: impl Display) -> Repeat {
        let end = self.0.iter().position(|word| word == "--").unwrap_or(self.0.len());
        if self.0[..end].iter().all(|word| word.split('=').next() != Some(option)) {
            self.0.splice(end..end, [option.into(), value.to_string()]);
        }
        self
    }
}

#[derive(clap::Args)]
pub struct Retry {
    /// Finish the order of an earlier command that printed this id, in place of making a new one.
    #[arg(long, value_name = "ID", global = true)]
    order: Option<OrderId>,
}

impl Retry {
    /// Places the order. If its outcome stays unknown, the error has the command that finishes it.
    ///
    /// `earlier` are the other actions that the same command may have signed under the id.
    pub async fn place(
        &self,
        ledger: &Client,
        key: &SecretKey,
        action: Action,
        earlier: &[Action],
        repeat: Repeat,
    ) -> Result<Outcome> {
        let id = match self.order {
            Some(id) => id,
            None => ledger.new_order_id(key.public()).await?,
        };
        let ordering = async {
            // An id that is taken has its verdict, so the later tries only ask for that.
            for action in [&action].into_iter().chain(earlier) {
                match ledger.order_as(id, key, action.clone()).await {
                    Err(Error::Rejected(Rejection::Invalid(why))) if why == OrderId::TAKEN => {}
                    answer => return Ok(answer),
                }
            }
            bail!(
                "order {id} was given with other details, and may have been carried out with those. \
                 To learn its outcome, repeat it with the arguments and the configuration that it had."
            )
        };
        let why = match until_interrupted(ordering).await? {
            Some(Ok(outcome)) => return Ok(outcome),
            Some(Err(refused @ Error::Rejected(_))) => return Err(refused.into()),
            Some(Err(unknown)) => unknown.to_string(),
            None => "interrupted".into(),
        };
        let Repeat(words) = repeat.with("--order", id);
        bail!(
            "{why}\nThe order may have been carried out, so a new one could act twice. This carries it out exactly once:\n{}",
            shlex::try_join(words.iter().map(String::as_str))?
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_option_is_added_once_and_before_the_end_of_options() {
        let with_id = |line: &str| Repeat(line.split(' ').map(String::from).collect()).with("--order", 7).0.join(" ");
        assert_eq!(with_id("t pay"), "t pay --order 7");
        assert_eq!(with_id("t pay -- --order"), "t pay --order 7 -- --order");
        assert_eq!(with_id("t pay --order=7"), "t pay --order=7");
        assert_eq!(with_id("t --order 7 pay"), "t --order 7 pay");
    }
}
