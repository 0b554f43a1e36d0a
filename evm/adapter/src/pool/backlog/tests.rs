use alloy_primitives::{Bytes, U256};
use tidewater_client::read_genesis;
use tidewater_rules::SecretKey;

use super::{kept::KEPT_BYTES, *};
use crate::{
    carry::{WAITING_RULES, waiting_nonce},
    pool::{admission::Recent, queue::Verdict},
    transaction::Claim,
};

const FROM: Address = Address::ZERO;
const FEE_CAP: u64 = 7;
const GAS: u64 = 21_000;
const LAST_SLOT: u64 = 20;
/// The Tidewater nonces of an adapter's entry, of an early one, and of one that has bypassed the adapters.
const MARKS: [fn(u64) -> u64; 3] = [keeping_nonce, waiting_nonce, |nonce| nonce];

/// It costs 10. `variant` tells rivals apart.
fn signed(nonce: u64, variant: u8) -> Arc<Signed> {
    let claim = Claim {
        nonce,
        next_nonce: nonce.saturating_add(1),
        cost: U256::from(10),
        gas: GAS,
        fee_cap: FEE_CAP.into(),
        tip: 0,
    };
    let hash = B256::left_padding_from(&[&nonce.to_be_bytes()[..], &[variant]].concat());
    Arc::new(Signed { raw: Bytes::new(), hash, from: FROM, claim, fits_a_block: true })
}

fn state(nonce: u64, balance: u64) -> State {
    State { progress: Default::default(), nonce, balance: U256::from(balance) }
}

/// The block after it has that base fee.
fn head(base_fee: u64) -> Block {
    Block { gas_limit: 2 * GAS, gas_used: GAS, base_fee_per_gas: base_fee, ..Block::default() }
}

/// Three rivals of [`signed`] that cannot run: for the fee cap, for the gas, and for the cost, if the balance is 99.
fn stuck(nonce: u64) -> [Arc<Signed>; 3] {
    let claim = signed(nonce, 7).claim;
    [Claim { fee_cap: 1, ..claim }, Claim { gas: 3 * GAS, ..claim }, Claim { cost: U256::from(100), ..claim }]
        .map(|claim| Arc::new(Signed { claim, raw: Bytes::new(), ..*signed(nonce, 7) }))
}

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

/// One account's transactions in a log whose slots and blocks have the same numbers. Key 1 signs all entries.
#[derive(Default)]
struct Log {
    backlog: Backlog,
    open: Vec<Offer>,
    entries: u64,
}

impl Log {
    fn offer(&mut self, signed: &Signed, mark: fn(u64) -> u64) -> Offer {
        let chain = read_genesis(std::path::Path::new("../../vectors/genesis.json")).unwrap().chain();
        self.entries += 1;
        let entry = Transaction::sign(&chain, &key(1), mark(self.entries), Slot(LAST_SLOT), b"").unwrap();
        let (slot, sequence) = (self.backlog.final_block() + 1, self.open.len());
        let cursor = format!("{slot}.{sequence}.3.0.0.{0}.{0}", "00".repeat(32)).parse().unwrap();
        let waits_as = is_waiting(entry.fields().nonce()).then_some(signed.claim.nonce);
        Offer { entry: Some((self.entries, entry)), waits_as, hash: signed.hash, ..Offer::at(cursor) }
    }

    fn add(&mut self, signed: &Arc<Signed>, mark: fn(u64) -> u64) -> Ticket {
        let offer = self.offer(signed, mark);
        self.backlog.read(signed, &offer);
        self.open.push(offer);
        self.backlog.get(&signed.hash).unwrap().places.last().unwrap().ticket.clone()
    }

    fn of(nonces: impl IntoIterator<Item = u64>) -> Log {
        let mut log = Log::default();
        nonces.into_iter().for_each(|nonce| _ = log.add(&signed(nonce, 0), keeping_nonce));
        log
    }

