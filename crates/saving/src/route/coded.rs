//! The coded broadcast: how a leader gets a message to all its witnesses without sending it ten times.
//!
//! It codes the message into one shard for each witness, and each witness passes its own on to the others. As many shards
//! rebuild the message as receipts save a fragment, so this works whenever saving can. It takes one more leg, and a
//! seventh of the leader's bytes. The leader tells each witness the hashes of all shards, so a false one counts as missing.

use std::collections::{BTreeMap, VecDeque};

use tidewater_messages::ShardList;
use tidewater_rules::{Duty, GatewayId, Hash, MAX_FRAGMENT_BYTES, PublicKey, Schedule, Slot, encode};

use crate::{Context, distance::FEW_GATEWAYS};
use tidewater_messages::{Delivery, Message, Output};
use tidewater_time::Span;

/// The hashes and the datagrams' headers would eat up what coding saves of a shorter message.
const LEAST_BYTES: usize = 1_200;
const MAX_BYTES: usize = 2 * MAX_FRAGMENT_BYTES;
/// About what a coded message takes of the leader's line, with the relay that follows it and some room to spare.
const LINE_BYTES_PER_BYTE: usize = 4;
/// A witness keeps this many of the leader's lists, and of each witness's shards.
const MAX_KEPT: usize = 256;
const MAX_KEPT_BYTES: usize = 1 << 20;
/// A witness sends nine times what it is given, so a leader could fill all its witnesses' lines. They pass on only this much
/// beyond what is saved, which is a leader's widest window and a message, and no more than their line carries in this time.
const MAX_UNSAVED_BYTES: usize = 7 << 20;
const MAX_UNSAVED_TIME: Span = Span::from_ms(500);

fn hash(shard: &[u8]) -> Hash {
    Hash::tagged("dealt shard", &shard)
}

/// Sends a leader's message to its witnesses: whole if its line affords that, and else coded.
pub(crate) fn send_to_witnesses(ctx: &mut Context, duty: &Duty, message: Message) {
    let bytes = borsh::object_length(&message).unwrap_or(0);
    // Its copies count double in a set that is large enough for hubs, where it has much else to send. That begins only
    // after the opening, for which all users wait.
    let is_opening = matches!(&message, Message::Propose { fragment, .. } if fragment.opening().is_some());
    let weight = if ctx.distance.gateways > FEW_GATEWAYS && !is_opening { 2 } else { 1 };
    let is_affordable = ctx.uplink.affords_copies(ctx.now, weight * bytes * duty.witnesses.len());
    let is_coded = !is_affordable && (LEAST_BYTES..=MAX_BYTES).contains(&bytes);
    if is_coded {
        ctx.uplink.spend(ctx.now, bytes * LINE_BYTES_PER_BYTE);
        if let Message::Propose { fragment, .. } = &message {
            ctx.uplink.coded = (fragment.id().position, ctx.now + ctx.uplink.slack_for(bytes));
        }
    }
    ctx.send(duty.witnesses, if is_coded { Delivery::Coded } else { Delivery::Urgent }, message);
}

/// What to send for [`Delivery::Coded`]: each witness of the message's slot, with its [`Message::Shard`].
pub fn code_for_witnesses(schedule: &Schedule, message: &Message) -> Option<Vec<(PublicKey, Message)>> {
    let slot = message.slot()?;
    let (duty, mut data) = (schedule.duty(slot).ok()?, encode(message));
    let mut list = ShardList { message_bytes: data.len() as u32, hashes: Vec::new() };
    let shard_bytes = list.shard_bytes(duty);
    data.resize(shard_bytes * duty.rule.receipts, 0);
    let mut shards: Vec<Vec<u8>> = data.chunks(shard_bytes).map(<[u8]>::to_vec).collect();
    for index in shards.len()..duty.witnesses.len() {
        let mut parity = vec![0; shard_bytes];
        tidewater_erasure::encode(&data, index as u8, &mut parity);
        shards.push(parity);
    }
    list.hashes = shards.iter().map(|shard| hash(shard)).collect();
    let coded =
        |(witness, shard)| Some((schedule.key(witness).ok()?, Message::Shard { slot, list: list.clone(), shard }));
    duty.witnesses.into_iter().zip(shards).map(coded).collect()
}

