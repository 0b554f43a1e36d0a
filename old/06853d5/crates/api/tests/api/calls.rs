//! JSON-RPC itself: the envelope, typed errors, the OpenRPC document, and the plain HTTP routes.

use std::collections::BTreeSet;

use futures_util::{SinkExt, StreamExt};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tidewater_client::{unix_ms, wire::SignOff};
use tidewater_rules::{Level, Refusal, Transaction};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_tungstenite::{WebSocketStream, client_async, tungstenite::Message};

use crate::{
    node::{Conduct, Node},
    world::{World, gateway_key, user},
};

/// The whole response, head and body.
pub async fn http(node: &Node, line: &str, body: &[u8]) -> String {
    let mut socket = TcpStream::connect(node.address()).await.unwrap();
    let head = format!("{line} HTTP/1.1\r\nHost: test\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", body.len());
    socket.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

async fn post(node: &Node, body: &[u8]) -> Value {
    serde_json::from_str(http(node, "POST /", body).await.split_once("\r\n\r\n").unwrap().1).unwrap()
}

pub fn call(method: &str, params: Value) -> Value {
    json!({ "jsonrpc": "2.0", "id": method, "method": method, "params": params })
}

fn submit(transaction: &Transaction) -> Value {
    call("tw_submit", json!({ "transaction": hex::encode(transaction.bytes()) }))
}

pub struct Socket(WebSocketStream<TcpStream>);

impl Socket {
    pub async fn open(node: &Node) -> Socket {
        let socket = TcpStream::connect(node.address()).await.unwrap();
        Socket(client_async(format!("ws://{}/", node.address()), socket).await.unwrap().0)
    }

    pub async fn send(&mut self, message: &Value) {
        self.0.send(Message::text(message.to_string())).await.unwrap();
    }

    pub async fn next(&mut self) -> Value {
        serde_json::from_str(self.0.next().await.unwrap().unwrap().to_text().unwrap()).unwrap()
    }
}

#[tokio::test]
async fn bad_input_gets_an_error_that_names_its_cause() {
    let world = World::new();
    let node = Node::start(&world);
    let mut forged = world.transactions(1, 1)[0].bytes().to_vec();
    forged[61] ^= 1;
    let sign_off = |key, unix_ms| call("tw_signOff", json!(SignOff::sign(&world.chain, &key, 3, unix_ms))).to_string();
    let mut unsigned = *world.fragment(&world.tip(), 1, &[]).header();
    unsigned.header.count = 1;
    let cases = [
        ("{".into(), "parse_error"),
        ("[]".into(), "invalid_request"),
        (json!({ "jsonrpc": "1.0", "id": 1, "method": "tw_status" }).to_string(), "invalid_request"),
        (json!(vec![call("tw_status", json!([])); 1001]).to_string(), "invalid_request"),
        (call("tw_nothing", json!({})).to_string(), "method_not_found"),
        (call("tw_read", json!({ "form": 1 })).to_string(), "invalid_params"),
        (call("tw_read", json!({ "timeout_ms": 120_001 })).to_string(), "invalid_params"),
        (call("tw_subscribe", json!([0])).to_string(), "invalid_request"),
        (call("tw_submit", json!(["xyz"])).to_string(), "invalid_params"),
        (call("tw_submit", json!(["0102"])).to_string(), "malformed"),
        (call("tw_submit", json!([hex::encode(forged)])).to_string(), "bad_signature"),
        (call("tw_report", json!([{ "header": unsigned }])).to_string(), "invalid_evidence"),
        (call("tw_ledger", json!({})).to_string(), "no_block_yet"),
        (sign_off(user(), unix_ms()), "unauthorized"),
        (sign_off(gateway_key(0), unix_ms() - 120_000), "unauthorized"),
    ];
    for (body, cause) in cases {
        assert_eq!(post(&node, body.as_bytes()).await["error"]["data"]["cause"], cause, "{body:.200}");
    }
    assert_eq!((*node.backend.signed_off.lock().unwrap(), world.log.lengths().saved), (None, 0));
    node.rpc().sign_off(&world.chain, &gateway_key(0), 3).await.unwrap();
    assert_eq!(*node.backend.signed_off.lock().unwrap(), Some(3));

    let node = node.acting(Conduct::Refusing(Refusal::Overloaded));
    let refusal = post(&node, submit(&world.transactions(1, 1)[0]).to_string().as_bytes()).await;
    assert_eq!(refusal["error"]["data"], json!({ "cause": "overloaded", "retry_after_ms": 100 }));
    let node = node.acting(Conduct::Ignoring);
    let hurried = call("tw_submit", json!([hex::encode(world.transactions(1, 1)[0].bytes()), "saved", 20]));
    assert_eq!(post(&node, hurried.to_string().as_bytes()).await["error"]["data"]["cause"], "unknown");
}

#[tokio::test]
async fn a_batch_and_a_websocket_keep_their_order() {
    let world = World::new();
    let (node, transactions) = (Node::start(&world), world.transactions(900, 8));
    let (batch, rest) = transactions.split_at(400);
    let answers = post(&node, json!(batch.iter().map(submit).collect::<Vec<_>>()).to_string().as_bytes()).await;
    let mut answers = answers.as_array().unwrap().clone();
    let mut socket = Socket::open(&node).await;
    for transaction in rest {
        socket.send(&submit(transaction)).await;
    }
    for _ in rest {
        answers.push(socket.next().await);
    }
    answers.sort_by_key(|answer| answer["result"]["index"].as_u64());
    let ids: Vec<Value> = answers.iter().map(|answer| answer["result"]["id"].clone()).collect();
    assert_eq!(ids, transactions.iter().map(|transaction| json!(transaction.id())).collect::<Vec<_>>());
}

#[tokio::test]
async fn health_metrics_and_cors() {
    let node = Node::start(&World::new());
    assert!(http(&node, "GET /readyz", b"").await.starts_with("HTTP/1.1 200"));
    let node = node.acting(Conduct::Ignoring);
    assert!(http(&node, "GET /readyz", b"").await.starts_with("HTTP/1.1 503"));
    assert!(http(&node, "GET /healthz", b"").await.starts_with("HTTP/1.1 200"));
    assert!(http(&node, "GET /stream", b"").await.starts_with("HTTP/1.1 426"));
    let preflight = http(&node, "OPTIONS /", b"").await;
    assert!(preflight.contains("allow-origin: *") && preflight.contains("allow-headers: content-type"));
    assert!(http(&node, "POST /", br#"{"jsonrpc":"2.0","method":"tw_status"}"#).await.starts_with("HTTP/1.1 204"));
    let metrics = http(&node, "GET /metrics", b"").await;
    assert!(metrics.contains("tidewater_up 1\n") && metrics.contains("calls_total{method=\"tw_status\"} 1\n"));
}

/// A world with a slashed leader, and one good call of each method.
fn examples(world: &World) -> Vec<Value> {
    let (first, _) = world.save(&world.transactions(2, 1));
    let victim = world.transactions(1, 1);
    world.save(&victim);
    let lost = world.log.promise(2, Level::Saved).unwrap();
    world.fork(first.header(), &world.transactions(1, 1));
    world.leave_genesis_epoch();
    let at = json!({ "index": 1, "level": "final", "timeout_ms": 5 });
    let fresh = hex::encode(world.transactions(1, 1)[0].bytes());
    vec![
        call("tw_submit", json!({ "transaction": fresh, "wait": "saved", "timeout_ms": 5_000 })),
        call("tw_lookup", json!({ "id": first.entries().ids()[0] })),
        call("tw_promise", at.clone()),
        call("tw_read", at.clone()),
        call("tw_lengths", at),
        call("tw_schedule", json!({ "slot": 6, "count": 4 })),
        call("tw_epoch", json!({ "slot": 8 })),
        call("tw_block", json!({ "height": 1 })),
        call("tw_ledger", json!({ "query": { "first": "totals", "last": { "account": user().public() } } })),
        call("tw_fate", json!({ "promise": lost })),
        call("tw_report", json!({ "evidence": { "promise": lost } })),
        call("tw_claim", json!({ "promise": lost, "transaction": hex::encode(victim[0].bytes()) })),
        call("tw_offences", json!({})),
        call("tw_status", json!({})),
        call("tw_signOff", json!(SignOff::sign(&world.chain, &gateway_key(0), 3, unix_ms()))),
        call("rpc.discover", json!({})),
        call("tw_unsubscribe", json!({ "subscription": 9 })),
        call("tw_subscribe", json!({ "index": 0, "level": "settled" })),
    ]
}

#[tokio::test]
async fn the_server_does_what_its_openrpc_document_says() {
    let world = World::new();
    let (node, examples) = (Node::start(&world), examples(&world));
    let document = post(&node, call("rpc.discover", json!([])).to_string().as_bytes()).await["result"].take();
    let check = |schema: &Value, value: &Value| {
        let whole = json!({ "allOf": [schema], "components": document["components"] });
        jsonschema::draft7::validate(&whole, value).unwrap_or_else(|error| panic!("{schema}: {error}"));
    };
    let (methods, mut socket) = (document["methods"].as_array().unwrap(), Socket::open(&node).await);
    assert_eq!(examples.iter().map(|call| call["id"].to_string()).collect::<BTreeSet<_>>().len(), methods.len());
    for example in &examples {
        let method = methods.iter().find(|method| method["name"] == example["method"]).unwrap();
        let params = method["params"].as_array().unwrap();
        assert_eq!(params.len(), example["params"].as_object().unwrap().len());
        let mut by_position = Vec::new();
        for param in params {
            let mut without = example.clone();
            let value = without["params"].as_object_mut().unwrap().remove(param["name"].as_str().unwrap()).unwrap();
            check(&param["schema"], &value);
            by_position.push(value);
            let refused = post(&node, without.to_string().as_bytes()).await["error"]["code"] == -32602;
            assert_eq!(param["required"], refused, "{} of {}", param["name"], method["name"]);
        }
        let answer =
            post(&node, call(method["name"].as_str().unwrap(), json!(by_position)).to_string().as_bytes()).await;
        assert_ne!(answer["error"]["code"], -32602, "{answer}");
        socket.send(example).await;
        let answer = socket.next().await;
        assert!(!answer["result"].is_null(), "{answer}");
        check(&method["result"]["schema"], &answer["result"]);
    }
    check(&json!({ "$ref": "#/components/schemas/Notice" }), &socket.next().await["params"]["result"]);
}

/// Replaces one value somewhere within with an extreme one.
fn spoil(value: &mut Value, random: &mut StdRng) {
    let mut children: Vec<&mut Value> = match value {
        Value::Array(items) => items.iter_mut().collect(),
        Value::Object(fields) => fields.values_mut().collect(),
        _ => Vec::new(),
    };
    if !children.is_empty() && random.random_ratio(9, 10) {
        return spoil(children.swap_remove(random.random_range(0..children.len())), random);
    }
    let extremes =
        [json!(0), json!(u32::MAX), json!(u64::MAX), json!(-1), json!(null), json!([]), json!({}), json!("")];
    *value = extremes[random.random_range(0..if value.is_number() { 4 } else { 8 })].clone();
}

#[tokio::test]
async fn every_spoilt_call_is_answered() {
    let (world, mut random) = (World::new(), StdRng::seed_from_u64(1));
    let (node, examples) = (Node::start(&world), examples(&world));
    for _ in 0..1500 {
        let mut call = examples[random.random_range(0..examples.len())].clone();
        spoil(&mut call["params"], &mut random);
        let mut body = call.to_string().into_bytes();
        if random.random_ratio(1, 5) {
            body.truncate(random.random_range(0..body.len()));
        }
        let answer = post(&node, &body).await;
        assert!(answer.get("result").is_some() != answer.get("error").is_some(), "{answer}");
    }
}
