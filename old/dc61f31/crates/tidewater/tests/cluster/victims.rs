//! A promise is lost to a sign-off, and its holder is paid.

use std::{fs, path::Path, time::Duration};

use rustix::process::Signal;
use tidewater_client::{Fate, Level, Promise, Rpc, keys, read_genesis, wire::Status};
use tidewater_inbox::{Query, Request, StallRequest, Standing};
use tidewater_node::Role;
use tidewater_rules::{Anchor, Backing, Post, SecretKey, Transaction};

use crate::harness::*;

fn names(bench: &Bench, role: Role) -> Vec<String> {
    bench.cluster.with_role(role).map(|node| node.name.clone()).collect()
}

/// The status in a slot that has just begun, and whose first witness takes transactions.
async fn fresh_slot(bench: &Bench) -> Status {
    let api = &bench.node("gateway-0").api;
    let mut last = ready(api).await.slot;
    let has_begun = async || {
        let now = ready(api).await;
        (std::mem::replace(&mut last, now.slot) < now.slot).then_some(())?;
        let witness = Rpc::new(&bench.node(&now.witnesses[0]).api).unwrap().status().await.ok()?;
        (witness.ready && witness.slot == now.slot).then_some(now)
    };
    eventually("a slot begins", has_begun).await
}

/// Does what operators would: each signs off the highest slot that their gateways name, until saving resumes.
async fn sign_off(bench: &Bench, signers: &[&String]) {
    let saver = client(&bench.cluster.genesis, [&bench.node(signers[0]).api]).with_timeout(Duration::from_secs(3));
    let key = keys::generate();
    ledger_runs(&bench.cluster.genesis).await;
    let resumed = async || {
        let mut named = Vec::new();
        for signer in signers {
            let waiting_for = Rpc::new(&bench.node(signer).api).unwrap().status().await.ok()?.waiting_for;
            named.extend(waiting_for.and_then(|why| why.split_once("slot ")?.1.split(' ').next()?.parse::<u64>().ok()));
        }
        if let Some(slot) = named.into_iter().max() {
            for signer in signers {
                let line = format!("sign-off --config nodes/{signer}/config.toml --slot {slot}");
                let output = command(bench.folder.path(), &line).output().unwrap();
                let said = String::from_utf8_lossy(&output.stderr);
                // One that has only just started does not know yet that the chain waits, and signs in the next round.
                assert!(output.status.success() || said.contains("is not waiting, so nothing was ordered"), "{said}");
            }
        }
        saver.send(&key, 0, b"winner", Level::Saved).await.ok()
    };
    eventually("saving resumes", resumed).await;
}

/// The first witness, the other holders of what it saves, and the remaining gateways.
fn roles<'a>(status: &'a Status, gateways: &'a [String]) -> (&'a String, Vec<&'a String>, Vec<&'a String>) {
    let own = &status.witnesses[0];
    let holders = Vec::from_iter(status.witnesses[1..5].iter().chain(&status.leader));
    let others = Vec::from_iter(gateways.iter().filter(|name| *name != own && !holders.contains(name)));
    (own, holders, others)
}

/// A leader and five witnesses can save, but they are no quorum, so nothing becomes final or reaches the ledger. They
/// soon miss the others and refuse, which gives `None`.
async fn saved_by_a_minority(user: &SecretKey) -> Option<(Bench, Status, Promise)> {
    // After a sign-off with so many empty disks, leaders take turns again only once the clock has passed the published schedule.
    let mut bench = Bench::planned(10, 0, |plan| {
        (plan.genesis.claim_blocks, plan.genesis.epoch_slots, plan.genesis.lookahead_slots) = (20, 4, 24)
    });
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    let gateways = names(&bench, Role::Gateway);
    for gateway in &gateways {
        ready(&bench.node(gateway).api).await;
    }
    let status = fresh_slot(&bench).await;
    let (own, _, others) = roles(&status, &gateways);
    let client = bench.client(own).with_timeout(Duration::from_secs(10));
    let transaction = client.sign(user, 0, b"victim").await.ok()?;
    others.iter().for_each(|name| bench.signal(name, Signal::KILL));
    let promise = client.submit(&transaction, Level::Saved).await.ok()?;
    (promise.fragment.slot == status.slot).then_some((bench, status, promise))
}

