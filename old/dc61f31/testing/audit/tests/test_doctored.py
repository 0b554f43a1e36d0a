"""Each check finds a record that was doctored to break its promise."""

import re
from collections.abc import Callable
from pathlib import Path

import pytest
from testing.audit import formats as f
from testing.audit import record as r
from testing.audit.borsh import Json
from testing.audit.checks import CHECKS
from testing.audit.report import summarize

from .story import FORKED_SLOT, STAKE, Story

ROOT = Path(__file__).parents[3]
Doctor = Callable[[Story], object]
CASES: list[tuple[str, Doctor, int]] = []


def breaks(check: str, version: int = 1) -> Callable[[Doctor], None]:
    return lambda doctor: CASES.append((check, doctor, version))


@breaks("evidence")
def an_answer_does_not_verify(story: Story) -> None:
    story.events.append(r.Broken(3, story.honest, "too few signatures", {}))


@breaks("saved_settles")
def a_saved_entry_moves(story: Story) -> None:
    story.change(r.Promised, 0, place=1)


@breaks("saved_settles")
def a_saved_tail_never_settles(story: Story) -> None:
    story.sign(10, 2, [story.send(21.9)])


@breaks("saved_settles")
def a_later_lie_does_not_excuse_an_earlier_loss(story: Story) -> None:
    story.change(r.Promised, 8, id="00" * 32)


@breaks("saved_settles")
def a_shorter_rival_does_not_excuse_a_loss(story: Story) -> None:
    story.sign(3, 2, [story.send(7.9, "socket/1")], parent=story.loser.hash, first_index=11)


@breaks("one_log")
def a_reader_has_another_settled_log(story: Story) -> None:
    story.events.append(r.Read("follower", f.SETTLED, [story.loser.hash]))


@breaks("one_log")
def a_final_promise_loses_to_a_lie(story: Story) -> None:
    story.change(r.Promised, 10, level=f.FINAL)


@breaks("one_ledger")
def a_block_changes(story: Story) -> None:
    block = story.all(r.Published)[1].signed["value"]
    story.events.append(r.Published("follower", "block", {"value": block | {"time_ms": 1}}))


@breaks("one_ledger")
def a_block_has_another_parent(story: Story) -> None:
    story.all(r.Published)[0].signed["value"]["time_ms"] = 1


@breaks("one_history")
def a_leader_builds_on_a_lost_fragment(story: Story) -> None:
    story.settle(11, 0, [story.transaction()], parent=story.loser.hash)


@breaks("one_history")
def both_rivals_settle(story: Story) -> None:
    story.events.append(r.Fault(20, 21, "equivocate", [story.chain.name(story.chain.duty(10)[0])]))
    story.settle(10, 1, [story.transaction()])


@breaks("one_history")
def an_honest_leader_signs_twice(story: Story) -> None:
    story.sign(10, 1, [story.transaction()])


@breaks("proof_spreads")
def a_node_lacks_the_proof_after_a_slot(story: Story) -> None:
    story.change(r.Polled, 2, offenders=[])


@breaks("proof_spreads")
def nobody_notices_two_served_rivals(story: Story) -> None:
    story.forget(r.Proved)


@breaks("liars_slashed")
def a_liar_keeps_its_stake(story: Story) -> None:
    del story.holdings[1]


@breaks("honest_unharmed")
def a_crashed_gateway_is_slashed(story: Story) -> None:
    story.change(r.Fault, 0, action="rollback")


@breaks("losers_paid")
def a_claim_is_not_paid(story: Story) -> None:
    story.change(r.Fate, 0, fate="lost", amount=0)


@breaks("losers_paid")
def a_claim_is_paid_too_little(story: Story) -> None:
    story.change(r.Fate, 0, amount=1)


@breaks("losers_paid")
def a_payment_goes_to_someone_else(story: Story) -> None:
    story.holdings[2]["account"]["key"] = "00" * 32


@breaks("money_adds_up")
def money_vanishes(story: Story) -> None:
    story.holdings[0]["totals"]["burnt"] -= 1


