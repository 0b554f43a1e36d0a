//! Gateways that ask an application, on real processes.

use std::sync::{Arc, Mutex};

use axum::{Router, routing::post};
use serde_json::{Value, json};
use tidewater_client::{
    Level, Promise, Rpc, keys,
    stream::{self, Answer},
    wire::{Hex, Submit},
};
use tidewater_node::Role;
use tokio::net::TcpListener;

use crate::harness::*;

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    /// Admits the payload "pay".
    Funded,
    Spent,
    Hung,
}

async fn application(manner: Arc<Mutex<Manner>>) -> String {
    let judge = move |body: String| async move {
        let (manner, question) = (*manner.lock().unwrap(), serde_json::from_str::<Value>(&body).unwrap());
        if manner == Manner::Hung {
            std::future::pending::<()>().await;
        }
        let is_paid = |shown: &Value| manner == Manner::Funded && shown["payload"] == "706179";
        let verdict = |shown| if is_paid(shown) { json!(true) } else { json!("no funds") };
        json!({ "verdicts": Vec::from_iter(question["transactions"].as_array().unwrap().iter().map(verdict)) })
            .to_string()
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(judge))).into_future());
    url
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_application_decides_what_a_gateway_takes_and_nothing_of_its_duties() {
    let manner = Arc::new(Mutex::new(Manner::Funded));
    let url = application(manner.clone()).await;
    let mut bench = Bench::planned(8, 0, |plan| {
        for node in plan.nodes.iter_mut().filter(|node| node.config.role == Role::Gateway).take(7) {
            (node.config.admission.url, node.config.admission.timeout_ms) = (url.clone(), 3000);
        }
    });
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    let apis = Vec::from_iter(bench.cluster.with_role(Role::Gateway).map(|node| &node.api));
    for api in &apis {
        ready(api).await;
    }
    let (genesis, key) = (&bench.cluster.genesis, keys::generate());
    let (asking, all) = (client(genesis, [apis[0]]), client(genesis, &apis));

    // The reason reaches a stream and the command line.
    let (mut sender, mut answers) = stream::connect(apis[0], false).await.unwrap();
    sender.push(7, asking.sign(&key, 0, b"junk").await.unwrap().bytes());
    sender.flush().await.unwrap();
    assert_eq!(answers.next().await.unwrap(), Some(Answer::NotAdmitted { tag: 7, reason: "no funds".into() }));
    succeeds(bench.folder.path(), "key new user.key");
    let send = format!("send --genesis {} --node {} --key user.key junk", genesis.display(), apis[0]);
    fails(bench.folder.path(), &send, "not admitted: no funds");

    // A repeat gets its position, though the payment has emptied the account.
    let (payment, promise) = asking.send(&key, 1, b"pay", Level::Saved).await.unwrap();
    *manner.lock().unwrap() = Manner::Spent;
    assert_eq!(asking.submit(&payment, Level::Saved).await.unwrap().index, promise.index);

    // Users move on to the last gateway, while the others go on leading and witnessing.
    *manner.lock().unwrap() = Manner::Hung;
    for api in &apis[..7] {
        let names_it = |page: &String| page.contains("its application for admission fails: no answer in 3000 ms");
        eventually("it is not ready", async || get(api, "/readyz").await.filter(names_it)).await;
        assert!(!Rpc::new(api).unwrap().status().await.unwrap().ready);
        assert!(get(api, "/metrics").await.unwrap().contains("tidewater_api_admission_fails 1\n"));
        assert!(get(api, "/metrics").await.unwrap().contains("\ntidewater_ready 0\n"));
    }
    let repeat = Submit { transaction: Hex(payment.bytes().clone()), wait: Level::Saved, timeout_ms: None };
    let answer: Promise = Rpc::new(apis[0]).unwrap().call("tw_submit", repeat).await.unwrap();
    assert_eq!(answer.index, promise.index, "a repeat needs no application");
    let (mut promises, last) = (vec![promise], all.verifier().genesis().gateways[7].id);
    eventually("one of them leads", async || {
        promises.push(save(&all, "pay").await);
        let slot = promises.last()?.fragment.slot;
        (all.verifier().schedule().duty(slot).unwrap().leader != last).then_some(())
    })
    .await;

    *manner.lock().unwrap() = Manner::Funded;
    ready(apis[0]).await;
    promises.push(save(&asking, "pay").await);
    assert!(promises.iter().map(|promise| promise.index).eq(0..promises.len() as u64), "the log has nothing else");
}
