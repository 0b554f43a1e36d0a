//! Ed25519, by the fastest means that this processor has.

use tidewater_rules::{Batch, ChainId, Hash, Purpose, SecretKey};

use super::{Costs, Linear, Unit, median, nanos_for};

const ROUNDS: usize = 300;
const MESSAGE_BYTES: usize = 128;

/// The time to check so many signatures together.
fn check(purpose: Purpose, signatures: usize, message_bytes: usize) -> f64 {
    let (chain, message, mut batch) = (ChainId::new(Hash::ZERO), vec![7; message_bytes], Batch::default());
    for key in (0..signatures).map(|n| SecretKey::from_seed([n as u8; 32])) {
        batch.push(purpose, key.public(), message.clone(), key.sign(purpose, &chain, &message));
    }
    median((0..ROUNDS).map(|_| nanos_for(|| batch.verify(&chain).expect("they were just signed"))))
}

pub fn measure(costs: &mut Costs) {
    let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
    let sign = |_| nanos_for(|| _ = key.sign(Purpose::Receipt, &chain, &[7; MESSAGE_BYTES]));
    costs.add(Unit::Signing, median((0..ROUNDS).map(sign)));

    let sizes = [MESSAGE_BYTES, 64 << 10];
    let byte = Linear::through(sizes, sizes.map(|bytes| check(Purpose::Transaction, 4, bytes) / 4.0)).each;
    let message = byte * MESSAGE_BYTES as f64;
    costs.add(Unit::SignedByte, byte);

    let line =
        |purpose, counts: [usize; 2]| Linear::through(counts, counts.map(|count| check(purpose, count, MESSAGE_BYTES)));
    let (members, users) = (line(Purpose::Receipt, [1, 8]), line(Purpose::Transaction, [4, 128]));
    costs.add(Unit::MembersCheck, members.fixed);
    costs.add(Unit::MembersSignature, members.each - message);
    costs.add(Unit::UsersCheck, users.fixed);
    costs.add(Unit::UsersSignature, users.each - message);
    let lone = check(Purpose::Transaction, 1, MESSAGE_BYTES) - message;
    costs.add(Unit::LoneUsersSignature, lone);
    costs.add(Unit::Handshake, lone);
}