@breaks("once_only")
def an_entry_repeats(story: Story) -> None:
    data = story.transaction()
    story.settle(11, 0, [data, data])


@breaks("valid_entries")
def an_entry_is_forged(story: Story) -> None:
    story.settle(11, 0, [story.transaction()[:-64] + story.transaction()[-64:]])


@breaks("valid_entries")
def an_entry_has_expired(story: Story) -> None:
    story.settle(11, 0, [story.transaction(expiry=10)])


@breaks("valid_entries")
def a_valid_transaction_is_called_forged(story: Story) -> None:
    story.refuse("bad_signature")


@breaks("connection_order")
def two_transactions_swap(story: Story) -> None:
    first, second = story.send(21.9), story.send(21.9)
    story.settle(10, 2, [second, first])


@breaks("connection_order")
def a_transaction_whose_saved_promise_lost_is_overtaken(story: Story) -> None:
    first, second = story.send(21.9), story.send(21.9)
    story.sign(10, 2, [first])
    story.settle(12, 0, [second, first])


@breaks("refusal_is_final")
def a_refused_transaction_is_ordered(story: Story) -> None:
    story.events.append(r.Declined(2, "stream/0", 1, "refused", "overloaded"))


@breaks("no_censorship")
def a_transaction_is_left_out(story: Story) -> None:
    story.send(9)


def _refuse_late(story: Story, lane: str, time: float) -> None:
    """The second turn after it was sent is slot 6, from 12 s on. Slot 7 answers from 14 s on."""
    story.send(8.9, lane)
    story.events.append(
        r.Declined(time, lane, story.all(r.Sent)[-1].number, "refused", "overloaded")
    )


@breaks("no_censorship")
def a_refusal_comes_behind_an_answer_from_two_turns_later(story: Story) -> None:
    _refuse_late(story, "stream/0", 14.1)


@breaks("no_censorship")
def a_refusal_is_later_than_a_busy_sender_explains(story: Story) -> None:
    _refuse_late(story, "stream/1", 16.1)


def _order_last(story: Story, sent: float) -> None:
    """Slot 10 orders it. Slots 8 and 9 begin at 16 and 18 s."""
    story.settle(10, 2, [story.send(sent, "stream/1")])
    story.change(r.Promised, -1, time=21.9)


def _answer_late(story: Story, slots: tuple[int, ...], delay_s: float) -> None:
    late = {header.hash for header in story.headers if header.slot in slots}
    for at, promise in enumerate(story.all(r.Promised)):
        if promise.fragment in late:
            story.change(r.Promised, at, time=promise.time + delay_s)


@breaks("no_censorship")
def a_transaction_is_ordered_only_in_the_third_turn(story: Story) -> None:
    _order_last(story, sent=14.9)


@breaks("no_censorship")
def a_turn_after_a_stall_is_dated_by_its_leaders_status(story: Story) -> None:
    _order_last(story, sent=15.5)
    leader = story.chain.name(story.chain.duty(8).leader)
    story.events.append(r.Polled(15.6, 15.7, leader, [story.liar], 7, 28, 20, 182))


@breaks("saving_resumes")
def nothing_is_saved_after_the_fault(story: Story) -> None:
    story.change(r.Ended, 0, time=32)


@breaks("nodes_recover")
def a_node_stays_down(story: Story) -> None:
    story.change(r.Probed, 0, failure="connection refused")


@breaks("subscriptions")
def a_final_subscription_rewinds(story: Story) -> None:
    story.change(r.Rewound, 0, level=f.FINAL)


@breaks("one_log")
def a_running_node_takes_back_final_entries(story: Story) -> None:
    story.change(r.Polled, 2, final=11)


@breaks("ledger_keeps_time")
def a_block_is_skipped(story: Story) -> None:
    story.forget(r.Fault)
    story.all(r.Published)[1].signed["value"]["time_ms"] = 36_000


@breaks("ledger_keeps_time")
def a_block_leaves_out_old_entries(story: Story) -> None:
    story.forget(r.Fault)
    story.all(r.Published)[1].signed["value"]["settled"] = 16


