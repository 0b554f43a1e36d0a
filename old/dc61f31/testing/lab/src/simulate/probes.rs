//! The floor of a simulated run: the lab's probes on idle machines, as they run before a real run's traffic.

use tidewater_node::Role;
use tidewater_rules::{SLOT_MS, Schedule, Slot};
use tidewater_sim::Agenda;

use super::{
    Nanos,
    costs::{Costs, Hardware, Unit, nanos},
};
use crate::{
    cluster::Layout,
    floor::{self, Floor, LEAD_US, Probe, Prober, Task},
    load::seeded,
};

enum Event {
    Start(Probe),
    Datagram(Vec<u8>),
}

/// The least time from one probe's thread to the next machine's.
fn hop(hardware: Hardware) -> Nanos {
    let waking = hardware.wake_delay() + hardware.time_for(Unit::Sleep, 1);
    let calls = hardware.time_for(Unit::SendCall, 1) + hardware.time_for(Unit::ReceiveCall, 1);
    let stages =
        hardware.costs.tunnel.iter().flat_map(|tunnel| [&tunnel.outgoing, &tunnel.forwarding, &tunnel.incoming]);
    let in_tunnels: Nanos = stages.map(|stage| waking + stage.send_ns as Nanos).sum();
    nanos(hardware.costs.delays.wire_us) + calls + waking + in_tunnels
}

pub fn floor(layout: &Layout, costs: &'static Costs, schedule: &Schedule, traffic_by_gateway: &[u64]) -> Floor {
    let scenario = &layout.scenario;
    let mut prober = Prober::new(scenario, layout.with_role(Role::Gateway).map(|node| node.zone).collect());
    let (mut agenda, mut rng) = (Agenda::default(), seeded(scenario.seed, "simulated probes", 0));
    for (due_us, origin) in floor::timetable(scenario, traffic_by_gateway) {
        if let Some(duty) = schedule.duty(Slot(1 + due_us / 1000 / SLOT_MS)).ok().filter(|_| due_us < LEAD_US) {
            agenda.add(due_us, Event::Start(Probe::new(due_us, origin, duty)));
        }
    }
    let (hardware, delays) = (Hardware::average(costs), &costs.delays);
    while let Some(now_us) = agenda.next_time().into_iter().chain(prober.deadline_us()).min() {
        match agenda.next_by(now_us) {
            Some((_, Event::Start(probe))) => prober.start(now_us, probe),
            Some((_, Event::Datagram(datagram))) => prober.receive(now_us, &datagram),
            None => {}
        }
        for task in prober.poll(now_us) {
            let (takes, datagram) = match task {
                Task::Send { datagram, .. } => (hop(hardware) + delays.wire_extra(&mut rng), datagram),
                Task::Sync { datagram, .. } => {
                    (hardware.time_for(Unit::SyncCall, 1) + delays.sync_time(0, &mut rng), datagram)
                }
            };
            agenda.add(now_us + takes / 1_000, Event::Datagram(datagram));
        }
    }
    prober.finish()
}