    /// So many blocks become final, and leave the account in `state`.
    fn pass(&mut self, blocks: u64, state: State) {
        for _ in 0..blocks {
            let (number, offers) = (self.backlog.final_block() + 1, std::mem::take(&mut self.open));
            let block = Draft { slot: Slot(number), rules: WAITING_RULES, offers, ..Draft::default() };
            let states = self.backlog.take_ran(&block).into_iter().map(|account| (account, state)).collect();
            self.backlog.finalize(&Block { number, ..head(FEE_CAP) }, &block, &states);
        }
    }

    fn has(&self, nonce: u64, variant: u8) -> bool {
        self.backlog.get(&signed(nonce, variant).hash).is_some()
    }

    fn unused(&self, executed: u64) -> u64 {
        self.backlog.unused(FROM, &state(executed, 99), &head(FEE_CAP))
    }

    fn judge(&self, nonce: u64, state: State) -> Result<Verdict, RpcError> {
        self.backlog.judge(&signed(nonce, 9), &state, &head(FEE_CAP), U256::ZERO)
    }

    fn is_free_for(&self, nonce: u64, variant: u8) -> bool {
        self.backlog.check_free(&signed(nonce, variant), &state(0, 99), &head(FEE_CAP)).is_ok()
    }

    /// How many the adapter with that key would send again now.
    fn due(&self, seed: u8) -> usize {
        let runnable = self.backlog.runnable(&[(FROM, state(0, 99))].into(), &head(FEE_CAP));
        runnable.iter().filter(|held| held.is_due(key(seed).public())).count()
    }
}

#[test]
fn pending_transactions_hold_their_cost_until_they_are_executed() {
    let log = Log::of([5, 6]);
    let refusal = log.judge(7, state(5, 29)).unwrap_err();
    assert_eq!(refusal.message, "insufficient funds for gas * price + value: have 9, want 10");
    assert_eq!(log.judge(7, state(6, 20)), Ok(Verdict::Next));
}

#[test]
fn the_next_nonce_outlasts_a_rewind_and_falls_back_to_a_gap() {
    let mut log = Log::of([5, 6, 7, 9]);
    log.backlog.rewind(None);
    assert_eq!([8, 5, 9].map(|executed| log.unused(executed)), [8, 8, 10]);
}

#[test]
fn what_a_rewind_has_undone_is_sent_again_once_its_entry_has_expired() {
    let mut log = Log::of([0]);
    log.backlog.rewind(None);
    log.open.clear();
    log.pass(LAST_SLOT - 1, state(0, 99));
    assert_eq!((log.unused(0), log.due(1)), (1, 0));
    log.pass(1, state(0, 99));
    assert_eq!((log.unused(0), log.due(1)), (1, 1));
}

#[test]
fn an_entry_that_the_log_never_shows_gives_no_hash_and_is_forgotten() {
    let mut log = Log::default();
    let (_, entry) = log.offer(&signed(0, 0), keeping_nonce).entry.unwrap();
    let ticket = log.backlog.sent(&signed(0, 0), &entry).ticket.clone();
    assert_eq!((log.unused(0), ticket.get()), (1, None));
    log.pass(LAST_SLOT, state(0, 99));
    assert!(ticket.get().unwrap().is_err() && !log.has(0, 0));
}

#[test]
fn an_early_transaction_holds_its_nonce_and_its_cost_for_ten_blocks() {
    let mut log = Log::default();
    log.add(&signed(1, 0), waiting_nonce);
    assert!(log.judge(2, state(0, 19)).is_err());
    assert_eq!([0, 1].map(|executed| log.unused(executed)), [0, 2]);
    log.pass(WAITING_BLOCKS - 1, state(0, 99));
    assert!(log.is_free_for(1, 0) && !log.is_free_for(1, 1));
    log.pass(1, state(0, 99));
    assert!(log.has(1, 0) && log.is_free_for(1, 1));
}

#[test]
fn a_skipped_transaction_is_pending_until_another_takes_its_nonce() {
    let mut log = Log::of([0, 1]);
    log.pass(1, state(0, 99));
    assert_eq!([FEE_CAP, FEE_CAP + 1].map(|base_fee| log.backlog.unused(FROM, &state(0, 99), &head(base_fee))), [2, 0]);
    assert_eq!(log.judge(0, state(0, 99)), Ok(Verdict::Next));
    assert_eq!(log.add(&signed(0, 1), keeping_nonce).get(), Some(&Ok(())));
    log.pass(1, state(0, 99));
    assert_eq!([log.has(0, 0), log.has(0, 1), log.has(1, 0)], [false, true, true]);
}

