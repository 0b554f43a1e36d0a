use axum::{Router, http::StatusCode, routing::post};
use bytes::Bytes;
use serde_json::{Value, json};
use tidewater_protocol::Client;
use tidewater_rules::{ChainId, Hash, SecretKey, Slot, Transaction};
use tokio::{net::TcpListener, sync::mpsc};

use super::*;

type Respond = oneshot::Sender<(StatusCode, String)>;

/// A stage whose application answers probes by itself, and leaves all other questions to the test.
struct Rig {
    admission: Admission,
    questions: mpsc::UnboundedReceiver<(Vec<Value>, Respond)>,
    verdicts: mpsc::UnboundedReceiver<Vec<(u64, Verdict)>>,
    transaction: Transaction,
}

impl Rig {
    async fn start(timeout_ms: u64) -> Rig {
        let ((asked, questions), (judged, verdicts)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let application = move |body: Bytes| async move {
            let question: Value = serde_json::from_slice(&body).unwrap();
            let (batch, (respond, response)) = (question["transactions"].as_array().unwrap(), oneshot::channel());
            if batch.is_empty() {
                admit(&[], respond)
            } else {
                asked.send((batch.clone(), respond)).unwrap()
            }
            response.await.unwrap_or_default()
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let settings = Settings { url: format!("http://{}/admit", listener.local_addr().unwrap()), timeout_ms };
        tokio::spawn(axum::serve(listener, Router::new().route("/admit", post(application))).into_future());
        let deliver = move |all: Judged| {
            _ = judged.send(all.into_iter().map(|(submission, verdict)| (submission.ticket, verdict)).collect());
        };
        let admission = Admission::start(&settings, deliver).unwrap().unwrap();
        let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
        let transaction = Transaction::sign(&chain, &key, u64::MAX, Slot(20), b"pay").unwrap();
        let rig = Rig { admission, questions, verdicts, transaction };
        rig.until_well().await;
        rig
    }

    async fn until_well(&self) {
        while self.admission.trouble().is_some() {
            sleep(Duration::from_millis(5)).await;
        }
    }

    fn offer(&self, client: u64, tickets: std::ops::Range<u64>) -> Result<(), Refusal> {
        let (client, transaction) = (Client::Trusted(client), &self.transaction);
        self.admission.offer(
            tickets
                .map(|ticket| Submission { ticket, client, connection: 0, transaction: transaction.clone() })
                .collect(),
        )
    }
}

fn admit(batch: &[Value], respond: Respond) {
    _ = respond.send((StatusCode::OK, json!({ "verdicts": vec![true; batch.len()] }).to_string()));
}

#[tokio::test]
async fn the_application_sees_each_transaction_and_gives_its_reason() {
    let mut rig = Rig::start(10_000).await;
    rig.offer(0, 0..3).unwrap();
    let (batch, respond) = rig.questions.recv().await.unwrap();
    let (id, sender) = (rig.transaction.id(), rig.transaction.fields().sender());
    let shown =
        json!({ "id": id, "sender": sender, "nonce": "18446744073709551615", "expiry": 20, "payload": "706179" });
    assert_eq!(batch, vec![shown; 3]);
    respond.send((StatusCode::OK, json!({ "verdicts": ["no funds", true, "€".repeat(99)] }).to_string())).unwrap();
    let (short, cut) = (Verdict::NotAdmitted("no funds".into()), Verdict::NotAdmitted("€".repeat(66)));
    assert_eq!(rig.verdicts.recv().await.unwrap(), [(0, short), (1, Verdict::Admitted), (2, cut)]);
}

#[tokio::test]
async fn the_application_sees_a_predecessor() {
    let mut rig = Rig::start(10_000).await;
    let (chain, key, first) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]), rig.transaction.clone());
    rig.transaction = Transaction::sign_after(&chain, &key, 0, Slot(20), Some((&first).into()), b"pay").unwrap();
    rig.offer(0, 0..1).unwrap();
    assert_eq!(rig.questions.recv().await.unwrap().0[0]["after"], json!(first.id()));
}

#[tokio::test]
async fn a_flood_keeps_its_order_fills_half_of_the_room_and_holds_up_nobody_else() {
    let (mut rig, half) = (Rig::start(10_000).await, (queue::ROOM_BYTES / queue::LEAST_BYTES / 2) as u64);
    rig.offer(0, 0..1).unwrap();
    let (first, respond) = rig.questions.recv().await.unwrap();
    rig.offer(0, 1..half + 2).unwrap();
    assert_eq!(rig.verdicts.recv().await.unwrap(), [(half + 1, Verdict::Refused(Refusal::Overloaded))]);
    rig.offer(1, 99_999..100_000).unwrap();
    admit(&first, respond);
    let mut judged = rig.verdicts.recv().await.unwrap();
    while judged.len() as u64 <= half + 1 {
        let (batch, respond) = rig.questions.recv().await.unwrap();
        assert!(batch.len() <= 1000);
        admit(&batch, respond);
        judged.extend(rig.verdicts.recv().await.unwrap());
    }
    assert!(
        judged.into_iter().eq([0, 1, 99_999].into_iter().chain(2..=half).map(|ticket| (ticket, Verdict::Admitted)))
    );
    assert_eq!(rig.admission.trouble(), None);
}

async fn fails_and_recovers(response: Option<(StatusCode, &str)>, trouble: &str) {
    let mut rig = Rig::start(if response.is_some() { 10_000 } else { 1500 }).await;
    rig.offer(0, 0..1).unwrap();
    let (_, respond) = rig.questions.recv().await.unwrap();
    rig.offer(0, 1..2).unwrap();
    if let Some((status, body)) = response {
        respond.send((status, body.into())).unwrap();
    }
    assert_eq!(
        rig.verdicts.recv().await.unwrap(),
        [0, 1].map(|ticket| (ticket, Verdict::Refused(Refusal::Unavailable)))
    );
    assert_eq!((rig.admission.trouble().as_deref(), rig.offer(0, 2..3)), (Some(trouble), Err(Refusal::Unavailable)));
    rig.until_well().await;
    rig.offer(0, 3..4).unwrap();
    let (batch, respond) = rig.questions.recv().await.unwrap();
    admit(&batch, respond);
    assert_eq!(rig.verdicts.recv().await.unwrap(), [(3, Verdict::Admitted)]);
}

#[tokio::test]
async fn an_application_that_fails_admits_nothing_until_it_answers_again() {
    let ok = |body| Some((StatusCode::OK, body));
    tokio::join!(
        fails_and_recovers(None, "no answer in 1500 ms"),
        fails_and_recovers(ok(r#"{"verdicts":[true,true]}"#), "it gives 2 verdicts for 1 transactions"),
        fails_and_recovers(ok(r#"{"verdicts":[null]}"#), "a verdict is neither true nor a reason"),
        fails_and_recovers(ok("{}"), "its answer is malformed: missing field `verdicts` at line 1 column 2"),
        fails_and_recovers(
            Some((StatusCode::NOT_FOUND, r#"{"verdicts":[true]}"#)),
            "it answers with the status 404 Not Found"
        ),
    );
}

#[test]
fn bad_settings_are_named() {
    for url in ["127.0.0.1:9000", "https://127.0.0.1", "http://me:secret@127.0.0.1", "http://127.0.0.1:99999", " "] {
        let error = Settings { url: url.into(), ..Settings::default() }.validate().expect_err(url);
        assert!(error.to_string().starts_with("admission.url"));
    }
    assert!(Settings { timeout_ms: 0, ..Settings::default() }.validate().is_err());
    assert!(Admission::start(&Settings::default(), drop).unwrap().is_none());
}
