//! Whole reports, from what a node and the ledger could have said.

use anyhow::anyhow;
use serde_json::json;
use tidewater_client::wire::{PeerState, Status};
use tidewater_inbox::{Bridge, Gateway, LastOrder, NextOwner, OrderKind, Ownership, Standing, Stop};
use tidewater_ledger_client::wire::{ArchiveStatus, HistoryStatus};
use tidewater_node::UnreadyReason;
use tidewater_rules::{Attesters, Block, Certificate, Epoch, LATEST_RULES, Member, Replica, SecretKey, Slot, Terms};

use super::*;

const ALERTS: &str = include_str!("../../../../../deploy/alerts.yml");
const HEIGHT: u64 = 1_000;

fn key(number: u32) -> PublicKey {
    SecretKey::from_seed([number as u8 + 1; 32]).public()
}

fn member(id: u32) -> Member {
    let (name, zone) = (format!("g{id}"), format!("z{0}@p{0}", id % 4));
    Member { id, name, key: key(id), zone, address: String::new(), api: String::new() }
}

/// A sound gateway of a sound chain of nine, three of which are in the zone z0.
struct Scene {
    patient: Patient,
    status: Status,
    unready: Option<&'static str>,
    is_running: bool,
    ledger: Ledger,
}

impl Scene {
    fn new() -> Scene {
        let replica = Replica { name: "r".into(), key: key(50), address: String::new() };
        let genesis = Genesis::new("rig", 0, vec![replica], (0..9).map(member).collect());
        let entry = json!({
            "member": member(0), "stake": 9, "standing": "active", "first_slot": 0, "end_slot": 999,
            "seen": true, "quiet_slots": 0, "missed_turns": 0,
        });
        let mut ledger = Ledger::unanswered(tidewater_rules::Schedule::new(genesis.clone()));
        let block = Block {
            height: HEIGHT,
            time_ms: 0,
            parent: Hash::ZERO,
            tip: Certificate::genesis(&genesis.chain()).header.header.id(),
            settled: 0,
            fragment_count: 0,
            fragments_root: Hash::ZERO,
            state_root: Hash::ZERO,
            queue: None,
        };
        ledger.registry = Some((block, vec![serde_json::from_value(entry).unwrap()]));
        ledger.replicas = vec![Some(Default::default())];
        ledger.ownership = Some(Ownership { owner: Some(key(60)), ..Ownership::default() });
        let settings_hash = Hash::of(b"settings");
        let mut status = json!({
            "name": "g0", "role": "gateway", "key": key(0), "version": "", "chain": genesis.chain().hash, "ready": true,
            "settings_hash": settings_hash, "slot": 1, "clock_slot": 1, "schedule_end": 150, "ledger_height": HEIGHT,
            "margin": { "spare": 2, "up": 9, "quorum": 7, "apart": [], "unchecked": [] },
            "registration": { "id": 0, "stake": 9, "standing": "active", "height": HEIGHT },
            "peers": [{ "id": 1, "name": "g1", "zone": "z1", "state": "up", "silent_ms": 0, "missing": false }],
            "witnesses": [], "offences": [], "events": [], "safe_to_stop": false,
        });
        for count in ["saved", "final", "settled", "first_index", "lag", "idle_ms", "pending", "gateways_alive"] {
            status[count] = 0.into();
        }
        let mut status: Status = serde_json::from_value(status).unwrap();
        status.rules.program = LATEST_RULES;
        let config = Config { role: Role::Gateway, key: "/nowhere/node.key".into(), ..Config::default() };
        let file = "/nowhere/config.toml".into();
        let patient = Patient { file, config, genesis, key: key(0), settings_hash, may_lack_owner: false };
        Scene { patient, status, unready: None, is_running: true, ledger }
    }

    fn entry(&mut self) -> &mut Gateway {
        &mut self.ledger.registry.as_mut().unwrap().1[0]
    }

    fn ownership(&mut self) -> &mut Ownership {
        self.ledger.ownership.as_mut().unwrap()
    }