#[test]
fn a_skipped_transaction_is_pending_for_longer_than_any_adapter_sends_it() {
    let mut log = Log::of([0]);
    let mut after = |blocks| {
        log.pass(blocks, state(0, 99));
        (log.due(1), log.due(2), log.unused(0), log.has(0, 0))
    };
    assert_eq!(after(1), (1, 0, 1, true));
    assert_eq!(after(OWNERS_BLOCKS), (1, 1, 1, true));
    assert_eq!(after(RESEND_BLOCKS - OWNERS_BLOCKS - 1), (1, 1, 1, true));
    assert_eq!(after(1), (0, 0, 0, true));
    assert_eq!(after(PENDING_BLOCKS - RESEND_BLOCKS - 1), (0, 0, 0, true));
    assert_eq!(after(1), (0, 0, 0, false));
    assert!(log.backlog.keys.is_empty());
}

#[test]
fn a_new_entry_begins_a_skipped_transactions_blocks_anew() {
    let mut log = Log::of([0]);
    log.pass(RESEND_BLOCKS, state(0, 99));
    log.add(&signed(0, 0), keeping_nonce);
    assert_eq!(log.due(1), 0);
    log.pass(RESEND_BLOCKS, state(0, 99));
    assert_eq!(log.due(1), 1);
}

#[test]
fn only_what_asks_for_it_and_can_pay_is_kept() {
    let is_held = |mark, blocks, state| {
        let mut log = Log::default();
        log.add(&signed(1, 0), mark);
        log.pass(blocks, state);
        log.has(1, 0)
    };
    assert_eq!(MARKS.map(|mark| is_held(mark, WAITING_BLOCKS, state(0, 10))), [true, true, false]);
    assert_eq!(MARKS.map(|mark| is_held(mark, 1, state(0, 9))), [false, true, false]);
    assert_eq!(MARKS.map(|mark| is_held(mark, WAITING_BLOCKS, state(0, 9))), [false; 3]);
    assert_eq!(MARKS.map(|mark| is_held(mark, 1, state(2, 10))), [false; 3]);
}

#[test]
fn junk_is_not_kept_and_nothing_past_a_gap_is_tried() {
    let mut log = Log::of([0, 2, MAX_AHEAD]);
    log.pass(1, state(0, 99));
    assert_eq!((log.due(1), log.has(2, 0), log.has(MAX_AHEAD, 0)), (1, true, false));
    let free = Signed { claim: Claim { cost: U256::ZERO, ..signed(1, 0).claim }, raw: Bytes::new(), ..*signed(1, 0) };
    log.add(&Arc::new(free), keeping_nonce);
    log.pass(1, state(0, 0));
    assert!(!log.has(1, 0));
}

#[test]
fn of_two_with_one_nonce_only_the_one_that_will_run_gets_a_hash() {
    for (first, runs, expected) in
        [(MARKS[0], Some(0), false), (MARKS[0], None, false), (MARKS[0], Some(1), true), (MARKS[2], None, true)]
    {
        let mut log = Log::default();
        log.add(&signed(0, 0), first);
        let second = log.add(&signed(0, 1), keeping_nonce);
        assert_eq!(second.get(), None);
        runs.into_iter().for_each(|place: usize| log.open[place].has_run = true);
        log.pass(1, state(runs.is_some().into(), 99));
        assert_eq!(second.get().map(Result::is_ok), Some(expected));
        assert_eq!(log.has(0, 1), runs.is_none() && expected);
    }
}

#[test]
fn of_two_early_ones_with_one_nonce_only_the_first_gets_a_hash() {
    for blocks_between in [0, 1] {
        let mut log = Log::default();
        let first = log.add(&signed(1, 0), waiting_nonce);
        log.pass(blocks_between, state(0, 99));
        let second = log.add(&signed(1, 1), waiting_nonce);
        log.pass(1, state(0, 99));
        assert_eq!([first, second].map(|ticket| ticket.get().map(Result::is_ok)), [Some(true), Some(false)]);
    }
}

