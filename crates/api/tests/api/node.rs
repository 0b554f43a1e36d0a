//! A real API server around a stand-in for the protocol, which saves each submission at once.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
};

use tidewater_api::{Answers, Backend, Identity, Ledger, Limits, admission};
use tidewater_client::{Client, Rpc};
use tidewater_inbox::Request;
use tidewater_protocol::{Output, Status, Submission, Ticket};
use tidewater_rules::*;
use tidewater_store::Log;
use tokio::runtime::{Builder, Runtime};

use crate::world::{World, gateway_key, genesis};

#[derive(Clone, Copy, Default)]
pub enum Conduct {
    #[default]
    Honest,
    Ignoring,
    /// Answers like an honest one, and its status says that it is cut off.
    CutOff,
    /// With a full backlog, it also screens out odd nonces as overloaded.
    Refusing(Refusal),
    /// Has it ordered, and says that it has not.
    Denying(Refusal),
    /// Answers with the evidence of the log's first entry.
    Swapping,
    /// Finds each at index 0, as in a fragment that has lost since.
    Misplacing,
}

pub struct StandIn {
    world: Arc<World>,
    log: Log,
    pub answers: Answers,
    pub conduct: Mutex<Conduct>,
    /// What it has taken while it was [ignoring](Conduct::Ignoring) submissions.
    pub held: Mutex<Vec<Submission>>,
    /// What its clock shows, if not the time.
    pub clock_ms: Mutex<Option<u64>>,
}

impl StandIn {
    fn order(&self, submitted: Vec<Submission>) {
        let (mut tickets, mut transactions) = (Vec::new(), Vec::new());
        for Submission { ticket, transaction, .. } in submitted {
            match self.world.log.find(&transaction.id()).unwrap() {
                Some(index) => self.answers.deliver(Output::Found { ticket, index }),
                None => {
                    tickets.push((ticket, transactions.len() as u32));
                    transactions.push(transaction);
                }
            }
        }
        if !transactions.is_empty() {
            let (fragment, certificate) = self.world.save(&transactions);
            let (header, tree) = (*fragment.header(), fragment.tree().clone());
            self.answers.deliver(Output::Signed { tickets: tickets.clone(), header, tree: tree.clone() });
            self.answers.deliver(saved(tickets, certificate, tree));
        }
    }
}

fn saved(tickets: Vec<(Ticket, u32)>, certificate: Arc<Certificate>, tree: Arc<merkle::Tree>) -> Output {
    let header = certificate.header;
    Output::Saved { tickets, header, backing: Backing::Certificate { links: Vec::new(), certificate }, tree }
}

impl Backend for StandIn {
    fn attend(&self, mut clients: Box<dyn tidewater_runtime::Source>) {
        let (alive, test) = tokio::sync::oneshot::channel::<()>();
        tokio::spawn(test);
        std::thread::spawn(move || {
            while !alive.is_closed() {
                clients.read();
                let mut watch = tidewater_runtime::Watch::new(std::task::Waker::noop().clone());
                watch.at_most(std::time::Duration::from_millis(2));
                clients.watch(&mut watch);
                watch.sleep();
            }
        });
    }

    fn submit(&self, submitted: Vec<Submission>) -> Result<(), Refusal> {
        let conduct = self.conduct.lock().unwrap();
        match *conduct {
            Conduct::CutOff if submitted[0].transaction.fields().expiry() < self.world.tip().slot => {
                self.answers.deliver(Output::Refused { ticket: submitted[0].ticket, refusal: Refusal::Expired })
            }
            Conduct::Honest | Conduct::CutOff => self.order(submitted),
            Conduct::Ignoring => self.held.lock().unwrap().extend(submitted),
            Conduct::Refusing(Refusal::Overloaded) => return Err(Refusal::Overloaded),
            Conduct::Refusing(refusal) => {
                submitted
                    .into_iter()
                    .for_each(|Submission { ticket, .. }| self.answers.deliver(Output::Refused { ticket, refusal }));
            }
            Conduct::Denying(refusal) => {
                for Submission { ticket, transaction, .. } in submitted {
                    if self.world.log.find(&transaction.id()).unwrap().is_none() {
                        self.world.save(&[transaction]);
                    }
                    self.answers.deliver(Output::Refused { ticket, refusal });
                }
            }
            Conduct::Misplacing => {
                submitted.iter().for_each(|sent| self.answers.deliver(Output::Found { ticket: sent.ticket, index: 0 }));
            }
            Conduct::Swapping => {
                let first = self.log.fragment_at(0).unwrap();
                let certificate = self.world.certify(VoteKind::Receipt, first.header());
                let tickets = submitted.iter().map(|submission| (submission.ticket, 0)).collect();
                self.answers.deliver(saved(tickets, certificate, first.tree().clone()));
            }
        }
        Ok(())
    }

    fn screen(&self, _: tidewater_protocol::Client, transactions: &[Transaction]) -> Vec<(usize, Refusal)> {
        let odd = |place: &usize| transactions[*place].fields().nonce() % 2 == 1;
        match *self.conduct.lock().unwrap() {
            Conduct::Refusing(Refusal::BacklogFull) => {
                (0..transactions.len()).filter(odd).map(|place| (place, Refusal::Overloaded)).collect()
            }
            _ => Vec::new(),
        }
    }

    fn knows(&self, transactions: &[Transaction]) -> Vec<bool> {
        transactions.iter().map(|transaction| self.log.find(&transaction.id()).unwrap().is_some()).collect()
    }

