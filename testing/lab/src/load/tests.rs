//! Clients against gateways that this test plays.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
};

use bytes::BytesMut;
use tidewater_client::stream::{Answer, Run, SubmissionDecoder, encode_answer};
use tidewater_rules::{Backing, Header, Refusal, Slot, Transaction, VoteKind};

use super::*;
use crate::{
    check::fixture::{certify, fragment, schedule},
    clock::unix_micros,
    scenario::tests::small,
};

#[derive(Clone, Copy)]
enum Manner {
    Saves,
    HangsUp,
    StaysSilent,
    Refuses(Refusal),
    /// Refuses the first sending of each transaction as overloaded.
    RefusesOnce,
    /// Answers "saved" with one receipt too few.
    Forges,
}

fn answer(manner: Manner, tag: u64, transaction: Transaction) -> Option<Answer> {
    let schedule = schedule();
    let fragment = fragment(&schedule, &Header::genesis(schedule.chain()), Slot(1), &[transaction], false);
    let mut certificate = certify(&schedule, &fragment, VoteKind::Receipt);
    match manner {
        Manner::StaysSilent | Manner::HangsUp => return None,
        Manner::Refuses(refusal) => return Some(Answer::Refused { tag, refusal }),
        Manner::RefusesOnce if tag >> 32 == 1 => return Some(Answer::Refused { tag, refusal: Refusal::Overloaded }),
        Manner::Forges => Arc::make_mut(&mut certificate).signatures.truncate(4),
        Manner::Saves | Manner::RefusesOnce => {}
    }
    let (backing, run) =
        (Backing::Certificate { links: Vec::new(), certificate }, Run { offset: 0, tags: vec![tag], path: Vec::new() });
    Some(Answer::Placed(Placed { fragment: *fragment.header(), backing, runs: vec![run] }))
}

fn serve(mut socket: TcpStream, manner: Manner) -> std::io::Result<()> {
    let (mut buffer, mut input, mut decoder) = ([0; 4096], BytesMut::new(), SubmissionDecoder::default());
    _ = socket.read(&mut buffer)?;
    socket.write_all(b"HTTP/1.1 101 Switching Protocols\r\n\r\n")?;
    loop {
        let length = socket.read(&mut buffer)?;
        if length == 0 || matches!(manner, Manner::HangsUp) {
            return Ok(());
        }
        input.extend_from_slice(&buffer[..length]);
        while let Some(submission) = decoder.decode(&mut input) {
            let (transaction, mut output) =
                (Transaction::parse(submission.transaction.unwrap()).unwrap(), BytesMut::new());
            answer(manner, submission.tag, transaction).inspect(|answer| encode_answer(&mut output, answer));
            socket.write_all(&output)?;
        }
    }
}

/// Sends five transactions to the first of some gateways.
fn send_to(manners: &[Manner]) -> Record {
    let listen = |manner| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || listener.incoming().flatten().for_each(|socket| drop(serve(socket, manner))));
        address
    };
    let setting = Setting {
        gateways: manners.iter().copied().map(listen).collect(),
        zones: vec![0; manners.len()],
        hedging: false,
        slack_us: 0,
        round_us: 60,
        signed_notices: false,
        keeper: None,
        live: Arc::default(),
    };
    let offer = |nonce| Offer {
        due_us: nonce,
        nonce,
        sender: 0,
        payload_bytes: 9,
        gateway: 0,
        copy_to: None,
        flaw: None,
        hog: None,
    };
    let genesis = schedule().genesis().clone();
    let signed = Signer::new(&small("", &[]).unwrap(), 0).sign(&genesis, 0, (0..5).map(offer).collect());
    let outcomes =
        run(vec![Lane::new(&setting, Arc::new(signed), Streams::new())], Clock::starting_at(unix_micros() - 10));
    verify(outcomes, &Verifier::new(genesis))
}

#[test]
fn a_client_moves_on_from_a_gateway_that_fails() {
    let refusals = [Refusal::Unavailable, Refusal::Expired].map(Manner::Refuses);
    for manner in [Manner::HangsUp, Manner::StaysSilent].into_iter().chain(refusals) {
        let record = send_to(&[manner, Manner::Saves]);
        assert!(record.sent.iter().all(|sent| sent.wait_us().is_some() && sent.sends >= 2), "{:?}", record.sent);
    }
}

/// It has no other gateway, which it would try at once.
#[test]
fn a_client_waits_as_long_as_a_refusal_asks() {
    for sent in send_to(&[Manner::RefusesOnce]).sent {
        assert!(sent.wait_us().unwrap() >= 100_000 && sent.last_refusal == Some(Refusal::Overloaded), "{sent:?}");
    }
}

#[test]
fn an_answer_that_does_not_verify_saves_nothing() {
    let record = send_to(&[Manner::Forges, Manner::Saves]);
    assert_eq!((record.false_answers.len(), record.sent.iter().filter_map(|sent| sent.saved).count()), (5, 0));
}