/// The first still waits in the log, and runs if its account is paid in time.
#[test]
fn a_cheaper_rival_gets_no_hash_while_an_early_one_cannot_pay() {
    let cheap =
        Arc::new(Signed { claim: Claim { cost: U256::ONE, ..signed(1, 1).claim }, raw: Bytes::new(), ..*signed(1, 1) });
    for blocks_between in [0, 1] {
        let mut log = Log::default();
        let first = log.add(&signed(1, 0), waiting_nonce);
        log.pass(blocks_between, state(0, 9));
        let second = log.add(&cheap, waiting_nonce);
        log.pass(1, state(0, 9));
        assert_eq!([first, second].map(|ticket| ticket.get().map(Result::is_ok)), [Some(true), Some(false)]);
    }
}

/// The last two come from an adapter that has not read the first yet. The engine's tests show which of them run.
#[test]
fn one_that_follows_an_early_rival_gets_no_hash() {
    let mut log = Log::default();
    let early = log.add(&signed(1, 0), waiting_nonce);
    log.add(&signed(0, 0), keeping_nonce);
    let in_turn = log.add(&signed(1, 1), keeping_nonce);
    log.open[..2].iter_mut().for_each(|offer| offer.has_run = true);
    log.pass(1, state(2, 99));
    assert_eq!([early, in_turn].map(|ticket| ticket.get().map(Result::is_ok)), [Some(true), Some(false)]);
}

#[test]
fn nothing_follows_a_nonce_that_lies_before_an_earlier_one() {
    assert_eq!(Log::of([1, 0]).judge(2, state(0, 99)), Ok(Verdict::Early { next: 1 }));
    let unused = MARKS.map(|mark| {
        let mut log = Log::default();
        log.add(&signed(1, 0), mark);
        log.add(&signed(0, 0), MARKS[2]);
        log.unused(0)
    });
    assert_eq!(unused, [2, 2, 1]);
}

#[test]
fn a_nonce_is_used_once() {
    for nonce in [4, 5] {
        assert!(Log::of([5]).judge(nonce, state(5, 99)).unwrap_err().message.starts_with("nonce too low"));
    }
}

#[test]
fn an_account_cannot_queue_without_end() {
    let code = |nonce| Log::default().judge(nonce, state(0, 99)).err().map(|error| error.code);
    assert_eq!([4_095, 4_096, u64::MAX].map(code), [None, Some(-32005), Some(-32005)]);
}

/// Whether another account's transaction with this nonce is kept, after so many accounts have sent junk behind a gap.
fn is_kept_beside_junk(accounts: u8, nonce: u64) -> bool {
    let (mut log, raw) = (Log::default(), Bytes::from(vec![0; 128 << 10]));
    for place in 1..=(KEPT_BYTES / raw.len()) as u64 {
        let from = Address::with_last_byte(1 + place as u8 % accounts);
        log.add(&Arc::new(Signed { raw: raw.clone(), from, ..*signed(place, 0) }), keeping_nonce);
    }
    log.add(&Arc::new(Signed { raw, ..*signed(nonce, 1) }), keeping_nonce);
    log.pass(1, state(0, u64::MAX));
    log.has(nonce, 1)
}

#[test]
fn one_account_cannot_fill_the_room_for_skipped_transactions() {
    assert!(is_kept_beside_junk(1, 0) && is_kept_beside_junk(1, 1));
}

#[test]
fn junk_that_never_pays_leaves_room_for_a_transaction_in_its_turn() {
    assert!(is_kept_beside_junk(100, 0));
}

#[test]
#[should_panic(expected = "it is dropped")]
fn many_accounts_cannot_fill_the_room_for_blocked_transactions() {
    assert!(is_kept_beside_junk(100, 1), "it is dropped");
}