@breaks("ledger_keeps_time")
def the_schedule_falls_short(story: Story) -> None:
    story.events.append(r.Polled(60, 60.1, story.honest, [story.liar], 30, 40, 40, 160))


@breaks("proof_spreads")
def the_first_proof_comes_a_slot_after_the_lie(story: Story) -> None:
    story.events += [r.Told(6.4, story.loser.hash), r.Told(6.3, story.headers[5].hash)]


@breaks("liars_slashed")
def the_reporter_takes_too_much(story: Story) -> None:
    story.holdings[1]["slashing"]["reward"] += 1


@breaks("liars_slashed")
def a_convicted_gateway_leads_again(story: Story) -> None:
    story.settle(FORKED_SLOT + 3 * len(story.chain.genesis["gateways"]), 0, [])


@breaks("losers_paid")
def a_signed_promise_from_before_the_lie_is_not_paid(story: Story) -> None:
    fate = story.all(r.Fate)[0]
    story.events.append(fate._replace(id="00" * 32, level=f.SIGNED, fate="lost", amount=0))


@breaks("once_only")
def a_repeat_is_told_that_it_expired(story: Story) -> None:
    story.events.append(story.all(r.Sent)[0]._replace(time=50, lane="stream/1"))
    story.events.append(r.Declined(50, "stream/1", 1, "refused", "expired"))


@breaks("valid_entries")
def a_fresh_transaction_is_called_expired(story: Story) -> None:
    story.refuse("expired")


@breaks("valid_entries")
def a_running_ledger_is_blamed(story: Story) -> None:
    story.forget(r.Fault)
    story.refuse("backlog_full")


@breaks("every_answer_comes")
def an_ordered_transaction_gets_no_answer(story: Story) -> None:
    story.events.append(r.Declined(30, "stream/0", 1, "abandoned", ""))


@breaks("saving_resumes")
def a_dead_ledger_excuses_no_stall(story: Story) -> None:
    story.events.append(r.Fault(21, 31, "kill", ["ledger-0", "ledger-1"]))
    story.change(r.Ended, 0, time=32)


@breaks("nodes_recover")
def a_process_ends_unasked(story: Story) -> None:
    story.events.append(r.Exited("ledger-0", "signal: 9"))


@breaks("nodes_recover")
def a_gateway_that_joined_is_never_scheduled(story: Story) -> None:
    story.events.append(r.Fault(3, 3, "join", ["gateway-99"]))


@breaks("saved_beats_rivals")
def a_rival_wins_though_no_witness_failed(story: Story) -> None:
    story.change(r.Fault, 1, nodes=["follower"])


@breaks("nodes_keep_up")
def a_follower_stays_behind(story: Story) -> None:
    story.events.append(r.Polled(40, 40.1, "follower", [story.liar], 20, 38, 20, 182))


@breaks("slots_keep_time")
def a_slot_runs_too_early(story: Story) -> None:
    story.settle(28, 0, [story.send(21)])


def _leap(story: Story, restarted: slice, slot: int) -> None:
    names = [member["name"] for member in story.chain.genesis["gateways"]]
    story.events += [
        r.Fault(19, 22, "clock-jump", names),
        r.Fault(20, 21, "kill", names[restarted]),
    ]
    story.settle(slot, 0, [story.send(21)])


@breaks("slots_keep_time")
def slots_leap_though_only_a_minority_started_on_fast_clocks(story: Story) -> None:
    _leap(story, slice(3), slot=100)


@breaks("honest_unharmed")
def an_absent_witness_is_convicted_on_an_old_chain(story: Story) -> None:
    _lose_the_tail(story, slice(5))
    story.events.append(r.Proved(story.honest, story.witnesses(10)[0], {}))


@breaks("guards_hold")
def a_stranger_signs_a_slot_off(story: Story) -> None:
    story.events.append(r.Tried(story.honest, "a sign-off", None, ["unauthorized"]))