    fn publish(&mut self, edit: impl FnOnce(&mut Epoch)) {
        let last = self.ledger.schedule.epochs().next_back().unwrap().clone();
        let mut next =
            Epoch { number: last.number + 1, first_slot: last.end_slot, end_slot: last.end_slot + 30, ..last };
        edit(&mut next);
        self.ledger.schedule.insert(next);
    }

    async fn findings(&self) -> Vec<Finding> {
        let readiness = self.unready.map_or(Ok(()), |why| Err(anyhow!(why)));
        let status = Some(Box::new(self.status.clone()));
        let running =
            Process::Running { status, history: None, unchecked_height: 0, release: String::new(), readiness };
        let process = if self.is_running { running } else { Process::Stopped };
        let mut findings = process::examine(&self.patient, &process, &self.ledger).await;
        findings.extend(judge(&self.patient, &process, &self.ledger, Some(&self.status)));
        findings.sort_by_key(|finding| finding.check);
        findings
    }

    async fn last_line(&self) -> String {
        last_line(&self.findings().await)
    }

    async fn line(&self, check: Check) -> String {
        self.findings().await.iter().filter(|finding| finding.check == check).map(Finding::to_string).collect()
    }

    /// Brings about the least that makes the alert fire.
    fn provoke(&mut self, alert: &str) {
        match alert.trim_start_matches("Tidewater") {
            "Down" => {
                (self.is_running, self.entry().standing, self.entry().unlock_height) =
                    (false, Standing::Leaving, Some(1))
            }
            "NotReady" => self.unready = Some(UnreadyReason::CatchingUp.words()),
            "AdmissionFails" => self.unready = Some("its application for admission fails: refused"),
            "CutOff" => self.unready = Some(UnreadyReason::NoQuorum.words()),
            "DiskStalled" => self.unready = Some(UnreadyReason::DiskStuck.words()),
            "BadStanding" => self.entry().standing = Standing::Absent,
            "Leaving" => self.entry().standing = Standing::Leaving,
            "OrderGiven" => {
                self.ownership().last_order = Some(LastOrder { kind: OrderKind::Adopt, height: HEIGHT - 299 })
            }
            "OwnerNamed" => self.ownership().next_owner = Some(NextOwner { key: key(61), height: HEIGHT + 9 }),
            "LacksRules" => self.status.rules.program = LATEST_RULES - 1,
            "StakeFell" => self.status.registration.as_mut().unwrap().stake_fell_height = Some(HEIGHT - 299),
            "OwesFees" => self.ledger.debt = 1,
            "AttestersDispute" => {
                self.ledger.bridge = Some(Bridge {
                    mandate: 0,
                    attesters: Attesters::new(vec![key(70)], 1_000),
                    deposited: 0,
                    stopped: Some(Stop::Dispute { attester: key(70), slot: Slot(1) }),
                    holds: Vec::new(),
                    payable: None,
                    waiting: Vec::new(),
                });
            }
            "ChainWaitsForGateway" => self.status.waiting_for = Some("a seal".into()),
            "ChainStalled" => self.status.idle_ms = 5_001,
            "QuorumAtRisk" => self.status.margin.as_mut().unwrap().spare = 1,
            "ScheduleRunningOut" => self.status.schedule_end = Slot(91),
            "LedgerStalled" => self.status.slot = Slot(60),
            "ArchiveLostFiles" => {
                let archive =
                    ArchiveStatus { name: "a".into(), height: 9, copied_height: 9, lacking_files: 1, fault: None };
                let history = HistoryStatus { archives: vec![archive], ..HistoryStatus::default() };
                self.ledger.replicas[0].as_mut().unwrap().history = Some(history);
                (self.patient.key, self.patient.config.role) = (key(50), Role::Ledger);
                self.patient.config.ledger.archives.push(Default::default());
            }
            other => panic!("teach the doctor the critical alert {other}"),
        }
    }
}

