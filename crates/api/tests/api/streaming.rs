//! The binary stream.

use std::{collections::BTreeMap, time::Duration};

use bytes::BytesMut;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_api::Limits;
use tidewater_client::{
    Verifier,
    stream::{self, Answer, Placed, SubmissionDecoder, decode_answer, encode_answer, encode_submission},
};
use tidewater_rules::{Hash, Level, Refusal, Slot, Transaction};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    node::{Conduct, Node},
    world::{World, genesis, user},
};

/// Sends each under its place as tag, closes the sending half, and gathers the answers.
pub async fn exchange(node: &Node, signed: bool, frames: &[Vec<u8>]) -> Vec<Answer> {
    let (mut sender, mut receiver) = stream::connect(&node.url, signed).await.unwrap();
    (0..).zip(frames).for_each(|(tag, frame)| sender.push(tag, frame));
    let mut answers = Vec::new();
    let receive = async {
        while let Some(answer) = receiver.next().await.unwrap() {
            answers.push(answer);
        }
    };
    tokio::join!(async move { sender.flush().await.unwrap() }, receive);
    answers
}

/// The last answer for each tag, verified, which must be its only one.
pub fn outcomes(answers: &[Answer], frames: &[Vec<u8>]) -> Vec<Result<u64, Refusal>> {
    let (verifier, mut outcomes) = (Verifier::new(genesis()), BTreeMap::new());
    let mut note = |tag, outcome| assert!(outcomes.insert(tag, outcome).is_none(), "tag {tag} was answered twice");
    for answer in answers {
        match answer {
            Answer::Placed(placed) => {
                verifier.placed(placed, |tag| Some(Hash::of(&frames[tag as usize]))).unwrap();
                placed
                    .positions()
                    .filter(|_| placed.level() > Level::Signed)
                    .for_each(|(tag, index)| note(tag, Ok(index)));
            }
            Answer::Refused { tag, refusal } => note(*tag, Err(*refusal)),
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(outcomes.len(), frames.len());
    outcomes.into_values().collect()
}

pub fn frames(world: &World, count: u64, size: usize) -> Vec<Vec<u8>> {
    world.transactions(count, size).iter().map(|transaction| transaction.bytes().to_vec()).collect()
}

#[tokio::test]
async fn a_flood_keeps_its_order_around_bad_frames() {
    let world = World::new();
    let (node, mut frames) = (Node::start(&world), frames(&world, 6000, 40));
    frames[10][70] ^= 1;
    frames[2000][3] ^= 1;
    frames[2001].clear();
    frames[3000] = vec![1; 3 << 20];
    frames[4000] = world.transactions(1, 128 * 1024)[0].bytes().to_vec();
    let refusals = [
        (10, Refusal::BadSignature),
        (2000, Refusal::WrongChain),
        (2001, Refusal::Malformed),
        (3000, Refusal::PayloadTooLarge),
    ];
    let mut expected: Vec<_> = (0..5996).map(Ok).collect();
    refusals.iter().for_each(|&(tag, refusal)| expected.insert(tag, Err(refusal)));
    let answers = exchange(&node, false, &frames).await;
    assert_eq!(outcomes(&answers, &frames), expected);
    let fragments = world.tip().sequence as usize + 1;
    assert_eq!(answers.len(), fragments + refusals.len(), "each certificate is sent once");

    assert_eq!(outcomes(&exchange(&node, false, &frames[..300]).await, &frames[..300]), expected[..300], "repeats");
    let node = node.acting(Conduct::Refusing(Refusal::Expired));
    world.save_in(Slot(2), &[]);
    world.finalize();
    let unsent = Transaction::sign(&world.chain, &user(), 0, Slot(1), b"").unwrap();
    let late = [frames[5].clone(), unsent.bytes().to_vec()];
    assert_eq!(outcomes(&exchange(&node, false, &late).await, &late), [Ok(5), Err(Refusal::Expired)]);
}

#[tokio::test]
async fn signed_notices_come_first_and_only_on_request() {
    let world = World::new();
    let node = Node::start(&world);
    for (signed, expected) in [(true, &[Level::Signed, Level::Saved][..]), (false, &[Level::Saved])] {
        let frames = frames(&world, 1, 0);
        let answers = exchange(&node, signed, &frames).await;
        outcomes(&answers, &frames);
        let level = |answer: &Answer| if let Answer::Placed(placed) = answer { placed.level() } else { panic!() };
        assert_eq!(answers.iter().map(level).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn submissions_decode_the_same_however_they_are_split() {
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..50 {
        let sizes: Vec<usize> = (0..20).map(|_| [0, 1, 200, 140_000][random.random_range(0..4)]).collect();
        let mut bytes = Vec::new();
        (0..).zip(&sizes).for_each(|(tag, size)| encode_submission(&mut bytes, tag, &vec![tag as u8; *size]));
        let (mut decoder, mut input, mut rest, mut got) =
            (SubmissionDecoder::default(), BytesMut::new(), &bytes[..], Vec::new());
        while !rest.is_empty() {
            let most = [13, 70_000][random.random_range(0..2)];
            input.extend_from_slice(rest.split_off(..random.random_range(0..=rest.len().min(most))).unwrap());
            got.extend(
                std::iter::from_fn(|| decoder.decode(&mut input)).map(|s| (s.tag, s.transaction.map(Vec::from).ok())),
            );
        }
        let expected = (0..).zip(sizes).map(|(tag, size)| (tag, (size < 140_000).then(|| vec![tag as u8; size])));
        assert_eq!(got, expected.collect::<Vec<_>>());
    }
}

#[test]
fn no_altered_answer_verifies() {
    let (world, mut random, verifier) = (World::new(), StdRng::seed_from_u64(3), Verifier::new(genesis()));
    let transactions = world.transactions(9, 0);
    world.save(&transactions);
    let (placed, mut frame) = (Placed::single(4, world.log.promise(4, Level::Saved).unwrap()), BytesMut::new());
    let id_of = |tag: u64| transactions.get(tag as usize).map(|transaction| transaction.id());
    verifier.placed(&placed, id_of).unwrap();
    encode_answer(&mut frame, &Answer::Placed(placed));
    let mut decoded = 0;
    for _ in 0..3000 {
        let mut altered = frame.clone();
        altered[random.random_range(0..frame.len())] ^= random.random_range(1..=255u8);
        if let Ok(Some(Answer::Placed(placed))) = decode_answer(&mut altered) {
            decoded += placed.positions().count();
            assert!(verifier.placed(&placed, id_of).is_err());
        }
    }
    assert!(decoded > 2000);
}

#[tokio::test]
async fn a_client_that_reads_late_loses_no_answer_and_a_deaf_one_is_dropped() {
    let world = World::new();
    // Empty frames, whose refusals are more than the sockets' buffers hold.
    let (count, patient) = (2_000_000, Node::start(&world));
    let (mut sender, mut receiver) = stream::connect(&patient.url, false).await.unwrap();
    (0..count).for_each(|tag| sender.push(tag, b""));
    _ = tokio::time::timeout(Duration::from_millis(500), sender.flush()).await;
    let receive = async {
        for tag in 0..count {
            assert_eq!(receiver.next().await.unwrap(), Some(Answer::Refused { tag, refusal: Refusal::Malformed }));
        }
        assert_eq!(receiver.next().await.unwrap(), None);
    };
    tokio::join!(async move { sender.flush().await.unwrap() }, receive);

    let strict = Node::with(&world, world.log.clone(), Limits { stall_ms: 200, ..Limits::trusting_loopback() });
    let (mut sender, _deaf) = stream::connect(&strict.url, false).await.unwrap();
    while sender.flush().await.is_ok() {
        (0..100_000).for_each(|tag| sender.push(tag, b""));
    }
}

#[tokio::test]
async fn rounds_keep_each_of_many_streams_in_order_and_take_what_came_with_the_handshake() {
    let world = World::new();
    let node = Node::start(&world);
    node.backend.answers.gather_for(20_000);
    let batches: Vec<_> = (0..40).map(|n| frames(&world, 1 + n, 0)).collect();
    let answers = futures_util::future::join_all(batches.iter().map(|frames| exchange(&node, false, frames))).await;
    for (answers, frames) in answers.iter().zip(&batches) {
        assert!(outcomes(answers, frames).into_iter().map(Result::unwrap).is_sorted());
    }

    let (mut socket, mut bytes) =
        (TcpStream::connect(node.address()).await.unwrap(), stream::handshake("test", false).into_bytes());
    encode_submission(&mut bytes, 9, b"");
    socket.write_all(&bytes).await.unwrap();
    let (mut expected, mut got) = (BytesMut::new(), Vec::new());
    encode_answer(&mut expected, &Answer::Refused { tag: 9, refusal: Refusal::Malformed });
    while !got.ends_with(&expected) {
        assert!(socket.read_buf(&mut got).await.unwrap() > 0);
    }
}

#[tokio::test]
async fn a_client_that_closes_its_half_at_once_gets_every_answer() {
    let world = World::new();
    let (node, frames) = (Node::start(&world), frames(&world, 200, 0));
    let (mut socket, mut bytes) =
        (TcpStream::connect(node.address()).await.unwrap(), stream::handshake("test", false).into_bytes());
    socket.write_all(&std::mem::take(&mut bytes)).await.unwrap();
    while !bytes.ends_with(b"\r\n\r\n") {
        bytes.push(socket.read_u8().await.unwrap());
    }
    let mut bytes = BytesMut::new();
    (0..).zip(&frames).for_each(|(tag, frame)| encode_submission(&mut bytes, tag, frame));
    socket.write_all(&bytes.split()).await.unwrap();
    socket.shutdown().await.unwrap();
    while socket.read_buf(&mut bytes).await.unwrap() > 0 {}
    let answers = Vec::from_iter(std::iter::from_fn(|| decode_answer(&mut bytes).unwrap()));
    assert_eq!(outcomes(&answers, &frames).into_iter().flatten().count(), 200);
}

#[tokio::test]
async fn repeats_are_answered_a_fragment_at_a_time() {
    let world = World::new();
    let (node, transactions) = (Node::start(&world), world.transactions(3000, 0));
    let (large, small) = transactions.split_at(2900);
    large.chunks(700).chain(small.chunks(1)).for_each(|fragment| drop(world.save(fragment)));
    let (mut sender, mut receiver) = stream::connect(&node.url, false).await.unwrap();
    // Backwards, and the first hundred twice.
    (0..3100).rev().for_each(|tag| sender.push(tag, transactions[tag as usize % 3000].bytes()));
    tokio::spawn(async move { sender.flush().await });
    let (verifier, mut answers, mut positions) =
        (tidewater_client::Verifier::starting_from(world.schedule()), 0, Vec::new());
    while let Some(Answer::Placed(placed)) = receiver.next().await.unwrap() {
        verifier.placed(&placed, |tag| Some(transactions[tag as usize % 3000].id())).unwrap();
        positions.extend(placed.positions());
        answers += 1;
    }
    positions.sort();
    assert!(positions.into_iter().eq((0..3100).map(|tag| (tag, tag % 3000))));
    assert!(answers < 1500, "{answers} answers");
}
