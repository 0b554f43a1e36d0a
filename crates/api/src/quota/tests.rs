use std::net::IpAddr;

use tidewater_rules::Level;

use super::*;
use crate::{Limits, connections::Connection, reads::PAGE_ROOM_BYTES};

#[test]
fn one_client_cannot_use_up_another_and_leases_come_back() {
    let quotas = Quotas::new(Limits { connections: 3, client_connections: 2, ..Limits::trusting_loopback() });
    let connect = |address: &str| quotas.of(address.parse().unwrap()).lease(Resource::Connections, 1);
    let first = [connect("2001:db8::1").unwrap(), connect("2001:db8::2").unwrap()];
    assert!(connect("2001:db8::3").is_err(), "one /64 is one client");
    let second = connect("192.0.2.1").unwrap();
    assert!(connect("::ffff:127.0.0.1").is_err(), "the totals bind trusted clients too");
    drop((first, second));
    assert_eq!(quotas.used(Resource::Connections), 0);
    assert_eq!([(); 3].map(|()| connect("::ffff:127.0.0.1")).iter().flatten().count(), 3);
}

#[test]
fn watchers_pause_for_longer_the_more_there_are_and_most_for_their_own_clients() {
    let quotas = Quotas::new(Limits::trusting_loopback());
    let [greedy, modest] = ["192.0.2.1", "192.0.2.2"].map(|address| quotas.of(address.parse().unwrap()));
    let (many, one) = ((0..999).map(|_| greedy.watch(1)).collect::<Vec<_>>(), modest.watch(1));
    assert_eq!([&many[0], &one].map(|watcher| watcher.pause_time().as_millis()), [249, 50]);
    drop(many);
    assert_eq!(one.pause_time().as_millis(), 0);
}

#[tokio::test]
async fn clients_read_one_at_a_time_and_within_the_public_rate() {
    use futures_util::FutureExt;
    let quotas = Quotas::new(Limits { public_read_bytes_per_s: 1000, ..Limits::trusting_loopback() });
    let [first, second, own] = ["192.0.2.1", "192.0.2.2", "::1"].map(|address| quotas.of(address.parse().unwrap()));
    let may_read = || [&first, &second, &own].map(|quota| quota.turn(Tier::Memory).now_or_never().is_some());
    let turns = (first.turn(Tier::Memory).await, own.turn(Tier::Memory).await);
    assert_eq!(may_read(), [false, true, true]);
    drop(turns);
    first.spend_read(1_000_000);
    assert_eq!(may_read(), [false, false, true]);
}

#[tokio::test]
async fn answers_that_never_wait_run_up_no_debt_for_other_readers() {
    let quotas = Quotas::new(Limits { public_read_bytes_per_s: 10_000, ..Limits::trusting_loopback() });
    let [poller, reader] = [1, 2].map(|host| quotas.of([192, 0, 2, host].into()));
    // At the public rate, these would take hours.
    (0..100_000).for_each(|_| poller.spend_answer(1_000, 4_096));
    assert!(tokio::time::timeout(Duration::from_secs(60), reader.turn(Tier::Memory)).await.is_ok());
}

#[tokio::test]
async fn a_burst_of_readers_meets_the_public_rate_before_most_of_them_have_read() {
    use futures_util::FutureExt;
    let quotas = Quotas::new(Limits { public_read_bytes_per_s: 1000, ..Limits::trusting_loopback() });
    let readers = Vec::from_iter((0..24).map(|host| quotas.of([192, 0, 2, host].into())));
    let mut waiting = Vec::from_iter(readers.iter().map(|reader| Box::pin(reader.turn(Tier::Memory))));
    let mut admitted = Vec::new();
    waiting.retain_mut(|turn| turn.now_or_never().map(|turn| admitted.push(turn)).is_none());
    assert_eq!(admitted.len(), turns::UNCHARGED_READS);
    readers[0].spend_read(1_000_000);
    drop(admitted);
    assert!(waiting.iter_mut().all(|turn| turn.now_or_never().is_none()));
}

