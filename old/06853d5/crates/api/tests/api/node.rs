//! A real API server around a stand-in for the protocol, which saves each submission at once.

use std::sync::{Arc, Mutex};

use tidewater_api::{Answers, Backend, Identity, Ledger, Limits};
use tidewater_client::{Client, Rpc};
use tidewater_inbox::Request;
use tidewater_protocol::{Output, Status, Ticket};
use tidewater_rules::*;
use tidewater_store::Log;
use tokio::runtime::{Builder, Runtime};

use crate::world::{World, gateway_key, genesis};

#[derive(Clone, Copy, Default)]
pub enum Conduct {
    #[default]
    Honest,
    Ignoring,
    Refusing(Refusal),
    /// Answers with the evidence of the log's first entry.
    Swapping,
}

pub struct StandIn {
    world: Arc<World>,
    log: Log,
    pub answers: Answers,
    pub conduct: Mutex<Conduct>,
    pub signed_off: Mutex<Option<Slot>>,
}

impl StandIn {
    fn order(&self, submitted: Vec<(Ticket, Transaction)>) {
        let (mut tickets, mut transactions) = (Vec::new(), Vec::new());
        for (ticket, transaction) in submitted {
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
            self.answers.deliver(Output::Saved { tickets, certificate, tree });
        }
    }
}

impl Backend for StandIn {
    fn submit(&self, submitted: Vec<(Ticket, Transaction)>) -> Result<(), Refusal> {
        let conduct = self.conduct.lock().unwrap();
        match *conduct {
            Conduct::Honest => self.order(submitted),
            Conduct::Ignoring => {}
            Conduct::Refusing(Refusal::Overloaded) => return Err(Refusal::Overloaded),
            Conduct::Refusing(refusal) => {
                submitted.into_iter().for_each(|(ticket, _)| self.answers.deliver(Output::Refused { ticket, refusal }));
            }
            Conduct::Swapping => {
                let first = self.log.fragment_at(0).unwrap();
                let certificate = self.world.certify(VoteKind::Receipt, first.header());
                let tickets = submitted.iter().map(|(ticket, _)| (*ticket, 0)).collect();
                self.answers.deliver(Output::Saved { tickets, certificate, tree: first.tree().clone() });
            }
        }
        Ok(())
    }

    fn status(&self) -> Status {
        let ready = matches!(*self.conduct.lock().unwrap(), Conduct::Honest);
        Status { ready, id: Some(0), slot: self.world.tip().slot, ..Status::default() }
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

    fn report_header(&self, _: SignedHeader) {}

    fn report_offence(&self, offence: Arc<Offence>) {
        if self.world.apply(Request::Report { offence: offence.clone(), reporter: gateway_key(0).public() }).is_ok() {
            self.answers.offence(offence);
        }
    }

    fn sign_off(&self, slot: Slot) {
        *self.signed_off.lock().unwrap() = Some(slot);
    }

    fn metrics(&self) -> String {
        "tidewater_up 1\n".into()
    }
}

/// Dropping it closes every connection, as a crash would.
pub struct Node {
    pub url: String,
    pub backend: Arc<StandIn>,
    runtime: Option<Runtime>,
}

impl Node {
    pub fn start(world: &Arc<World>) -> Node {
        Node::with(world, world.log.clone(), Limits::default())
    }

    pub fn with(world: &Arc<World>, log: Log, limits: Limits) -> Node {
        let (answers, conduct, signed_off) = <(Answers, _, _)>::default();
        let backend = Arc::new(StandIn { world: world.clone(), log, answers: answers.clone(), conduct, signed_off });
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let listener = (runtime.enter(), tidewater_api::bind(([127, 0, 0, 1], 0).into()).unwrap()).1;
        let url = format!("http://{}", listener.local_addr().unwrap());
        let identity = Identity { name: "gateway-0".into(), key: gateway_key(0).public(), gateway: true };
        runtime.spawn(tidewater_api::serve(listener, identity, limits, backend.clone(), answers));
        Node { url, backend, runtime: Some(runtime) }
    }

    pub fn acting(self, conduct: Conduct) -> Node {
        *self.backend.conduct.lock().unwrap() = conduct;
        self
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
