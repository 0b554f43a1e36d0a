//! What a machine is told only once, and its successor after a skip ahead must be told again.

use std::sync::Arc;

use tidewater_protocol::{Funds, Input};
use tidewater_rules::PublicKey;

#[derive(Default)]
pub struct Lasting {
    drains: bool,
    peers: Vec<PublicKey>,
    disk_has_stalled: bool,
    funds: Option<Arc<Funds>>,
}

impl Lasting {
    pub fn note(&mut self, input: &Input) {
        match input {
            Input::Drain => self.drains = true,
            Input::Peers(peers) => self.peers.clone_from(peers),
            Input::DiskStalled(stalled) => self.disk_has_stalled = *stalled,
            Input::Funds(funds) => self.funds = Some(funds.clone()),
            _ => {}
        }
    }

    pub fn inputs(&self) -> impl Iterator<Item = Input> + use<> {
        let states = [Input::Peers(self.peers.clone()), Input::DiskStalled(self.disk_has_stalled)];
        states.into_iter().chain(self.drains.then_some(Input::Drain)).chain(self.funds.clone().map(Input::Funds))
    }
}

#[cfg(test)]
mod tests {
    use std::{
        path::Path,
        sync::{Arc, mpsc},
        thread,
        time::Duration,
    };

    use tidewater_faultdisk::FaultDisk;
    use tidewater_net::{Entropy, UdpSocket};
    use tidewater_protocol::{Client, Event, LedgerWord, Machine, Moment, Now, Output, Span, Status, UnreadyReason};
    use tidewater_rules::{
        ArmVote, Board, Certificate, GatewayId, Genesis, Holdings, Member, Offence, Predecessor, Record, Refusal,
        Replica, Schedule, SecretKey, SignedEpoch, Slot, Transaction,
    };
    use tidewater_runtime::Runtime;
    use tidewater_settle::Update;
    use tidewater_store::{Disk, Options, OsDisk, Owner, Store};

    use super::*;
    use crate::{Audience, Config, Core, Parts, Unconnected};

    /// Tells of the inputs that it gets, with the slot that it started from. After a drain it stores its records.
    struct Listener(Slot, mpsc::Sender<(Slot, String)>, Vec<Record>, Vec<Output>);

    impl Machine for Listener {
        fn handle(&mut self, _: Now, input: Input) {
            _ = self.1.send((self.0, format!("{input:?}")));
            if matches!(input, Input::Drain) {
                self.3.extend(self.2.drain(..).map(Output::Store));
            }
        }
        fn poll(&mut self, _: Now) -> Vec<Output> {
            std::mem::take(&mut self.3)
        }
        fn deadline(&self) -> Moment {
            Moment::NEVER
        }
        fn status(&self, _: Now) -> Status {
            Status::default()
        }
        fn alive(&self, _: Now) -> Vec<GatewayId> {
            Vec::new()
        }
        fn screen(&mut self, _: Now, _: Client, _: &[Transaction]) -> Vec<(usize, Refusal)> {
            Vec::new()
        }
        fn knows(&self, _: &[Transaction]) -> Vec<bool> {
            Vec::new()
        }
        fn holds(&self, _: Predecessor) -> bool {
            false
        }
        fn gather_period(&self) -> Span {
            Span::ZERO
        }
        fn hear_ledger(&mut self, _: Now, _: LedgerWord) {}

        fn holdings(&self, _: Now, _: &Board) -> Holdings {
            Holdings::default()
        }
        fn dropped_arms(&self, _: Slot) -> Vec<ArmVote> {
            Vec::new()
        }
    }

    /// Passes on events.
    struct Nobody(mpsc::Sender<(Slot, String)>);

    impl Audience for Nobody {
        fn deliver(&self, _: Output) {}
        fn wants_signed(&self) -> bool {
            false
        }
        fn gather_for(&self, _: u64) {}
        fn event(&self, event: &Event) {
            _ = self.0.send((Slot::MAX, format!("{event:?}")));
        }
        fn offence(&self, _: Arc<Offence>) {}
        fn signed_epoch(&self, _: Slot) -> Option<Arc<SignedEpoch>> {
            None
        }
        fn epoch(&self, _: Arc<SignedEpoch>) {}
    }