#[tokio::test]
async fn reads_that_wait_for_the_ledger_take_no_turn_from_other_reads() {
    use futures_util::FutureExt;
    let quotas = Quotas::new(Limits::trusting_loopback());
    let readers = Vec::from_iter((0..24).map(|host| quotas.of([192, 0, 2, host].into())));
    let _stuck = Vec::from_iter(readers.iter().map(|reader| reader.turn(Tier::Ledger).now_or_never()));
    let may_read = [Tier::Memory, Tier::Disk, Tier::Ledger].map(|tier| readers[0].turn(tier).now_or_never().is_some());
    assert_eq!(may_read, [true, true, false]);
}

#[tokio::test]
async fn readers_that_wait_for_their_own_rate_hold_no_shared_place() {
    use futures_util::FutureExt;
    let quotas = Quotas::new(Limits { client_read_bytes_per_s: 1000, ..Limits::trusting_loopback() });
    let readers = Vec::from_iter((0..24).map(|host| quotas.of([192, 0, 2, host].into())));
    readers[1..].iter().for_each(|reader| reader.reads.spend(1_000_000));
    let mut waiting = Vec::from_iter(readers[1..].iter().map(|reader| Box::pin(reader.ledger_turn(|| true))));
    assert!(waiting.iter_mut().all(|turn| turn.now_or_never().is_none()));
    assert!(readers[0].ledger_turn(|| true).now_or_never().is_some());
}

fn has_room_for_a_page_beside(slow_subscribers: u32) -> bool {
    let quotas = Quotas::new(Limits::trusting_loopback());
    let client = |number: u32| quotas.of(std::net::Ipv4Addr::from(0xc612_0000 + number).into());
    // Each holds two pages, as hex.
    let hold =
        |quota: Arc<Quota>| quota.lease_page(2 * quota.page_bytes(512 << 10), &Arc::new(Connection::uncounted()));
    let _held = Vec::from_iter((2..2 + 2 * slow_subscribers).map(|page| hold(client(page / 2))));
    client(0).expect_room(PAGE_ROOM_BYTES).is_ok()
}

#[test]
fn hundreds_of_slow_subscribers_leave_room_for_a_page() {
    assert!(has_room_for_a_page_beside(400));
}

/// Expected to fail. A crowd that has only just come is not known to be slow, and its pages are not overdue.
#[test]
#[should_panic = "they hold it all"]
fn a_thousand_slow_subscribers_leave_room_for_a_page() {
    assert!(has_room_for_a_page_beside(1_000), "they hold it all");
}

/// A thousand clients that take as many pages of 1 MiB as they get, one each.
struct Crowd {
    quotas: Quotas,
    held: Vec<(Lease, Arc<Connection>)>,
}

impl Crowd {
    fn new() -> Crowd {
        let mut crowd = Crowd { quotas: Quotas::new(Limits::trusting_loopback()), held: Vec::new() };
        crowd.read(1..=1_000);
        crowd
    }

    fn client(&self, number: u32) -> Arc<Quota> {
        self.quotas.of(std::net::Ipv4Addr::from(0xc612_0000 + number).into())
    }

    fn read(&mut self, clients: impl Iterator<Item = u32>) {
        for number in clients {
            let connection = Arc::new(Connection::uncounted());
            let page = self.client(number).lease_page(1 << 20, &connection);
            self.held.extend(page.ok().map(|page| (page, connection)));
        }
    }

    fn leaves_room(&self) -> bool {
        self.client(0).expect_room(PAGE_ROOM_BYTES).is_ok()
    }

    /// Closes the connections that have been displaced, and counts them.
    fn make_way(&mut self) -> usize {
        use futures_util::FutureExt;
        self.held.extract_if(.., |(_, connection)| connection.displaced().now_or_never().is_some()).count()
    }
}