@breaks("losers_paid")
def a_claim_is_paid_twice(story: Story) -> None:
    story.holdings[2]["account"]["balance"] *= 2


@breaks("honest_unharmed")
def a_stake_shrinks_with_no_proof(story: Story) -> None:
    staked = (item["gateway"] for item in story.holdings[3:] if item["gateway"]["stake"])
    next(staked)["stake"] -= 1


@breaks("subscriptions")
def a_rewind_goes_below_the_fork(story: Story) -> None:
    story.change(r.Rewound, 0, place=story.loser.first_index - 1)


@breaks("no_censorship")
def a_lost_signed_promise_is_not_ordered_again(story: Story) -> None:
    story.send(9, "socket/1")


@breaks("connection_order")
def a_later_lie_does_not_excuse_a_swap(story: Story) -> None:
    story.settle(10, 2, [story.send(21.9), story.send(21.9)][::-1])
    story.events.append(r.Polled(23, 23.1, story.honest, [story.liar], 11, 42, 20, 182))
    story.events.append(r.Fault(24, 26, "censor", [story.chain.name(story.chain.duty(10).leader)]))


@breaks("outcomes_true")
def an_entry_is_said_never_to_be_ordered(story: Story) -> None:
    story.events.append(r.Outcome(50, story.honest, story.all(r.Sent)[0].id, "never_ordered"))


@breaks("outcomes_true")
def never_is_said_before_the_expiry(story: Story) -> None:
    id = f.transaction_id(story.send(21.9))
    story.events.append(r.Outcome(22, story.honest, id, "never_ordered"))


@breaks("outcomes_true")
def a_node_that_was_given_nothing_says_pending(story: Story) -> None:
    story.events.append(r.Outcome(3, "follower", story.all(r.Sent)[0].id, "pending"))


@breaks("outcomes_true")
def an_outcome_has_a_saved_promise_that_is_not_kept(story: Story) -> None:
    kept = story.all(r.Promised)[0]
    story.events.append(r.Outcome(3, "follower", kept.id, "ordered", 1, f.SAVED, kept.fragment))


def _leave_unpaid(story: Story, action: str, after_s: float) -> None:
    """The loser's holder does nothing, and its gateway fails this long after it answered."""
    story.change(r.Fate, 0, fate="claimable", amount=0, passive=True)
    story.events.append(r.Fault(6.9 + after_s, 7 + after_s, action, [story.honest]))


@breaks("losers_paid")
def a_restarted_gateway_does_not_claim_for_its_user(story: Story) -> None:
    _leave_unpaid(story, "kill", 0.1)


@breaks("losers_paid")
def a_late_power_cut_does_not_excuse_a_gateway_from_claiming(story: Story) -> None:
    _leave_unpaid(story, "power-loss", 5.1)


def _sign_off(story: Story, wiped: list[str], time: float = 21.95) -> None:
    """Slot 10 stalls after disks were lost, and its last two witnesses are among the signers."""
    story.events.append(r.Polled(21, 21.1, story.honest, [story.liar], 10, 36, 20, 182))
    story.events.append(r.Fault(time, time + 0.05, "wipe", wiped))
    story.events.append(r.SignedOff(22, 33, 10, story.witnesses(10)[5:]))


def _lose_the_tail(story: Story, wiped: slice) -> f.Header:
    data = story.send(21.9)
    tail = story.sign(10, 2, [data])
    story.pay(tail, data)
    totals, account = story.holdings[0]["totals"], story.holdings[2]["account"]
    totals["burnt"] -= account["balance"]
    totals["balances"] = account["balance"] = 2 * account["balance"]
    _sign_off(story, story.witnesses(10)[wiped])
    return tail


@breaks("saving_resumes")
def two_lost_disks_need_operators(story: Story) -> None:
    _sign_off(story, story.witnesses(10)[:2])


@breaks("saving_resumes")
def disks_lost_three_slots_ago_need_operators(story: Story) -> None:
    story.events += [
        r.Polled(2 * n, 2 * n, "follower", [story.liar], n, 40, 0, 182) for n in (8, 9)
    ]
    _sign_off(story, story.witnesses(10)[:5], time=14)


