//! The call to the chain's application, as docs/using/admission.md defines it.

use std::{error::Error, io, time::Duration};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Request, StatusCode, Uri, header::CONTENT_TYPE};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_client::{root_cause, wire::Hex};
use tidewater_protocol::Submission;
use tidewater_rules::{Hash, PublicKey, Slot};

use super::{Settings, Verdict};

const MAX_ANSWER_BYTES: usize = 8 << 20;
const MAX_REASON_BYTES: usize = 200;

#[derive(Serialize)]
struct Question {
    transactions: Vec<Shown>,
}

#[derive(Serialize)]
struct Shown {
    id: Hash,
    sender: PublicKey,
    /// As text, since many parsers round a large number.
    nonce: String,
    expiry: Slot,
    /// The id of its predecessor.
    #[serde(skip_serializing_if = "Option::is_none")]
    after: Option<Hash>,
    payload: Hex,
}

impl Shown {
    fn of(Submission { transaction, .. }: &Submission) -> Shown {
        let fields = transaction.fields();
        let (nonce, payload) = (fields.nonce().to_string(), Hex(transaction.bytes().slice_ref(fields.payload())));
        let after = fields.after().map(|predecessor| predecessor.id);
        Shown { id: transaction.id(), sender: fields.sender(), nonce, expiry: fields.expiry(), after, payload }
    }
}

#[derive(Deserialize)]
struct Answer {
    verdicts: Vec<Value>,
}

fn verdict(json: Value) -> Result<Verdict, &'static str> {
    match json {
        Value::Bool(true) => Ok(Verdict::Admitted),
        Value::String(reason) => {
            Ok(Verdict::NotAdmitted(reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].into()))
        }
        _ => Err("a verdict is neither true nor a reason"),
    }
}

pub(super) struct Application {
    http: Client<HttpConnector, Full<Bytes>>,
    url: Uri,
    timeout: Duration,
}

impl Application {
    pub fn of(Settings { url, timeout_ms }: &Settings) -> io::Result<Option<Application>> {
        let bad = |why: String| io::Error::new(io::ErrorKind::InvalidInput, why);
        if !(1..=10_000).contains(timeout_ms) {
            return Err(bad(format!("admission.timeout_ms is {timeout_ms}, but must be from 1 to 10000")));
        }
        if url.is_empty() {
            return Ok(None);
        }
        let is_plain = |url: &Uri| {
            let host = url.host().unwrap_or_default();
            let authority = url.port_u16().map_or(host.into(), |port| format!("{host}:{port}"));
            url.scheme_str() == Some("http") && url.authority().is_some_and(|given| *given == *authority)
        };
        let url = url.parse().ok().filter(is_plain);
        let url = url.ok_or_else(|| bad("admission.url must be empty, or of the form http://HOST:PORT/PATH".into()))?;
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        let http = Client::builder(TokioExecutor::new()).build(tcp);
        Ok(Some(Application { http, url, timeout: Duration::from_millis(*timeout_ms) }))
    }

    /// A verdict for each, or what has gone wrong.
    pub async fn judge(&self, batch: &[Submission]) -> Result<Vec<Verdict>, String> {
        let verdicts = tokio::time::timeout(self.timeout, self.ask(batch)).await;
        let verdicts = verdicts.map_err(|_| format!("no answer in {} ms", self.timeout.as_millis()))?;
        verdicts.map_err(|error| format!("{:.MAX_REASON_BYTES$}", root_cause(&*error)))
    }

    async fn ask(&self, batch: &[Submission]) -> Result<Vec<Verdict>, Box<dyn Error + Send + Sync>> {
        let question = serde_json::to_vec(&Question { transactions: batch.iter().map(Shown::of).collect() })?;
        let request = Request::post(&self.url).header(CONTENT_TYPE, "application/json").body(question.into())?;
        let response = self.http.request(request).await?;
        if response.status() != StatusCode::OK {
            return Err(format!("it answers with the status {}", response.status()).into());
        }
        let body = Limited::new(response.into_body(), MAX_ANSWER_BYTES).collect().await?.to_bytes();
        let Answer { verdicts } =
            serde_json::from_slice(&body).map_err(|why| format!("its answer is malformed: {why}"))?;
        if verdicts.len() != batch.len() {
            return Err(format!("it gives {} verdicts for {} transactions", verdicts.len(), batch.len()).into());
        }
        Ok(verdicts.into_iter().map(verdict).collect::<Result<_, _>>()?)
    }
}
