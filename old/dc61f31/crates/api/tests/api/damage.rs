//! True requests and pages, and what must hold when they are damaged. The fuzz targets use this file too.

use std::{
    io::{self, BufRead, BufReader, ErrorKind, Read, Write},
    net::TcpStream,
    time::Duration,
};

use serde_json::{Value, json, value::RawValue};
use tidewater_client::{
    Verifier,
    wire::{FeedPage, Page, RpcError},
};
use tidewater_inbox::{Action, Request};
use tidewater_rules::{Level, SignedEpoch, encode};

use crate::{
    node::Node,
    world::{World, genesis, user},
};

pub fn call(method: &str, params: Value) -> Value {
    json!({ "jsonrpc": "2.0", "id": method, "method": method, "params": params })
}

/// A world with a slashed leader, and one good call of each method.
pub fn examples(world: &World) -> Vec<Value> {
    let (first, _) = world.save(&world.transactions(2, 1));
    let victim = world.transactions(1, 1);
    world.save(&victim);
    let lost = world.log.promise(2, Level::Saved).unwrap();
    world.fork(first.header(), &world.transactions(1, 1));
    // Only a chain of version 5 takes it.
    _ = world.apply(Request::order(&world.chain, &user(), 0, Action::Enqueue { amount: 5, payload: vec![1] }));
    world.leave_genesis_epoch();
    let at = json!({ "index": 1, "level": "final", "timeout_ms": 5 });
    let fresh = hex::encode(world.transactions(1, 1)[0].bytes());
    vec![
        call("tw_submit", json!({ "transaction": fresh, "wait": "saved", "timeout_ms": 5_000 })),
        call("tw_lookup", json!({ "id": first.entries().ids()[0] })),
        call("tw_outcome", json!({ "id": first.entries().ids()[0], "expiry": 30 })),
        call("tw_promise", at.clone()),
        call("tw_read", json!({ "index": 1, "level": "final", "timeout_ms": 5, "linked": true })),
        call("tw_lengths", at),
        call("tw_schedule", json!({ "slot": 6, "count": 4 })),
        call("tw_epoch", json!({ "slot": 8 })),
        call("tw_block", json!({ "height": 1 })),
        call("tw_messages", json!({ "number": 0, "height": 1, "direct": true })),
        call("tw_ledger", json!({ "query": { "first": "totals", "last": { "account": user().public() } } })),
        call("tw_fate", json!({ "promise": lost })),
        call("tw_report", json!({ "evidence": { "promise": lost } })),
        call("tw_claim", json!({ "promise": lost, "transaction": hex::encode(victim[0].bytes()) })),
        call("tw_offences", json!({})),
        call("tw_status", json!({})),
        call("rpc.discover", json!({})),
        call("tw_unsubscribe", json!({ "subscription": 9 })),
        call("tw_subscribe", json!({ "index": 0, "level": "settled", "linked": true })),
    ]
}

/// A node, and requests for it: each a path with its query, or a body to post.
pub struct Calls {
    node: Node,
    samples: Vec<(&'static str, String)>,
    socket: Option<BufReader<TcpStream>>,
}

impl Calls {
    pub fn start() -> Calls {
        let world = World::new();
        let mut bodies = examples(&world);
        bodies.push(json!([bodies[0], bodies[1], { "jsonrpc": "2.0", "method": "tw_epoch", "params": [8] }]));
        let mut samples = Vec::from_iter(bodies.iter().map(|body| ("", body.to_string())));
        samples.push(("/log?", "index=1&level=final&timeout_ms=5".into()));
        samples.push(("/feed?", "from=2.0&unfinal=1.1&unsettled=0.1&level=saved&timeout_ms=5".into()));
        samples.push(("/stream?", "signed=true".into()));
        Calls { node: Node::start(&world), samples, socket: None }
    }

