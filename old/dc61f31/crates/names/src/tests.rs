use std::sync::{Mutex, mpsc};

use tokio::time::advance;

use super::*;

type Question = (String, mpsc::Sender<io::Result<Vec<SocketAddr>>>);

/// Names whose every lookup blocks until the test answers it.
fn scripted() -> (Names, mpsc::Receiver<Question>) {
    let (ask, questions) = mpsc::channel();
    let ask = Mutex::new(ask);
    let names = Names::with_lookup(move |name| {
        let (answer, answered) = mpsc::channel();
        ask.lock().unwrap().send((name.to_owned(), answer)).map_err(io::Error::other)?;
        answered.recv().map_err(io::Error::other)?
    });
    (names, questions)
}

fn address(last: u8) -> SocketAddr {
    ([127, 0, 0, last], 7400).into()
}

#[tokio::test]
async fn a_silent_name_holds_up_no_other_and_takes_one_thread() {
    let (names, questions) = scripted();
    assert_eq!(names.known("silent:7400"), []);
    let _unanswered = questions.recv().unwrap();
    for _ in 0..100 {
        names.known("silent:7400");
        names.refresh();
    }
    assert_eq!(names.known("127.0.0.9:7400"), [address(9)]);
    names.known("sound:7400");
    let (name, answer) = questions.recv().unwrap();
    assert_eq!(name, "sound:7400");
    answer.send(Ok(vec![address(1)])).unwrap();
    assert_eq!(names.resolve("sound:7400").await.unwrap(), [address(1)]);
}

#[tokio::test(start_paused = true)]
async fn an_outage_is_reported_and_leaves_the_last_address_until_the_host_moves() {
    let (names, questions) = scripted();
    names.remember([("host:7400".into(), vec![address(1)])].into());
    assert_eq!(names.resolve("host:7400").await.unwrap(), [address(1)]);
    let (_, answer) = questions.recv().unwrap();
    assert_eq!(names.failing(), []);
    advance(OVERDUE_AFTER).await;
    assert_eq!(names.failing(), [("host:7400".into(), "no name server answers".into())]);

    answer.send(Err(io::Error::other("refused"))).unwrap();
    while names.failing()[0].1 != "refused" {
        thread::yield_now();
    }
    assert_eq!(names.known("host:7400"), [address(1)]);

    let mut changes = names.changes();
    advance(REFRESH_AFTER).await;
    names.refresh();
    questions.recv().unwrap().1.send(Ok(vec![address(2)])).unwrap();
    changes.next().await;
    assert_eq!(names.book(), [("host:7400".into(), vec![address(2)])].into());
    assert_eq!(names.failing(), []);
    names.retain(|_| false);
    assert_eq!(names.book(), Book::new());
}

#[tokio::test]
async fn a_name_that_has_never_had_an_address_gives_the_cause() {
    let names = Names::with_lookup(|_| Err(io::Error::other("no such host")));
    let error = names.resolve("typo:7400").await.unwrap_err();
    assert_eq!(error.to_string(), "cannot look up typo:7400: no such host");
}