#[tokio::test]
async fn a_restarted_gateway_claims_for_its_user_and_the_absent_witnesses_keep_their_stakes() {
    let user = keys::generate();
    let (mut bench, status, promise) = some_try("a minority saved", async |_| saved_by_a_minority(&user).await).await;
    let gateways = names(&bench, Role::Gateway);
    let (own, wiped, others) = roles(&status, &gateways);
    for name in &others {
        bench.exit_of(name).await;
    }
    let file = bench.node(own).data_dir.join(format!("promises/{}", promise.fragment.slot));
    eventually("the promise is on file", async || fs::metadata(&file).ok().filter(|file| file.len() > 0)).await;

    // The user's gateway is away, and all the other copies are destroyed.
    bench.stop(own, Signal::KILL).await;
    for name in &wiped {
        destroy(&mut bench, name).await;
    }
    let signers = [others, wiped].concat();
    signers.iter().for_each(|name| bench.restart(name));
    sign_off(&bench, &signers).await;
    let reader = bench.client(signers[0]);
    let fate = async || reader.fate(&promise).await.ok();
    eventually("the promise has lost", async || fate().await.filter(|fate| *fate == Fate::Lost)).await;

    // It comes back while the ledger is down.
    let replicas = names(&bench, Role::Ledger);
    for replica in &replicas {
        bench.stop(replica, Signal::KILL).await;
    }
    bench.restart(own);
    ready(&bench.node(own).api).await;
    replicas.iter().for_each(|replica| bench.restart(replica));
    eventually("the user is paid", async || fate().await.filter(|fate| matches!(fate, Fate::Paid { .. }))).await;

    let stake = reader.verifier().genesis().stake;
    assert_eq!(reader.balance(user.public()).await.unwrap().1, stake / 100);
    let (_, state) = reader.ledger(Query::OVERVIEW).await.unwrap();
    let totals = state.totals.unwrap();
    assert_eq!((totals.burnt, totals.balances + totals.stakes), (0, totals.supply));
    for gateway in &state.gateways {
        let share = if status.witnesses[..5].contains(&gateway.member.name) { stake / 500 } else { 0 };
        assert_eq!((gateway.stake, gateway.standing), (stake - share, Standing::Active));
    }
    assert!(bench.client(own).offences().await.unwrap().is_empty());
    eventually("the gateway has let go of the promise", async || (!file.exists()).then_some(())).await;
    some_try("the charged gateway led", async |_| leads_its_next_turn(&bench.node(own).api).await.then_some(())).await;
}

/// Waits for a sync of the journal that has begun after the call. A node with nothing left to sync makes none.
async fn has_synced(data_dir: &Path) {
    let mark = || fs::read(data_dir.join("synced")).unwrap();
    let two_syncs = async {
        for _ in 0..2 {
            let before = mark();
            eventually("a sync ends", async || (mark() != before).then_some(())).await;
        }
    };
    _ = tokio::time::timeout(Duration::from_secs(10), two_syncs).await;
}

async fn destroy(bench: &mut Bench, name: &str) {
    bench.stop(name, Signal::KILL).await;
    fs::remove_dir_all(&bench.node(name).data_dir).unwrap();
}

#[tokio::test]
async fn a_witness_that_was_away_claims_for_a_user_whose_gateway_is_gone_for_good() {
    let user = keys::generate();
    let (mut bench, status, promise) = some_try("a minority saved", async |_| saved_by_a_minority(&user).await).await;
    let gateways = names(&bench, Role::Gateway);
    let (own, mut wiped, others) = roles(&status, &gateways);
    for name in &others {
        bench.exit_of(name).await;
    }
    let away = wiped.remove(0);
    let witness = Rpc::new(&bench.node(away).api).unwrap();
    let knows = async || witness.status().await.ok().filter(|status| status.lengths.saved > promise.index);
    eventually("the witness knows that it is saved", knows).await;
    has_synced(&bench.node(away).data_dir).await;

    bench.stop(away, Signal::KILL).await;
    for name in wiped.iter().chain([&own]) {
        destroy(&mut bench, name).await;
    }
    let signers = [others, wiped].concat();
    signers.iter().for_each(|name| bench.restart(name));
    sign_off(&bench, &signers).await;
    let reader = bench.client(signers[0]);
    let fate = async || reader.fate(&promise).await.ok();
    eventually("the promise has lost", async || fate().await.filter(|fate| *fate == Fate::Lost)).await;

    bench.restart(away);
    eventually("the user is paid", async || fate().await.filter(|fate| matches!(fate, Fate::Paid { .. }))).await;
    let stake = reader.verifier().genesis().stake;
    assert_eq!(reader.balance(user.public()).await.unwrap().1, stake / 100);
}

async fn final_and_on_no_disk(user: &SecretKey) -> (Bench, Transaction, Promise) {
    // After such a loss the chain is ahead by its whole schedule.
    let mut bench = Bench::planned(8, 0, |plan| (plan.genesis.epoch_slots, plan.genesis.lookahead_slots) = (4, 8));
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    let (gateways, replicas) = (names(&bench, Role::Gateway), names(&bench, Role::Ledger));
    ready(&bench.node(&gateways[0]).api).await;
    let client = bench.client(&gateways[0]);
    client.send(user, 0, b"before", Level::Settled).await.unwrap();
    for replica in &replicas {
        bench.stop(replica, Signal::KILL).await;
    }
    let transaction = client.sign(user, 1, b"victim").await.unwrap();
    let promise = client.submit(&transaction, Level::Final).await.unwrap();
    assert_eq!(promise.level(), Level::Final);

    for name in &gateways {
        destroy(&mut bench, name).await;
    }
    replicas.iter().chain(&gateways).for_each(|name| bench.restart(name));
    (bench, transaction, promise)
}