    /// Sends one damaged request. True if it was served with no error.
    pub fn check(&mut self, sample: usize, damage: impl FnOnce(&mut Vec<u8>)) -> bool {
        let (path, text) = self.samples[sample % self.samples.len()].clone();
        let mut bytes = text.into_bytes();
        damage(&mut bytes);
        let shown = String::from_utf8_lossy(&bytes);
        let request = if path.is_empty() {
            [format!("POST / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", bytes.len()).as_bytes(), &bytes].concat()
        } else {
            let escape = |byte: &u8| match byte {
                b'=' | b'&' | b'%' | b'+' => char::from(*byte).to_string(),
                _ => format!("%{byte:02x}"),
            };
            format!("GET {path}{} HTTP/1.1\r\n\r\n", String::from_iter(bytes.iter().map(escape))).into_bytes()
        };
        // These may ask the node to wait for minutes.
        let may_wait =
            ["tw_submit", "tw_promise", "tw_read", "tw_lengths", "timeout_ms"].map(|word| shown.contains(word));
        let may_wait = may_wait.contains(&true);
        let (status, body) = match self.exchange(&request, Duration::from_millis(if may_wait { 100 } else { 10_000 })) {
            Err(error) if may_wait && error.kind() == ErrorKind::WouldBlock => return false,
            response => response.unwrap_or_else(|error| panic!("{error}: {shown}")),
        };
        match (path, status) {
            ("", 204) => true,
            ("/log?", 200) => {
                borsh::from_slice::<Option<Page>>(&body).unwrap();
                true
            }
            ("/feed?", 200) => {
                borsh::from_slice::<FeedPage>(&body).unwrap();
                true
            }
            ("", 200) | ("/log?" | "/feed?" | "/stream?", 400) | ("/stream?", 426) => {
                let batch = if body.starts_with(b"[") { body } else { [b"[", &body[..], b"]"].concat() };
                let answers: Vec<Answer> = serde_json::from_slice(&batch).unwrap();
                let in_form = |answer: &Answer| answer.contains_key("id") && answer.len() == 3;
                assert!(!answers.is_empty() && answers.iter().all(in_form), "{shown}");
                let failed = answers.iter().filter(|answer| !answer.contains_key("result"));
                let errors = failed.map(|answer| serde_json::from_str::<RpcError>(answer["error"].get()).unwrap());
                Vec::from_iter(errors).is_empty()
            }
            _ => panic!("status {status}: {shown}"),
        }
    }

    /// The status and the body. The connection is kept unless it fails, since a fuzzer would use up the ports.
    fn exchange(&mut self, request: &[u8], patience: Duration) -> io::Result<(u16, Vec<u8>)> {
        let connect = || BufReader::new(TcpStream::connect(self.node.address()).unwrap());
        let mut socket = self.socket.take().unwrap_or_else(connect);
        socket.get_ref().set_read_timeout(Some(patience))?;
        socket.get_mut().write_all(request)?;
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            if socket.read_line(&mut head)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
        socket.read_exact(&mut body)?;
        self.socket = Some(socket);
        Ok((head[9..12].parse().unwrap(), body))
    }
}

/// An id comes back as it was sent, and need not fit a [`Value`].
type Answer = std::collections::HashMap<String, Box<RawValue>>;

/// The valid pages of the test vectors.
pub struct Pages {
    verifier: Verifier,
    pages: Vec<Page>,
}

impl Pages {
    pub fn load() -> Pages {
        let vectors: Value = serde_json::from_str(include_str!("../../../../vectors/pages.json")).unwrap();
        let verifier = Verifier::new(genesis());
        for epoch in serde_json::from_value::<Vec<SignedEpoch>>(vectors["epochs"].clone()).unwrap() {
            verifier.add_epoch(epoch).unwrap();
        }
        let page = |case: &Value| serde_json::from_value(case["page"].clone()).unwrap();
        Pages { verifier, pages: vectors["valid"].as_array().unwrap().iter().map(page).collect() }
    }

    /// Damages a page as Borsh or as JSON. If it still verifies, it must be the same page. True if it decoded.
    pub fn check(&self, sample: usize, damage: impl FnOnce(&mut Vec<u8>)) -> bool {
        let (original, binary) = (&self.pages[sample / 2 % self.pages.len()], sample.is_multiple_of(2));
        let mut bytes = if binary { encode(original) } else { serde_json::to_vec(original).unwrap() };
        damage(&mut bytes);
        let page = if binary {
            borsh::from_slice::<Page>(&bytes).ok().inspect(|page| assert_eq!(encode(page), bytes))
        } else {
            serde_json::from_slice(&bytes).ok()
        };
        let Some(page) = page else { return false };
        // A client asks this before it verifies anything.
        let answers = page.answers(original.fragments[0].fragment.first_index, Level::Saved);
        let verdict = self.verifier.check(&page).and(answers);
        assert_eq!(verdict.is_ok(), page == *original, "{verdict:?}: {page:?}");
        true
    }
}