#[tokio::test(start_paused = true)]
async fn slow_readers_take_turns_and_leave_room_for_a_prompt_one() {
    let mut crowd = Crowd::new();
    for round in 1..60 {
        tokio::time::advance(Duration::from_secs(5)).await;
        crowd.held.clear();
        crowd.read(1..=1_000);
        // By then each has had a page.
        assert!(round < 59 || crowd.leaves_room());
        assert!(crowd.held.len() >= 64 && crowd.make_way() == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn overdue_pages_make_way_for_a_prompt_reader_and_not_for_a_slow_one() {
    let mut crowd = Crowd::new();
    tokio::time::advance(Duration::from_secs(9)).await;
    assert_eq!((crowd.leaves_room(), crowd.make_way()), (false, 0));
    tokio::time::advance(Duration::from_secs(1)).await;
    crowd.held.remove(0);
    crowd.read(1..=80);
    assert_eq!(crowd.make_way(), 0);
    assert_eq!((crowd.leaves_room(), crowd.leaves_room(), crowd.make_way()), (false, false, 1));
    crowd.read(1..=80);
    assert!(crowd.leaves_room());
}

#[test]
fn only_trusted_proxies_are_believed_about_their_clients() {
    let quotas = Quotas::new(Limits::trusting_loopback());
    let of = |address: &str| quotas.of(address.parse().unwrap());
    let cases: [(&str, &[&str], &str); 7] = [
        ("127.0.0.1", &[], "127.0.0.1"),
        ("127.0.0.1", &["unknown"], "127.0.0.1"),
        ("127.0.0.1", &["192.0.2.9, 127.0.0.1, 192.0.2.1"], "192.0.2.1"),
        ("127.0.0.1", &["192.0.2.9", "192.0.2.1:5000", "::1"], "192.0.2.1"),
        ("::1", &["2001:db8::1"], "2001:db8::2"),
        ("::1", &["[2001:db9::2]"], "2001:db9::2"),
        ("192.0.2.1", &["127.0.0.1"], "192.0.2.1"),
    ];
    for (caller, values, client) in cases {
        assert!(
            Arc::ptr_eq(&quotas.behind(caller.parse().unwrap(), values.iter().copied(), false), &of(client)),
            "{values:?}"
        );
    }
}

#[test]
fn by_default_nobody_is_trusted_and_only_the_shipped_proxy_is_believed() {
    let quotas = Quotas::new(Limits::default());
    let address = |text: &str| text.parse::<IpAddr>().unwrap();
    let cases: [(&str, &[&str], &str); 7] = [
        ("127.0.0.1", &[], "127.0.0.1"),
        ("::1", &["192.0.2.1"], "::1"),
        ("127.0.74.1", &[], "127.0.74.1"),
        ("127.0.74.1", &["unknown"], "127.0.74.1"),
        ("127.0.74.1", &["127.0.74.1"], "127.0.74.1"),
        ("127.0.74.1", &["192.0.2.9, 127.0.0.1"], "127.0.0.1"),
        ("::ffff:127.0.74.1", &["192.0.2.9, 192.0.2.1"], "192.0.2.1"),
    ];
    for (caller, values, client) in cases {
        let found = quotas.behind(address(caller), values.iter().copied(), false);
        assert!(!found.trusted && Arc::ptr_eq(&found, &quotas.of(address(client))), "{caller} {values:?}");
    }
    let connections =
        |caller| [(); 101].map(|()| quotas.of_connection(address(caller)).lease(Resource::Connections, 1));
    assert_eq!(["127.0.0.1", "127.0.74.1"].map(|caller| connections(caller).iter().flatten().count()), [100, 101]);
}

#[test]
fn bulk_leaves_room_for_small_things() {
    let quota = Quotas::new(Limits { buffer_bytes: 4 << 20, ..Limits::trusting_loopback() }).of([127, 0, 0, 1].into());
    let bulk = [(); 4].map(|()| quota.lease(Resource::BufferBytes, 1 << 20));
    assert_eq!(bulk.iter().flatten().count(), 3);
    assert!(quota.lease(Resource::BufferBytes, 2_000).is_ok());
}

#[test]
fn a_client_in_debt_is_remembered_and_idle_ones_are_not() {
    let quotas = Quotas::new(Limits { client_read_bytes_per_s: 10, ..Limits::trusting_loopback() });
    let debtor: IpAddr = "192.0.2.1".parse().unwrap();
    quotas.of(debtor).reads.spend(10_000);
    (0..10_000u32).for_each(|n| drop(quotas.of(IpAddr::from((10 << 24 | n).to_be_bytes()))));
    assert!(quotas.table.lock().unwrap().by_address.len() < 2_000);
    let error = quotas.of(debtor).reads.admit(1, 0, "rate").unwrap_err();
    assert!(error.data.retry_after_ms > Some(900_000));
}

fn lease_of(quotas: &Quotas, host: u32) -> Lease {
    Lease::new(&quotas.of(IpAddr::from((10 << 24 | host).to_be_bytes())))
}

/// Each of so many addresses holds what it can of 100 submissions.
fn waiting_to_settle(quotas: &Quotas, addresses: u32) -> Vec<Lease> {
    let fill = |host| {
        let mut lease = lease_of(quotas, host);
        (0..100).for_each(|_| _ = lease.hold_submission(3_500, Level::Settled));
        lease
    };
    (0..addresses).map(fill).collect()
}

#[test]
fn submissions_that_wait_to_settle_leave_a_newcomer_room_for_every_kind_of_call() {
    let quotas = Quotas::new(Limits::trusting_loopback());
    let (_crowd, lease) = (waiting_to_settle(&quotas, 600), |host| lease_of(&quotas, host));
    assert!(quotas.used(Resource::InFlightBytes) > 112 << 20);
    assert!(lease(0).hold_submission(3_500, Level::Settled).is_err());
    lease(1_000).hold_submission(3_500, Level::Settled).unwrap();
    lease(1_000).hold_submission(265_000, Level::Saved).unwrap();
    lease(1_000).hold_waiting(3_500).unwrap();
}

#[test]
fn thousands_of_addresses_leave_a_newcomer_room_to_wait_for_a_block() {
    let quotas = Quotas::new(Limits::trusting_loopback());
    let _crowd = waiting_to_settle(&quotas, 3_000);
    assert!(lease_of(&quotas, 3_000).hold_submission(3_500, Level::Settled).is_ok(), "the newcomer has no room");
}

#[test]
fn a_client_of_each_connection_has_one_small_submission_wait_for_a_block_and_no_more() {
    let (limits, quotas) = (Limits::trusting_loopback(), Quotas::new(Limits::trusting_loopback()));
    let crowd = waiting_to_settle(&quotas, limits.connections as u32);
    assert!(crowd.iter().all(|lease| lease.held(Resource::InFlight) > 0));
    assert!(crowd[3_000..].iter().all(|lease| lease.held(Resource::InFlight) == 1));
    assert!(lease_of(&quotas, 20_000).hold_submission(9_000, Level::Settled).is_err());
    lease_of(&quotas, 20_000).hold_submission(3_500, Level::Saved).unwrap();
    drop(crowd);
    assert_eq!([Resource::InFlight, Resource::InFlightBytes].map(|resource| quotas.used(resource)), [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_page_that_waits_for_the_rest_of_its_batch_makes_no_reader_slow() {
    let quota = Quotas::new(Limits::trusting_loopback()).of(std::net::Ipv4Addr::new(198, 18, 0, 1).into());
    let lease = quota.lease_page(1 << 20, &Arc::new(Connection::uncounted())).unwrap();
    let page = Leased { bytes: Vec::new(), lease }.kept().unwrap();
    tokio::time::advance(std::time::Duration::from_secs(1)).await;
    drop(page);
    assert!(!quota.is_slow());
}