#[tokio::test]
async fn nothing_is_called_sound_while_a_critical_alert_would_fire() {
    assert_eq!(Scene::new().last_line().await, ALL_IS_WELL);
    let critical = Vec::from_iter(ALERTS.split("- alert: ").filter(|rule| rule.contains("severity: critical")));
    assert!(critical.len() > 10);
    for alert in critical.iter().filter_map(|rule| rule.lines().next()) {
        let mut scene = Scene::new();
        scene.provoke(alert);
        assert_ne!(scene.last_line().await, ALL_IS_WELL, "{alert}");
    }
}

#[tokio::test]
async fn the_spread_is_that_of_every_set_that_is_not_over_and_of_those_that_are_up() {
    let mut scene = Scene::new();
    scene.publish(|epoch| epoch.members.push(Member { zone: "z4@p4".into(), ..member(9) }));
    assert!(scene.line(Check::Spread).await.contains("the zone z0"));

    let begins = scene.ledger.schedule.epochs().next_back().unwrap().first_slot;
    scene.ledger.registry.as_mut().unwrap().0.tip.position.slot = begins;
    assert!(scene.line(Check::Spread).await.starts_with("ok"));
    scene.status.peers[0].state = PeerState::Down;
    assert!(scene.line(Check::Spread).await.contains("not up: g1"));

    scene.status.peers[0].state = PeerState::Up;
    scene.publish(|epoch| (epoch.first_slot, epoch.end_slot) = (epoch.end_slot, epoch.end_slot + 30));
    assert!(scene.line(Check::Spread).await.contains("unknown"));
}

#[tokio::test]
async fn a_gateways_key_in_another_role_is_a_fault_also_without_the_ledger() {
    let mut scene = Scene::new();
    scene.patient.config.role = Role::Follower;
    assert!(scene.last_line().await.contains("role = \"gateway\""));
    scene.ledger.registry = None;
    assert!(scene.last_line().await.contains("role = \"gateway\""));
}

#[tokio::test]
async fn a_debtor_is_told_of_its_debt_and_not_of_a_thief() {
    let mut scene = Scene::new();
    (scene.entry().standing, scene.ledger.debt) = (Standing::Leaving, 77);
    let line = scene.line(Check::Registration).await;
    assert!(line.contains("owes 77") && !line.contains("stolen"), "{line}");
    scene.ownership().last_order = Some(LastOrder { kind: OrderKind::Leave, height: 5 });
    assert!(scene.line(Check::Registration).await.contains("stolen"));
}

#[tokio::test]
async fn a_schedule_that_has_ended_is_not_blamed_on_the_gateways() {
    let mut scene = Scene::new();
    (scene.status.slot, scene.status.ready) = (scene.status.schedule_end - 1, false);
    scene.status.margin.as_mut().unwrap().up = 0;
    let line = scene.line(Check::Chain).await;
    assert!(line.contains("waits for the ledger") && !line.contains("gateways up"), "{line}");
}

#[tokio::test]
async fn the_step_follows_the_nodes_own_reason() {
    let mut scene = Scene::new();
    scene.patient.config.admission.url = "http://127.0.0.1:7500".into();
    for (alert, step) in [("AdmissionFails", "127.0.0.1:7500"), ("DiskStalled", "A disk is full")] {
        scene.provoke(alert);
        assert!(scene.last_line().await.contains(step), "{alert}");
    }
}

#[tokio::test]
async fn a_gateway_that_has_left_is_shown_its_money_and_not_told_to_start_or_join() {
    let mut scene = Scene::new();
    let (first_end, terms): (Slot, Terms) = (scene.ledger.schedule.end_slot(), scene.patient.genesis.terms());
    scene.publish(|epoch| epoch.members[0] = member(9));
    let (block, registry) = scene.ledger.registry.as_mut().unwrap();
    (block.tip.position.slot, *registry) = (first_end, Vec::new());
    (scene.is_running, scene.ledger.balance) = (false, terms.stake / 10);
    assert!(scene.line(Check::Registration).await.contains(&format!("--amount {}`", terms.stake / 10)));
    assert!(scene.findings().await.iter().all(|finding| finding.verdict != Verdict::Wrong));
}
