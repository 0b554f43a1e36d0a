//! Nodes read the settled log from the ledger.
//!
//! They do so only once no gateway has it but behind a partition. Real nodes turn to the ledger far sooner, which here would hide a fault in fetching from peers.

use tidewater_protocol::Input;
use tidewater_rules::Segment;

use crate::{
    Action,
    world::{Happening, World},
};

impl World<'_> {
    pub fn read_settled_log(&mut self) {
        let Some(checkpoint) = self.ledger.settled_checkpoint.clone() else { return };
        let is_on_a_disk = self
            .hosts
            .iter()
            .filter(|host| host.gateway && !host.has(Action::Partition))
            .any(|host| host.disk.checkpoint().position() >= checkpoint.position());
        if is_on_a_disk || self.ledger.outages > 0 {
            return;
        }
        for index in 0..self.hosts.len() {
            if self.hosts[index].is_online() {
                let (own, settled) =
                    (self.hosts[index].disk.checkpoint().position(), &self.ledger.log[..self.ledger.settled]);
                let fragments = settled[settled.partition_point(|fragment| fragment.id().position <= own)..].to_vec();
                let segment = Segment { fragments, certificates: vec![checkpoint.clone()] };
                self.oracle.count("settled log from the ledger");
                self.happen(Happening::Input(index, Input::Settled(segment).into()));
            }
        }
    }
}