/// Its certificate comes from one who only pretends to have the entry.
#[tokio::test]
async fn a_sign_off_waits_for_a_final_entry_until_operators_give_it_up() {
    let (bench, _, promise) = final_and_on_no_disk(&keys::generate()).await;
    let gateways = names(&bench, Role::Gateway);
    let Backing::Certificate { certificate, .. } = promise.backing.clone() else { panic!("it has not settled") };
    ledger_runs(&bench.cluster.genesis).await;
    let waiting_for = async |name: &str| Rpc::new(&bench.node(name).api).unwrap().status().await.ok()?.waiting_for;
    for name in &gateways {
        eventually("the gateway waits", async || waiting_for(name).await).await;
    }
    let ledger = tidewater_ledger_client::Client::new(read_genesis(&bench.cluster.genesis).unwrap());
    let slot = eventually("the board is shown", async || ledger.board().await.ok()).await.end_slot - 1;
    let dir = bench.folder.path();
    let line = |name: &str, more: &str| format!("sign-off --config nodes/{name}/config.toml --slot {slot}{more}");
    let order = async |name: &str, more: &str| {
        let is_taken = async || command(dir, &line(name, more)).output().unwrap().status.success().then_some(());
        eventually("the order is taken", is_taken).await;
    };
    order(&gateways[0], "").await;
    let notice = Request::Stall(StallRequest::Post(Post::Notice(Anchor::Certificate(certificate.clone()))));
    let is_noticed = async || {
        _ = ledger.submit(&notice).await;
        ledger.board().await.ok().filter(|board| board.noticed.contains(&certificate.header.id()))
    };
    eventually("the notice is taken", is_noticed).await;
    for name in &gateways[1..] {
        order(name, "").await;
    }

    let (lacked, end) = (format!("the final entry {}", promise.index), certificate.position());
    let give_up = format!(" --give-up {}.{}", end.slot, end.sequence);
    eventually("the status names it", async || waiting_for(&gateways[0]).await.filter(|it| it.contains(&lacked))).await;
    let dry_run = async || Some(succeeds(dir, &line(&gateways[0], " --dry-run"))).filter(|said| !said.is_empty());
    let said = eventually("the command names it", dry_run).await;
    assert!(said.contains(&lacked) && said.contains(&give_up), "{said}");
    fails(dir, &line(&gateways[0], " --give-up 0.0"), "so nothing was");
    for name in &gateways[..6] {
        assert!(eventually("the board is shown", async || ledger.board().await.ok()).await.sign_offs.is_empty());
        order(name, &give_up).await;
    }
    sign_off(&bench, &Vec::from_iter(&gateways)).await;
}

#[tokio::test]
async fn a_final_promise_that_was_lost_with_every_disk_is_paid_by_its_checkpoints_signers() {
    let (bench, transaction, promise) = final_and_on_no_disk(&keys::generate()).await;
    let gateways = names(&bench, Role::Gateway);
    sign_off(&bench, &Vec::from_iter(&gateways)).await;
    let client = bench.client(&gateways[0]);
    let fate = async || client.fate(&promise).await.ok().filter(|fate| *fate == Fate::Lost);
    eventually("the promise has lost", fate).await;

    assert!(matches!(client.claim(&promise, &transaction).await.unwrap(), Fate::Claimed { .. }));
    let stake = client.verifier().genesis().stake;
    assert_eq!(client.payment(&promise).await.unwrap(), stake / 100);
    let (_, state) = client.ledger(Query::OVERVIEW).await.unwrap();
    assert_eq!((state.slashings.len(), state.charges[0].paid), (0, stake / 100));
}

/// Every gateway is killed as the leader gives out a promise. `None` if the leader's disk was slower than all that.
async fn killed_as_its_leader_answered() -> Option<(Bench, String, Promise)> {
    const PAYLOAD: &[u8] = b"the leader's last promise";
    let mut bench = Bench::planned(8, 0, |_| {});
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    let status = fresh_slot(&bench).await;
    let leader = status.leader?;
    let (_, promise) = bench.client(&leader).send(&keys::generate(), 0, PAYLOAD, Level::Saved).await.ok()?;
    bench.stop(&leader, Signal::KILL).await;
    for name in names(&bench, Role::Gateway).iter().filter(|name| **name != leader) {
        bench.stop(name, Signal::KILL).await;
    }
    let files = fs::read_dir(&bench.node(&leader).data_dir).unwrap();
    let mut contents = files.filter_map(|file| fs::read(file.unwrap().path()).ok());
    let is_written = contents.any(|bytes| bytes.windows(PAYLOAD.len()).any(|found| found == PAYLOAD));
    (is_written && promise.fragment.slot == status.slot).then_some((bench, leader, promise))
}

/// A sign-off keeps only what is in some node's log.
#[tokio::test]
async fn a_leader_that_is_killed_as_it_answers_comes_back_with_that_entry_saved() {
    let (mut bench, leader, promise) =
        some_try("a leader wrote its fragment at once", async |_| killed_as_its_leader_answered().await).await;
    bench.restart(&leader);
    let rpc = Rpc::new(&bench.node(&leader).api).unwrap();
    let has_it = async || rpc.status().await.ok().filter(|status| status.lengths.saved > promise.index);
    eventually("the leader's log has the entry", has_it).await;
}