@breaks("saved_settles")
def four_lost_disks_do_not_excuse_a_loss(story: Story) -> None:
    _lose_the_tail(story, slice(4))


@breaks("saved_settles")
def five_lost_disks_do_not_excuse_what_another_signed_for(story: Story) -> None:
    _lose_the_tail(story, slice(1, 6))


@breaks("saved_settles")
def a_sign_off_drops_what_a_signer_held(story: Story) -> None:
    tail = _lose_the_tail(story, slice(5))
    story.events.append(r.Read(story.witnesses(10)[6], f.SAVED, [tail.hash]))


def _rewind_the_tail(story: Story, wiped: slice, below: int = 0) -> None:
    tail = _lose_the_tail(story, wiped)
    story.events.append(r.Read("follower", f.SAVED, [tail.hash]))
    story.events.append(r.Rewound("follower", f.SAVED, 0, tail.first_index - below))


@breaks("subscriptions")
def four_lost_disks_do_not_excuse_a_rewind(story: Story) -> None:
    _rewind_the_tail(story, slice(4))


@breaks("subscriptions")
def a_rewind_goes_below_what_a_sign_off_lost(story: Story) -> None:
    _rewind_the_tail(story, slice(5), below=1)


@breaks("losers_paid")
def nobody_pays_for_what_five_disks_lost(story: Story) -> None:
    _lose_the_tail(story, slice(5))
    story.events.remove(story.all(r.Fate)[-1])


@breaks("honest_unharmed")
def a_lost_disk_that_signed_for_nothing_is_convicted(story: Story) -> None:
    _lose_the_tail(story, slice(7))
    innocent = next(name for name in story.witnesses(10)[5:] if name != story.liar)
    story.events.append(r.Proved(story.honest, innocent, {}))


@breaks("honest_unharmed")
def a_lost_disk_is_convicted_for_what_a_lie_lost(story: Story) -> None:
    name = story.chain.name(story.chain.duty(FORKED_SLOT).witnesses[0])
    story.events += [r.Fault(7, 7.5, "wipe", [name]), r.Proved(story.honest, name, {})]