/// One witness's shards, oldest first.
#[derive(Default)]
struct Shards {
    kept: VecDeque<(Hash, Vec<u8>)>,
    bytes: usize,
}

impl Shards {
    fn add(&mut self, hash: Hash, shard: Vec<u8>) {
        self.bytes += shard.len();
        self.kept.push_back((hash, shard));
        while self.kept.len() > MAX_KEPT || self.bytes > MAX_KEPT_BYTES {
            self.bytes -= self.kept.pop_front().map_or(0, |(_, oldest)| oldest.len());
        }
    }

    fn get(&self, hash: &Hash) -> Option<&[u8]> {
        self.kept.iter().rfind(|(known, _)| known == hash).map(|(_, shard)| &shard[..])
    }
}

/// A witness's side, in one slot. Each sender can crowd out only what it has sent itself.
#[derive(Default)]
pub(crate) struct Reassembly {
    /// Of the messages that are not whole yet.
    lists: VecDeque<ShardList>,
    shards: BTreeMap<GatewayId, Shards>,
    /// The size of the messages that it has passed on, less what saved fragments account for.
    unsaved_bytes: usize,
}

impl Reassembly {
    /// A fragment of this size is saved. Its message was less than twice as long.
    pub fn saved(&mut self, fragment_bytes: usize) {
        self.unsaved_bytes = self.unsaved_bytes.saturating_sub(2 * fragment_bytes);
    }

    /// The leader has sent this witness a shard.
    pub fn coded(&mut self, ctx: &mut Context, duty: &Duty, slot: Slot, list: ShardList, shard: Vec<u8>) {
        let is_sound = list.hashes.len() == duty.witnesses.len()
            && (1..=MAX_BYTES).contains(&(list.message_bytes as usize))
            && shard.len() == list.shard_bytes(duty);
        if is_sound {
            if self.lists.len() == MAX_KEPT {
                self.lists.pop_front();
            }
            let is_passed_on = self.unsaved_bytes < MAX_UNSAVED_BYTES.min(ctx.uplink.bytes_in(MAX_UNSAVED_TIME));
            self.unsaved_bytes += if is_passed_on { list.message_bytes as usize } else { 0 };
            self.lists.push_back(list);
            let me = ctx.me;
            let to = duty.witnesses.into_iter().filter(|witness| is_passed_on || Some(*witness) == me);
            ctx.send(to, Delivery::Urgent, Message::PeerShard { slot, shard });
        }
    }

    /// A witness, which may be this one, has passed on its shard.
    pub fn passed(&mut self, ctx: &mut Context, duty: &Duty, from: GatewayId, shard: Vec<u8>) {
        let Some(place) = duty.witnesses.iter().position(|witness| *witness == from) else { return };
        let hash = hash(&shard);
        self.shards.entry(from).or_default().add(hash, shard);
        let Some(at) = self.lists.iter().rposition(|list| list.hashes[place] == hash) else { return };
        if let (Some(message), Ok(from)) = (self.rebuild(duty, &self.lists[at]), ctx.schedule.key(duty.leader)) {
            self.lists.remove(at);
            ctx.outputs().push(Output::Reassembled { from, message });
        }
    }

    fn rebuild(&self, duty: &Duty, list: &ShardList) -> Option<Vec<u8>> {
        let held = duty.witnesses.into_iter().zip(&list.hashes).zip(0..).filter_map(|((witness, hash), index)| {
            let shard = self.shards.get(&witness)?.get(hash)?;
            (shard.len() == list.shard_bytes(duty)).then_some((index, shard))
        });
        let (indices, shards): (Vec<u8>, Vec<&[u8]>) = held.take(duty.rule.receipts).unzip();
        (indices.len() == duty.rule.receipts).then(|| {
            let mut message = tidewater_erasure::decode(&indices, shards.concat());
            message.truncate(list.message_bytes as usize);
            message
        })
    }
}