#[test]
fn an_account_whose_nonces_have_no_gap_may_keep_more_than_its_share() {
    let (mut log, raw) = (Log::default(), Bytes::from(vec![0; 128 << 10]));
    for nonce in (0..500).rev() {
        log.add(&Arc::new(Signed { raw: raw.clone(), ..*signed(nonce, 0) }), keeping_nonce);
    }
    log.pass(1, state(0, u64::MAX));
    assert_eq!(log.backlog.count(), 500);
}

#[test]
fn an_entry_that_cannot_run_holds_no_nonce_however_often_it_comes() {
    for (mark, junk) in MARKS.into_iter().flat_map(|mark| stuck(1).map(|junk| (mark, junk))) {
        let mut log = Log::default();
        for _ in 0..3 {
            log.add(&junk, mark);
            assert_eq!((log.unused(1), log.judge(1, state(1, 99))), (1, Ok(Verdict::Next)));
            log.pass(1, state(1, 99));
        }
        // The junk may come to run first, so the hash waits for the engine.
        log.add(&junk, mark);
        let ticket = log.add(&signed(1, 0), keeping_nonce);
        assert_eq!((ticket.get(), log.judge(2, state(1, 99))), (None, Ok(Verdict::Next)));
        log.backlog.ran(&signed(1, 0).hash, GAS);
        assert_eq!(ticket.get(), Some(&Ok(())));
    }
}

#[test]
fn copies_of_what_the_engine_has_skipped_hold_no_nonce() {
    let mut log = Log::default();
    log.add(&signed(0, 0), MARKS[2]);
    assert_eq!((log.unused(0), log.is_free_for(0, 1)), (1, false));
    log.backlog.get_mut(&signed(0, 0).hash).unwrap().was_skipped = true;
    log.add(&signed(0, 0), MARKS[2]);
    assert_eq!((log.unused(0), log.is_free_for(0, 1)), (0, true));
}

#[tokio::test(start_paused = true)]
async fn admission_frees_nothing_for_an_early_nonce_when_the_engine_skips_another() {
    for mark in [MARKS[0], MARKS[2]] {
        let (mut log, mut recent) = (Log::default(), Recent::default());
        let mut passes = |(nonce, variant)| {
            let signed = signed(nonce, variant);
            let passes = recent.judge(&signed, &state(0, 20), &head(FEE_CAP), &log.backlog).is_ok();
            if passes {
                log.add(&signed, mark);
                log.backlog.get_mut(&signed.hash).unwrap().was_skipped = true;
            }
            passes
        };
        // The balance pays for two. A nonce whose turn has come pays for itself.
        let tries = [(2, 0), (2, 1), (3, 0), (4, 0), (1, 0), (0, 0), (0, 1)];
        assert_eq!(tries.map(&mut passes), [true, false, true, false, false, true, true]);
    }
}

#[test]
fn a_stale_copy_does_not_push_out_its_replacement() {
    for (mark, stale) in MARKS.into_iter().flat_map(|mark| stuck(0).map(|stale| (mark, stale))) {
        let mut log = Log::default();
        log.add(&stale, mark);
        log.pass(1, state(0, 99));
        log.add(&stale, mark);
        let ticket = log.add(&signed(0, 0), keeping_nonce);
        log.pass(1, state(0, 99));
        assert_eq!(ticket.get(), Some(&Ok(())));
        log.add(&stale, mark);
        log.pass(1, state(0, 99));
        assert_eq!((log.has(0, 0), log.due(1)), (true, 1));
    }
}

#[test]
fn what_exceeds_the_chains_gas_limit_is_not_kept() {
    let mut log = Log::default();
    log.add(&stuck(0)[1], keeping_nonce);
    log.pass(1, state(0, 99));
    assert!(!log.has(0, 7));
}

#[test]
fn the_next_nonce_counts_nothing_that_expires_before_the_open_block_is_final() {
    let mut log = Log::of([0]);
    log.pass(RESEND_BLOCKS - 2, state(0, 99));
    let unused = |number| log.backlog.unused(FROM, &state(0, 99), &Block { number, ..head(FEE_CAP) });
    assert_eq!([RESEND_BLOCKS - 1, RESEND_BLOCKS].map(unused), [1, 0]);
}