def _charge_for_the_tail(story: Story) -> Json:
    """The same loss on a chain of version 3, where the five absent witnesses pay for it."""
    _lose_the_tail(story, slice(5))
    due, totals = STAKE // 100, story.holdings[0]["totals"]
    totals["burnt"] += due
    totals["stakes"] -= due
    payers = [name for name in story.witnesses(10)[:5] if name != story.liar][:2]
    gateways = [
        i["gateway"] for i in story.holdings[3:] if i["gateway"]["member"]["name"] in payers
    ]
    for gateway in gateways:
        gateway["stake"] -= due // 2
    shares = [{"gateway": gateway["member"]["id"], "paid": due // 2} for gateway in gateways]
    charge = {"slot": 10, "witnesses": shares, "paid": due, "claims": 1}
    story.holdings.append({"charge": charge})
    return charge


@breaks("honest_unharmed", version=3)
def absent_witnesses_pay_more_than_is_due(story: Story) -> None:
    charge = _charge_for_the_tail(story)
    charge["witnesses"][0]["paid"] += 1
    charge["paid"] += 1


@breaks("honest_unharmed", version=3)
def witnesses_are_charged_for_a_slot_that_lost_nothing(story: Story) -> None:
    _charge_for_the_tail(story)["slot"] = 5


@breaks("honest_unharmed", version=3)
def an_absent_witness_is_convicted_on_a_new_chain(story: Story) -> None:
    _charge_for_the_tail(story)
    story.events.append(r.Proved(story.honest, story.witnesses(10)[0], {}))


@breaks("honest_unharmed", version=3)
def a_witness_that_was_only_cut_off_pays(story: Story) -> None:
    shares = _charge_for_the_tail(story)["witnesses"]
    ids = {story.chain.name(id): id for id in story.chain.duty(10).witnesses}
    shares.append({"gateway": ids[story.witnesses(10)[6]], "paid": 1})
    shares[0]["paid"] -= 1
    story.holdings[3 + shares[0]["gateway"]]["gateway"]["stake"] += 1


@breaks("liars_slashed", version=3)
def the_pool_for_late_claims_is_burnt(story: Story) -> None:
    slashing = story.holdings[1]["slashing"]
    slashing["burnt"] += slashing["pool"]
    slashing["pool"] = 0


def test_a_holder_whose_gateway_lost_its_disk_has_to_claim_by_itself() -> None:
    story = Story()
    _leave_unpaid(story, "wipe", 9)
    assert summarize(r.Record(story.events))["violations"] == {}


def test_a_refusal_that_a_busy_sender_read_late_passes() -> None:
    story = Story()
    _refuse_late(story, "stream/1", 14.1)
    assert summarize(r.Record(story.events))["violations"] == {}


def test_turns_whose_answers_came_late_are_not_counted_as_later_turns() -> None:
    story = Story()
    _order_last(story, sent=19.9)
    _answer_late(story, (8, 9, 10), 4)
    assert "no_censorship" not in summarize(r.Record(story.events))["violations"]


def test_slots_may_leap_when_all_gateways_start_on_fast_clocks() -> None:
    story = Story()
    _leap(story, slice(None), slot=100)
    assert "slots_keep_time" not in summarize(r.Record(story.events))["violations"]


def test_a_signed_promise_is_paid_as_saved_only_if_its_fragment_was_saved() -> None:
    story = Story()
    story.change(r.Fate, 0, level=f.SIGNED)
    assert summarize(r.Record(story.events))["violations"] == {}
    story.change(r.Promised, 10, level=f.SIGNED)
    story.events.remove(r.Read(story.honest, f.SAVED, [story.loser.hash]))
    assert "losers_paid" in summarize(r.Record(story.events))["violations"]


def test_a_charge_for_what_five_disks_lost_passes() -> None:
    story = Story(version=3)
    _charge_for_the_tail(story)
    assert summarize(r.Record(story.events))["violations"] == {}


def test_the_honest_record_passes_and_survives_the_disk(tmp_path: Path) -> None:
    recorder = r.Recorder(tmp_path / "all.jsonl")
    for event in Story().events:
        recorder.add(event)
    recorder.close()
    report = summarize(r.Record.load(tmp_path))
    assert report["violations"] == {}
    assert (report["entries"], report["lost_promises"]) == (40, {"saved": 1})


def test_a_paid_loss_of_all_five_disks_passes() -> None:
    story = Story()
    _lose_the_tail(story, slice(5))
    assert summarize(r.Record(story.events))["violations"] == {}


def test_a_rewind_of_what_five_disks_lost_passes() -> None:
    story = Story()
    _rewind_the_tail(story, slice(5))
    assert summarize(r.Record(story.events))["violations"] == {}


@pytest.mark.parametrize(("check", "doctor", "version"), CASES, ids=[c[1].__name__ for c in CASES])
def test_a_doctored_record_is_caught(check: str, doctor: Doctor, version: int) -> None:
    story = Story(version)
    doctor(story)
    assert check in summarize(r.Record(story.events))["violations"]


def test_every_check_has_a_doctored_record_and_a_listed_promise() -> None:
    names = {check.__name__ for check in CHECKS}
    assert {check for check, _, _ in CASES} == names
    for page in ("testing/audit/README.md", "docs/reference/checks.md"):
        assert [name for name in names if f"`{name}`" not in (ROOT / page).read_text()] == []


def test_every_test_that_the_manual_maps_to_a_promise_exists() -> None:
    def exists(crate: str, test: str) -> bool:
        files = (x for top in ("crates", "testing") for x in (ROOT / top / crate).rglob("*.rs"))
        return any(f"fn {test}(" in file.read_text() for file in files)

    named = re.findall(r"`([\w-]+)::(\w+)`", (ROOT / "docs/reference/checks.md").read_text())
    assert len(named) > 10
    assert [name for name in named if not exists(*name)] == []
