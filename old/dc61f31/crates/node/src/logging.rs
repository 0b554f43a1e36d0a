//! Log lines, on standard error.
//!
//! One thread writes them. If whatever reads them stops, lines are dropped and counted, and the node goes on.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{Layer, filter::Targets, fmt, layer::SubscriberExt, util::SubscriberInitExt};

use crate::config::{LogConfig, LogFormat};

const MAX_WAITING_LINES: usize = 4096;

static SINK: Mutex<Option<Sink>> = Mutex::new(None);

struct Sink {
    dropped: ErrorCounter,
    _writer: WorkerGuard,
}

pub fn dropped_lines() -> u64 {
    SINK.lock().as_ref().map_or(0, |sink| sink.dropped.dropped_lines() as u64)
}

/// Writes the lines that are waiting, and ends the log.
pub fn finish() {
    let sink = SINK.lock().take();
    drop(sink);
}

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
    pub(crate) fn install(&self) -> Result<()> {
        let queue = NonBlockingBuilder::default().buffered_lines_limit(MAX_WAITING_LINES).thread_name("log");
        let (queue, writer) = queue.finish(io::stderr());
        let sink = Sink { dropped: queue.error_counter(), _writer: writer };
        let lines = fmt::layer().with_writer(queue).log_internal_errors(false);
        let lines = match self.format {
            LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
            LogFormat::Json => lines.json().flatten_event(true).boxed(),
        };
        if tracing_subscriber::registry().with(lines.with_filter(self.targets()?)).try_init().is_ok() {
            *SINK.lock() = Some(sink);
        }
        Ok(())
    }
}