    fn holds(&self, name: Predecessor) -> bool {
        self.held.lock().unwrap().iter().any(|held| name == (&held.transaction).into())
    }

    fn status(&self) -> Status {
        let conduct = *self.conduct.lock().unwrap();
        let (ready, is_cut_off) = (matches!(conduct, Conduct::Honest), matches!(conduct, Conduct::CutOff));
        Status { ready, is_cut_off, id: Some(0), slot: self.world.tip().slot, ..Status::default() }
    }

    fn schedule(&self) -> Schedule {
        // Like a node that has forgotten the old epochs.
        let mut schedule = self.world.schedule();
        schedule.forget_before(self.world.tip().slot);
        schedule
    }

    fn signed_epoch(&self, slot: Slot) -> Option<Arc<SignedEpoch>> {
        self.world.signed_epoch(slot)
    }

    fn log(&self) -> &Log {
        &self.log
    }

    fn ledger(&self) -> &dyn Ledger {
        &*self.world
    }

    fn gateway_apis(&self) -> Vec<String> {
        self.world.quirks.lock().unwrap().gateway_apis.clone()
    }

    fn report_header(&self, _: SignedHeader) {}

    fn report_offence(&self, offence: Arc<Offence>) {
        if self.world.apply(Request::Report { offence: offence.clone(), reporter: gateway_key(0).public() }).is_ok() {
            self.answers.offence(offence, &self.world.schedule());
        }
    }

    /// The first four gateways have armed every slot.
    fn dropped_arms(&self, slot: Slot) -> Vec<ArmVote> {
        let known = if *self.world.arms_are_forgotten.lock().unwrap() { 0 } else { 4 };
        (0..known).map(|id| ArmVote::sign(&self.world.chain, &gateway_key(id), id, slot, Slot(0))).collect()
    }

    fn unix_ms(&self) -> u64 {
        self.clock_ms.lock().unwrap().unwrap_or_else(tidewater_client::unix_ms)
    }

    fn metrics(&self) -> String {
        "tidewater_up 1\n".into()
    }
}

/// For a server that stops. On 127.0.0.1 another test's node can get its port next, and would answer for the same genesis.
pub fn own_address() -> SocketAddr {
    ([127, rand::random_range(1..250), rand::random(), rand::random_range(1..250)], 0).into()
}

/// Dropping it closes every connection, as a crash would.
pub struct Node {
    pub url: String,
    pub backend: Arc<StandIn>,
    runtime: Option<Runtime>,
}

impl Node {
    pub fn start(world: &Arc<World>) -> Node {
        Node::with(world, world.log.clone(), Limits::trusting_loopback())
    }

    pub fn with(world: &Arc<World>, log: Log, limits: Limits) -> Node {
        let limits = Limits { monitors: Limits::trusting_loopback().trusted, ..limits };
        Node::launch(world, log, limits, Answers::default(), Conduct::Honest, None, Default::default())
    }

    /// A gateway that asks the admission service at `url`.
    pub fn asking(world: &Arc<World>, url: String) -> Node {
        let (limits, admission) = (Limits::trusting_loopback(), admission::Settings { url, timeout_ms: 10_000 });
        Node::launch(world, world.log.clone(), limits, Answers::default(), Conduct::Honest, None, admission)
    }

    /// A gateway that has not been ready since its start.
    pub fn restarted(world: &Arc<World>, log: Log, clock_ms: Option<u64>) -> Node {
        let conduct = Conduct::Refusing(Refusal::Unavailable);
        Node::launch(
            world,
            log,
            Limits::trusting_loopback(),
            Answers::of_gateway(),
            conduct,
            clock_ms,
            Default::default(),
        )
    }

    fn launch(
        world: &Arc<World>,
        log: Log,
        limits: Limits,
        answers: Answers,
        conduct: Conduct,
        clock_ms: Option<u64>,
        admission: admission::Settings,
    ) -> Node {
        let (conduct, clock_ms) = (Mutex::new(conduct), Mutex::new(clock_ms));
        let backend = Arc::new(StandIn {
            world: world.clone(),
            log,
            answers: answers.clone(),
            conduct,
            held: Mutex::default(),
            clock_ms,
        });
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let listener = (runtime.enter(), tidewater_api::bind(own_address()).unwrap()).1;
        let url = format!("http://{}", listener.local_addr().unwrap());
        let identity = Identity { name: "gateway-0".into(), key: gateway_key(0).public(), gateway: true };
        runtime.spawn(
            (
                runtime.enter(),
                tidewater_api::serve(listener, identity, limits, &admission, backend.clone(), answers).unwrap(),
            )
                .1,
        );
        Node { url, backend, runtime: Some(runtime) }
    }

    pub fn acting(self, conduct: Conduct) -> Node {
        self.set_conduct(conduct);
        self
    }

    pub fn set_conduct(&self, conduct: Conduct) {
        *self.backend.conduct.lock().unwrap() = conduct;
    }

    pub fn log(&self) -> &Log {
        &self.backend.log
    }

    pub fn rpc(&self) -> Rpc {
        Rpc::new(&self.url).unwrap()
    }

    pub fn address(&self) -> &str {
        self.url.trim_start_matches("http://")
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let runtime = self.runtime.take();
        std::thread::spawn(|| drop(runtime)).join().unwrap();
    }
}

pub fn client(nodes: &[&Node]) -> Client {
    Client::new(genesis(), nodes.iter().map(|node| &node.url)).unwrap()
}