    /// A core around a [`Listener`] that has this many records.
    fn start(
        dir: &Path,
        options: Options,
        disk: Arc<dyn Disk>,
        records: u64,
    ) -> (Core, mpsc::Receiver<(Slot, String)>) {
        let (key, text) = (|n: u32| SecretKey::from_seed([n as u8; 32]), String::new);
        let member =
            |id| Member { id, name: text(), key: key(id).public(), zone: text(), address: text(), api: text() };
        let ledger = vec![Replica { name: text(), key: key(99).public(), address: text() }];
        let schedule = Schedule::new(Genesis::new("skip", 0, ledger, (0..8).map(member).collect()));
        let owner = Owner { chain: *schedule.chain(), key: key(0).public() };
        let (writer, log, recovered) = Store::open(dir, &owner, options, disk).unwrap();
        let receipt = |slot| {
            let mut id = Certificate::genesis(schedule.chain()).header.header.id();
            id.position.slot = Slot(slot);
            Record::Witnessed(id)
        };
        let records = Vec::from_iter((1..=records).map(receipt));
        let (tell, told) = mpsc::channel();
        let parts = Parts {
            key: key(0),
            schedule,
            runtime: Runtime::system(),
            entropy: Entropy::system(),
            clock: Arc::new(|| 0),
            names: Default::default(),
            journal: Box::new(writer),
            log: Box::new(log),
            recovered,
            recent_ids: Default::default(),
            audience: Box::new(Nobody(tell.clone())),
            machine: Box::new(move |node, _, _| {
                Box::new(Listener(
                    node.status(Now { at: Moment::START, unix_ms: 0 }).slot,
                    tell.clone(),
                    records.clone(),
                    Vec::new(),
                ))
            }),
            relayed: Box::new(Some),
            decode_bundle: Box::new(|_| None),
            failures: tokio::sync::mpsc::channel(1).0,
        };
        let socket = UdpSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let core = Unconnected::new(&Config::default(), parts).unwrap().connect(Arc::new(socket)).unwrap();
        (core, told)
    }

    #[test]
    fn a_node_that_waits_for_its_disk_holds_up_no_caller_and_says_why() {
        let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
        let options = Options { max_unsynced_bytes: 10_000, patience: Duration::from_secs(3600), ..Options::default() };
        let (core, told) = start(dir.path(), options, disk.clone(), 100);
        disk.set_hung(true);
        let (caller, (answer, answered)) = (core.clone(), mpsc::channel());
        thread::spawn(move || {
            caller.drain();
            while !caller.shared.log.is_outrun() {
                thread::sleep(Duration::from_millis(1));
            }
            caller.shared.give(Input::Backlog(12_345));
            caller.metrics();
            _ = answer.send(caller.status());
        });
        let status = answered.recv_timeout(Duration::from_secs(30));
        let was_taken_early = told.try_iter().any(|(_, input)| input == "Backlog(12345)");
        disk.set_hung(false);
        assert_eq!(status.expect("a caller waits for the disk").hindrance, Some(UnreadyReason::DiskStuck));
        assert!(!was_taken_early, "the protocol went on past the limit");
        assert!(told.iter().any(|(_, input)| input == "Backlog(12345)"));
        core.stop();
    }

    #[test]
    fn a_skip_ahead_ends_the_waits_of_the_clients() {
        let dir = tempfile::tempdir().unwrap();
        let (core, told) = start(dir.path(), Options::default(), Arc::new(OsDisk), 0);
        let mut checkpoint = Certificate::genesis(core.shared.schedule().chain());
        checkpoint.header.header.slot = Slot(100);
        core.hear_ledger(Update::StartFrom(Arc::new(checkpoint)));
        core.shared.give(Input::Backlog(12_345));
        let are_told = told.iter().take_while(|(_, said)| said != "Backlog(12345)").any(|(_, said)| said == "CutOff");
        core.stop();
        assert!(are_told);
    }

    #[test]
    fn a_skip_ahead_forgets_no_drain_or_stalled_disk() {
        let dir = tempfile::tempdir().unwrap();
        let (core, told) = start(dir.path(), Options::default(), Arc::new(OsDisk), 0);
        let mut checkpoint = Certificate::genesis(core.shared.schedule().chain());
        checkpoint.header.header.slot = Slot(100);
        [Input::Drain, Input::DiskStalled(true)].into_iter().for_each(|i| core.shared.give(i));
        core.hear_ledger(Update::StartFrom(Arc::new(checkpoint)));
        core.shared.give(Input::Backlog(12_345));
        let inputs = told.iter().take_while(|(_, input)| input != "Backlog(12345)");
        let given_again = Vec::from_iter(inputs.filter(|(from, _)| *from == Slot(100)).map(|(_, input)| input));
        core.stop();
        for input in ["Drain", "DiskStalled(true)"] {
            assert!(given_again.iter().any(|given| given == input), "{input} is not in {given_again:?}");
        }
    }
}
