//! Log lines, on standard error.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result};
use tracing_subscriber::{Layer, filter::Targets, fmt, layer::SubscriberExt, util::SubscriberInitExt};

use crate::config::{LogConfig, LogFormat};

impl LogConfig {
    pub(crate) fn targets(&self) -> Result<Targets> {
        // A bare word would be taken for a module, and a misspelt level would then silence everything else.
        for level in self.filter.split(',').filter(|part| !part.contains('=')) {
            let known = level.parse::<tracing::level_filters::LevelFilter>().ok();
            known.with_context(|| format!("log.filter: `{level}` is not off, error, warn, info, debug or trace"))?;
        }
        self.filter.parse().context("log.filter")
    }

    /// Sends this process's log to standard error, unless it goes somewhere already.
    pub fn install(&self) -> Result<()> {
        let lines = fmt::layer().with_writer(io::stderr).log_internal_errors(false);
        let lines = match self.format {
            LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
            LogFormat::Json => lines.json().flatten_event(true).boxed(),
        };
        _ = tracing_subscriber::registry().with(lines.with_filter(self.targets()?)).try_init();
        Ok(())
    }
}
