//! The links between gateways, as the loop reads them.

use std::{sync::Arc, time::Duration};

use tidewater_runtime::{Allowance, Source, Watch};

use crate::{inbound::Inbound, shared::Shared};

pub struct LinkReader {
    shared: Arc<Shared>,
    inbound: Arc<Inbound>,
    allowance: Allowance,
}

impl LinkReader {
    pub fn new(shared: Arc<Shared>, inbound: Arc<Inbound>) -> LinkReader {
        LinkReader { shared, inbound, allowance: Allowance::default() }
    }
}

impl Source for LinkReader {
    fn read(&mut self) {
        let messages = self.shared.links().receive();
        if !messages.is_empty() {
            self.inbound.take(messages, &self.allowance);
        }
    }

    fn watch(&mut self, watch: &mut Watch) {
        let mut links = self.shared.links();
        let due = links.flush();
        if due < u64::MAX {
            watch.at_most(Duration::from_micros(due.saturating_sub(self.shared.runtime.micros())));
        }
        links.watch(watch);
    }
}
