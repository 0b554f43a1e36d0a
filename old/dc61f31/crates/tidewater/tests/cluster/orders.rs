//! The commands that send orders, through a line that loses what the test chooses.

use std::{
    ffi::OsStr,
    fs,
    net::SocketAddr,
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    process::{Command, Stdio},
    sync::{Arc, Mutex},
    time::Duration,
};

use rustix::process::Signal;
use tidewater_client::{Query, keys, read_genesis, unix_ms};
use tidewater_inbox::Action;
use tidewater_ledger_client::{
    Client,
    link::Link,
    quic::{Dial, Listener},
};
use tidewater_node::{
    Config, Role,
    cluster::{Cluster, Plan, Ports, Shape},
};
use tidewater_rules::PublicKey;
use tokio::io::AsyncReadExt;

use crate::harness::*;

const AMOUNT: u64 = 1_000_000;

/// What the line does with a request that names the payee.
#[derive(Clone, Copy, PartialEq, Debug)]
enum Line {
    Sound,
    LosesRequest,
    LosesAnswer,
}

/// One replica behind a relay, and a key `payer.key` with some payments' worth.
struct Bank {
    folder: Folder,
    payee: PublicKey,
    /// With how many requests it has harmed.
    line: Arc<Mutex<(Line, usize)>>,
    ledger: Client,
    /// The configuration of a gateway that is not registered.
    spare: PathBuf,
    _replica: (Process, Cluster, [Ports; 2]),
}

const WAIT: Duration = Duration::from_secs(30);

async fn relay(mut near: Link, replica: Dial, payee: PublicKey, line: Arc<Mutex<(Line, usize)>>) -> Option<()> {
    let mut far = replica.link(WAIT).await.ok()?;
    let ((from_user, mut to_user), (from_replica, mut to_replica)) = (near.halves(), far.halves());
    let downward = async {
        let mut bytes = vec![0; 4_096];
        while let length @ 1.. = from_replica.read(&mut bytes).await.ok()? {
            to_user.write_all(&bytes[..length]).await.ok()?;
        }
        Some(())
    };
    let upward = async {
        loop {
            let mut frame = vec![0; 8];
            from_user.read_exact(&mut frame).await.ok()?;
            let length: u32 = frame.chunks(4).map(|part| u32::from_le_bytes(part.try_into().unwrap())).sum();
            frame.resize(8 + length as usize, 0);
            from_user.read_exact(&mut frame[8..]).await.ok()?;
            // A query has no body.
            let is_order = frame[4..8] != [0; 4] && frame.windows(32).any(|bytes| bytes == payee.0);
            let fate = line.lock().unwrap().0;
            if is_order && fate != Line::Sound {
                return Some((fate, frame));
            }
            to_replica.write_all(&frame).await.ok()?;
        }
    };
    let (fate, order) = tokio::select! {
        harmed = upward => harmed?,
        _ = downward => return None,
    };
    if fate == Line::LosesAnswer {
        to_replica.write_all(&order).await.ok()?;
        // Keep-alives are all zero.
        while from_replica.read_u64().await.ok()? == 0 {}
    }
    line.lock().unwrap().1 += 1;
    Some(())
}

impl Bank {
    async fn open(payments: u64) -> Bank {
        let shape = Shape { gateways: 8, spare_gateways: 1, followers: 0, ledger_replicas: 1, zones: 4 };
        let ((placements, ports), hidden, folder) =
            (shape.on_loopback().unwrap(), Ports::claim(1).unwrap(), Folder::new());
        let (dir, mut plan) = (folder.path(), Plan::new("test", unix_ms(), rand::random(), placements));
        plan.genesis.block_ms = 200;
        plan.genesis.balances.push((keys::create(&dir.join("payer.key")).unwrap().public(), payments * AMOUNT));
        let listen = SocketAddr::from(([127, 0, 0, 1], hidden.list()[0]));
        let front = std::mem::replace(&mut plan.nodes[0].config.network.listen, listen);
        let cluster = plan.write(dir, dir, PROGRAM.as_ref()).unwrap();
        let node = cluster.with_role(Role::Ledger).next().unwrap();
        tidewater_node::init(&Config::load(&node.config).unwrap()).unwrap();
        // Its bytes must fit in an argument.
        let payee = std::iter::repeat_with(|| keys::generate().public()).find(|key| !key.0.contains(&0)).unwrap();
        let line = Arc::new(Mutex::new((Line::Sound, 0)));
        let shared = line.clone();
        let listener = Listener::bind(front, &keys::load(&Config::load(&node.config).unwrap().key).unwrap()).unwrap();
        let mut dial = Dial::new(&read_genesis(&cluster.genesis).unwrap().ledger[0], Default::default(), None);
        dial.replica.address = listen.to_string();
        tokio::spawn(async move {
            while let Some(incoming) = listener.accept().await {
                let (dial, line) = (dial.clone(), shared.clone());
                tokio::spawn(async move {
                    let Ok(connection) = incoming.connect().await else { return };
                    while let Ok(near) = connection.accept(WAIT).await {
                        tokio::spawn(relay(near, dial.clone(), payee, line.clone()));
                    }
                });
            }
        });
        let (process, ledger) = (Process::of(node), Client::new(read_genesis(&cluster.genesis).unwrap()));
        let spare = cluster.with_role(Role::Gateway).last().unwrap().config.clone();
        let bank = Bank { payee, line, ledger, spare, _replica: (process, cluster, [ports, hidden]), folder };
        bank.payments().await;
        bank
    }

