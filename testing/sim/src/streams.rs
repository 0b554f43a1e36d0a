//! What a node does for its relay's streams: it checks their chunks, and reads their pages.

use tidewater_protocol::{Message, Now};
use tidewater_relay::Read;
use tidewater_rules::Segment;

use crate::{
    disk::Disk,
    host::Process,
    letter::Letter,
    world::{Happening, World},
};

impl World<'_> {
    pub fn check_chunks(&mut self, index: usize, process: &mut Process, now: Now) {
        for chunk in process.relay.take_chunks() {
            let host = &self.hosts[index];
            let Ok(segment) = borsh::from_slice::<Segment>(&chunk.bytes) else {
                process.relay.reject_chunk(&chunk);
                continue;
            };
            let (letter, me) = (Letter::new(Message::Log(segment.clone())), host.key.public());
            if letter.clone().open(&host.schedule, me, &me).is_some() {
                process.relay.accept_chunk(now, &chunk, &segment);
                self.at(self.time, Happening::Message(index, index, letter));
            }
        }
    }
}

impl Disk {
    pub fn read_stripes(&self, read: Read) -> Segment {
        let above = &self.log[self.log.partition_point(|fragment| fragment.id().position < read.from)..];
        let mut page = Segment::default();
        let mut bytes = 0;
        for fragment in above.iter().filter(|fragment| read.stripes.carry(fragment.id().position)) {
            let checkpoint = self.checkpoints.binary_search_by_key(&fragment.id(), |checkpoint| checkpoint.header.id());
            page.certificates.extend(checkpoint.ok().map(|place| self.checkpoints[place].clone()));
            page.fragments.push(fragment.clone());
            bytes += fragment.size();
            if bytes >= read.bytes || page.fragments.len() >= read.fragments {
                break;
            }
        }
        page
    }
}
