//! A reader loses nothing by being slow, and one subscription's wait is not another's.

use std::time::Duration;

use serde_json::json;
use tidewater_api::Limits;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::sleep,
};

use crate::{
    calls::Socket,
    damage::call,
    node::Node,
    raw::{self, TEXT, soon},
    world::World,
};

#[tokio::test]
async fn a_quiet_subscription_holds_up_no_other_on_its_connection() {
    let world = World::new();
    let node = Node::start(&world);
    let mut socket = Socket::open(&node).await;
    for level in ["settled", "saved"] {
        socket.send(&call("tw_subscribe", json!({ "index": 0, "level": level }))).await;
    }
    // The quiet one says that it is idle once a second. Were the two to take turns, it would do so before each page.
    // A stall of the machine can put many such notices before one page, so pages are counted.
    let (pages, mut held_up) = (12, 0);
    for _ in 0..pages {
        world.save(&world.transactions(1, 8));
        let mut follows_idle = false;
        loop {
            let notice = soon(socket.next()).await["params"].take();
            follows_idle |= notice["subscription"] == 1;
            if notice["result"]["page"].is_object() {
                break;
            }
        }
        held_up += u32::from(follows_idle);
    }
    assert!(held_up < pages - 2, "{held_up} of {pages} pages came behind an idle notice");
}

#[tokio::test]
async fn a_subscriber_that_reads_slowly_and_steadily_stays() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { stall_ms: 2_000, ..Limits::default() });
    (0..40).for_each(|_| drop(world.save(&world.transactions(2, 120_000))));
    let mut socket = raw::websocket(&node, 1).await;
    socket2::SockRef::from(&socket).set_recv_buffer_size(64 << 10).unwrap();
    socket.write_all(&raw::frame(TEXT, call("tw_subscribe", json!([0])).to_string().as_bytes())).await.unwrap();
    // The kernel calls a socket writable only when a third of its buffer of 4 MB is free, which takes this reader 4 s.
    let mut buffer = vec![0; 32 << 10];
    for turn in 0..500 {
        soon(socket.read_exact(&mut buffer)).await.unwrap();
        if turn < 40 {
            sleep(Duration::from_millis(100)).await;
        }
    }
}