    fn transfer(&self) -> String {
        format!("transfer --genesis genesis.json --key payer.key --to {} --amount {AMOUNT}", self.payee)
    }

    /// Starts a transfer, and returns once the line has harmed its order.
    async fn start_on(&self, line: Line) -> Process {
        self.start_command_on(line, &mut command(self.folder.path(), &self.transfer())).await
    }

    async fn start_command_on(&self, line: Line, command: &mut Command) -> Process {
        *self.line.lock().unwrap() = (line, 0);
        let said = fs::File::create(self.folder.path().join("said")).unwrap();
        let process = Process::spawn(command.stdout(Stdio::null()).stderr(said));
        eventually("the order has left", async || (self.line.lock().unwrap().1 > 0).then_some(())).await;
        process
    }

    fn mend(&self) {
        self.line.lock().unwrap().0 = Line::Sound;
    }

    fn said(&self) -> String {
        fs::read_to_string(self.folder.path().join("said")).unwrap()
    }

    /// How many the payee has got, as of a block that is yet to come.
    async fn payments(&self) -> u64 {
        let account = async || self.ledger.query(Query::account(self.payee)).await.ok().flatten();
        let height = eventually("a block", account).await.0.value.height;
        let later = async || account().await.filter(|(block, _)| block.value.height > height);
        eventually("a later block", later).await.1.accounts.first().map_or(0, |account| account.balance / AMOUNT)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_cannot_be_printed_succeeds_and_says_so() {
    let bank = Bank::open(10).await;
    let to_full_disk = |line| {
        command(bank.folder.path(), line)
            .stdout(fs::File::create("/dev/full").unwrap())
            .stderr(Stdio::piped())
            .output()
            .unwrap()
    };
    let transfer = bank.transfer();
    let paid = to_full_disk(&transfer);
    assert!(paid.status.success() && paid.stderr.starts_with(b"Paid"), "{paid:?}");
    assert_eq!(bank.payments().await, 1);
    assert_eq!(to_full_disk("owner key payer.key").status.code(), Some(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_transfers_that_sign_under_one_nonce_each_pay() {
    let bank = Bank::open(10).await;
    let held_up = bank.start_on(Line::LosesRequest).await;
    held_up.signal(Signal::STOP);
    bank.mend();
    succeeds(bank.folder.path(), &bank.transfer());
    held_up.signal(Signal::CONT);
    assert!(held_up.exit().await.success(), "{}", bank.said());
    assert_eq!(bank.payments().await, 2);

    for transfer in [(); 8].map(|()| Process::start(bank.folder.path(), &bank.transfer())) {
        assert!(transfer.exit().await.success());
    }
    assert_eq!(bank.payments().await, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_whose_answer_is_lost_learns_that_it_has_paid() {
    // The account is emptied and forgotten, or another order follows.
    for payments in [1, 3] {
        let bank = Bank::open(payments).await;
        let transfer = bank.start_on(Line::LosesAnswer).await;
        transfer.signal(Signal::STOP);
        bank.mend();
        if payments > 1 {
            succeeds(bank.folder.path(), &bank.transfer());
        }
        let paid = bank.payments().await;
        transfer.signal(Signal::CONT);
        assert!(transfer.exit().await.success(), "{}", bank.said());
        assert_eq!((paid, bank.payments().await), (payments.min(2), paid));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_retry_that_a_failed_transfer_prints_pays_exactly_once() {
    let run = async |line, interrupt: Option<Signal>| {
        let bank = Bank::open(10).await;
        let transfer = bank.start_on(line).await;
        interrupt.inspect(|signal| transfer.signal(*signal));
        assert!(!transfer.exit().await.success());
        bank.mend();
        let (dir, said) = (bank.folder.path(), bank.said());
        succeeds(dir, &bank.transfer());
        let retry = shlex::split(said.lines().last().unwrap_or_default()).unwrap_or_default();
        assert!(retry.first().is_some_and(|program| program == PROGRAM), "it said: {said}");
        for _run in 0..2 {
            assert!(succeeds(dir, &retry[1..].join(" ")).starts_with("Paid"));
        }
        assert_eq!(bank.payments().await, 2, "{line:?}, {interrupt:?}");
    };
    tokio::join!(
        run(Line::LosesAnswer, None),
        run(Line::LosesRequest, None),
        run(Line::LosesAnswer, Some(Signal::INT)),
        run(Line::LosesRequest, Some(Signal::TERM)),
    );
}

/// Every test that gives orders relies on this.
#[tokio::test(flavor = "multi_thread")]
async fn the_harness_sees_an_order_through_a_stall_that_outlasts_its_command() {
    let bank = Bank::open(10).await;
    *bank.line.lock().unwrap() = (Line::LosesAnswer, 0);
    std::thread::scope(|scope| {
        scope.spawn(|| succeeds(bank.folder.path(), &bank.transfer()));
        std::thread::sleep(Duration::from_secs(14));
        bank.mend();
    });
    assert_eq!(bank.payments().await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_retry_of_a_registration_is_not_refused_because_its_zone_or_name_reads_otherwise() {
    for first_name in [None, Some("renamed-since")] {
        let bank = Bank::open(1 << 30).await;
        let (dir, ledger, config) = (bank.folder.path(), &bank.ledger, Config::load(&bank.spare).unwrap());
        let (payer, key) = (keys::load(&dir.join("payer.key")).unwrap(), keys::load(&config.key).unwrap());
        let stake = ledger.genesis().stake;
        let register = |name: &str, zone: &str, port: u16| {
            let (address, api) = (format!("127.0.0.1:{port}"), format!("http://127.0.0.1:{port}"));
            Action::Register { stake, name: name.into(), zone: zone.into(), address, api }
        };
        ledger.order(&payer, Action::Transfer { to: key.public(), amount: stake }).await.unwrap();
        ledger.order(&payer, register("rival", "Newland", 1)).await.unwrap();
        let id = ledger.new_order_id(key.public()).await.unwrap();
        ledger.order_as(id, &key, register(first_name.unwrap_or(&config.name), "newland", 2)).await.unwrap();
        bank.payments().await;

        let retry = format!("gateway register --config {} --zone newland --order {id}", bank.spare.display());
        let retry = |port| format!("{retry} --address 127.0.0.1:{port} --api http://127.0.0.1:{port}");
        assert!(succeeds(dir, &retry(2)).starts_with("Accepted"));
        fails(dir, &retry(3), "may have been carried out");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_update_of_the_api_alone_waits_for_its_block() {
    let bank = Bank::open(1 << 30).await;
    let (dir, config) = (bank.folder.path(), format!("--config {}", bank.spare.display()));
    let (key, stake) = (keys::load(&Config::load(&bank.spare).unwrap().key).unwrap(), bank.ledger.genesis().stake);
    succeeds(dir, &format!("transfer --genesis genesis.json --key payer.key --to {} --amount {stake}", key.public()));
    let order = |verb, api| succeeds(dir, &format!("gateway {verb} {config} --address 127.0.0.1:1 --api {api}"));
    order("register --zone new", "http://127.0.0.1:2");
    for api in ["http://127.0.0.1:3", "http://127.0.0.1:4", "http://127.0.0.1:5"] {
        assert!(order("update", api).contains("A block has it"));
        let shown = succeeds(dir, &format!("gateway show {config}"));
        assert!(shown.contains(api), "{shown}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_retry_that_enqueue_prints_finishes_the_same_deposit() {
    let bank = Bank::open(10).await;
    let (dir, payee) = (bank.folder.path(), &bank.payee.0[..]);
    // The line knows the order by the payee's bytes.
    let (dashed, file) = ([b"-\xff", payee].concat(), dir.join("message"));
    let ways = [[OsStr::new("--"), OsStr::from_bytes(&dashed)], [OsStr::new("--file"), file.as_os_str()]];
    for (number, words) in ways.iter().enumerate() {
        fs::write(&file, payee).unwrap();
        let mut enqueue = command(dir, "enqueue --genesis genesis.json --key payer.key --amount 500");
        let enqueue = bank.start_command_on(Line::LosesAnswer, enqueue.args(words)).await;
        assert!(!enqueue.stop(Signal::INT).await.success());
        bank.mend();
        fs::write(&file, "the next message").unwrap();
        let retry = shlex::split(bank.said().lines().last().unwrap()).unwrap();
        let said = succeeds(dir, &retry[1..].join(" "));
        assert!(said.starts_with(&format!("Queued as message {number}.")), "{said}");
    }
}
