"""Holds a record against each promise of README.md. A check yields what it finds broken."""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from math import inf

from . import formats as f
from . import payments
from . import record as r
from .borsh import Json
from .history import LIES, RESUME_S, History, promised
from .turns import whole_turns

Findings = Iterator[str]
LAST_ANSWER_S = 90
PROOF_S = f.SLOT_MS / 1000
EARLY_SLOTS = 16
CLOCK_JUMP_S = 3600
LEDGER_DOWN = {"backlog_full", "schedule_ended"}
BUSY = {"overloaded", "unavailable", "rate_limited", *LEDGER_DOWN}


def _disagreements(h: History, levels: tuple[int, ...]) -> Iterator[tuple[f.Header, str]]:
    """Promises and reads at these levels that the settled log does not bear out."""
    for p in h.record[r.Promised]:
        if p.level in levels and h.entries.get(p.place) != p.id:
            yield h.headers[p.fragment], f"{p}, but the log has {h.entries.get(p.place)}"
    for read in h.record[r.Read]:
        for hash in read.fragments if read.level in levels else ():
            header = h.headers[hash]
            if hash not in h.settled and h.in_scope(header):
                shown = f"{read.node} served {header} as {f.LEVELS[read.level]}"
                yield header, f"{shown}, but the log has {h.holder(header.first_index)}"


def evidence(h: History) -> Findings:
    for broken in h.record[r.Broken]:
        yield f"{broken.node} at {broken.time:.3f}: {broken.rule}: {str(broken.answer)[:400]}"


def saved_settles(h: History) -> Findings:
    for header, finding in _disagreements(h, (f.SAVED,)):
        if not h.payable(header):
            yield finding


def saved_beats_rivals(h: History) -> Findings:
    """Even a leader's lie cannot undo a saved fragment while all its witnesses are sound."""
    seen = {p.fragment: p.time for p in h.record[r.Promised] if p.level == f.SAVED}
    for hash, time in seen.items():
        header = h.headers[hash]
        if hash in h.settled or not h.forked_by(header):
            continue
        if not any(
            not h.honest(name, header.slot) or h.disturbed(name, time - RESUME_S, time + RESUME_S)
            for name in h.witnesses(header.slot)
        ):
            yield f"{header} was saved and lost to a rival, though no witness failed"


def one_log(h: History) -> Findings:
    for header, finding in _disagreements(h, (f.FINAL, f.SETTLED)):
        # Other clients' entries may still have been on their way to the ledger at the end.
        if header.first_index < h.length or finding.startswith("Promised"):
            yield finding
    last: dict[str, r.Polled] = {}
    for polled in h.record[r.Polled]:
        before, last[polled.node] = last.get(polled.node, polled), polled
        shrunk = polled.final < before.final or polled.settled < before.settled
        if shrunk and not h.disturbed(polled.node, before.asked, polled.answered):
            yield f"a log shrank from {before} to {polled}"


def one_ledger(h: History) -> Findings:
    known: dict[tuple[str, int], Json] = {}
    for published in h.record[r.Published]:
        value = published.signed["value"]
        number = value["height" if published.kind == "block" else "number"]
        if known.setdefault((published.kind, number), value) != value:
            yield f"{published.node} has another {published.kind} {number}: {value}"
    for (kind, number), value in known.items():
        before = known.get((kind, number - 1))
        if kind == "epoch":
            if before and before["end_slot"] != value["first_slot"]:
                yield f"epoch {number} does not start where the last one ends"
            continue
        if before and value["parent"] != f.tagged("block", f.BLOCK, before):
            yield f"block {number} has another parent"
        if before and value["settled"] < before["settled"]:
            yield f"block {number} shortens the log"
        tip, last = h.headers.get(value["tip"]["hash"]), h.holder(value["settled"] - 1)
        if (tip and tip.end != value["settled"]) or (last and last.end != value["settled"]):
            yield f"block {number} does not end with a fragment of the log"


def ledger_keeps_time(h: History) -> Findings:
    """With no fault, what is saved misses one block at most, and the schedule stays ahead."""
    block_s, lookahead = h.began.genesis["block_ms"] / 1000, h.began.genesis["lookahead_slots"]
    published = (p.signed["value"] for p in h.record[r.Published] if p.kind == "block")
    blocks = sorted({(b["height"], b["time_ms"] / 1000, b["settled"]) for b in published})
    for before, (height, time, settled) in pairwise(blocks):
        if not h.began.time < before[1] < h.ended or not h.quiet(before[1], time):
            continue
        if time - before[1] > (height - before[0]) * block_s + 1:
            yield f"block {height} comes {time - before[1]:.1f} s after block {before[0]}"
        if settled < (due := h.saved_by(time - block_s)):
            yield f"block {height} settles {settled} of the {due} saved a block ago"
    for polled in h.record[r.Polled]:
        ahead = polled.schedule_end - h.chain.clock_slot(polled.asked - 2 * block_s)
        if ahead < lookahead and h.quiet(polled.asked - block_s, polled.answered):
            yield f"the schedule is short: {polled}"


def nodes_keep_up(h: History) -> Findings:
    """With no fault, every node holds as final what was saved 10 s before."""
    for polled in h.record[r.Polled]:
        since = polled.asked - RESUME_S
        if polled.final >= (due := h.saved_by(since)) or polled.node in h.liars:
            continue
        if h.quiet(since, polled.answered) and not h.disturbed(polled.node, since, polled.answered):
            yield f"{due} entries were saved {RESUME_S} s before {polled}"


def slots_keep_time(h: History) -> Findings:
    """A quorum that starts on fast clocks cannot tell that from an outage, and goes by them."""
    leap = h.quorum_started_ahead()
    first = {p.fragment: p.time for p in sorted(h.record[r.Promised], reverse=True)}
    for hash, time in first.items():
        # The gateways' clocks may differ from the audit's by less than a slot.
        latest = h.chain.clock_slot(time + CLOCK_JUMP_S if time >= leap else time) + 1
        if h.headers[hash].slot > latest + EARLY_SLOTS:
            yield f"{h.headers[hash]} was promised in the clock's slot {h.chain.clock_slot(time)}"


def one_history(h: History) -> Findings:
    for (before, _), (after, _) in pairwise(h.log):
        # Pages leave out empty fragments, so the parent may be one that nobody showed.
        parent = h.headers.get(after.parent)
        while parent and not parent.entries and parent != before:
            parent = h.headers.get(parent.parent)
        joined = after.first_index == before.end and before[:2] < after[:2]
        if not joined or before.conflicts(after) or parent not in (None, before):
            yield f"{after} is settled after {before}"
    for slot, pair in h.forks.items():
        if h.honest(h.leader(slot), slot):
            yield f"{h.leader(slot)}, which is honest, signed both of {pair}"


def _proved(h: History) -> set[str]:
    return {proved.offender for proved in h.record[r.Proved]}


def proof_spreads(h: History) -> Findings:
    first: dict[str, float] = {}
    polls = sorted(h.record[r.Polled], key=lambda polled: polled.answered)
    for polled in polls:
        if not h.disturbed(polled.node, polled.asked - PROOF_S, polled.answered + PROOF_S):
            for offender in polled.offenders:
                first.setdefault(offender, polled.answered)
    for slot, pair in h.forks.items():
        # The lab's notes date the lie itself, unless another fault may have kept it from nodes.
        liar, time = h.leader(slot), max(h.told.get(header.hash, inf) for header in pair)
        others = (fault for fault in h.hits[liar] if fault.action not in LIES)
        if not any(fault.start - PROOF_S <= time <= (fault.end or inf) for fault in others):
            first[liar] = min(time, first.get(liar, inf))
    for offender, time in first.items():
        late = {
            polled.node: round(polled.asked - time, 2)
            for polled in polls
            if polled.asked > time + PROOF_S
            and offender not in polled.offenders
            and polled.node not in h.liars
            and not h.disturbed(polled.node, time - RESUME_S, polled.answered)
        }
        if late:
            yield f"seconds for which nodes lacked the proof against {offender} of {time}: {late}"
    served = {hash for read in h.record[r.Read] if read.level >= f.SAVED for hash in read.fragments}
    for slot, pair in h.forks.items():
        if h.leader(slot) not in _proved(h) and all(header.hash in served for header in pair):
            yield f"no node has a proof, though nodes served both of {pair}"


def liars_slashed(h: History) -> Findings:
    slashings = payments.slashings(h)
    for name in sorted(_proved(h) - set(slashings)):
        yield f"{name} is proved a liar and not slashed"
    for gateway in h.holdings("gateway"):
        if gateway["member"]["name"] in slashings and gateway["stake"]:
            yield f"a slashed gateway keeps stake: {gateway}"
    for s in slashings.values():
        reward, pool = payments.split(h, s)
        left = pool - s["paid"] if h.has_late_window(s["slot"]) or not s["closed"] else 0
        burnt = s["stake"] - reward - s["paid"] - left
        overpaid = s["paid"] > payments.first_budget(h, s["slot"], pool)
        if (s["reward"], s["burnt"], s["pool"]) != (reward, burnt, left) or overpaid:
            yield f"a stake is not split as the ledger's rules say: {s}"
    convicted: dict[str, float] = {}
    for polled in h.record[r.Polled]:
        for name in polled.offenders:
            convicted.setdefault(name, polled.answered)
    for header, _ in h.log:
        time = convicted.get(h.leader(header.slot), inf) + PROOF_S
        # By then it may have been armed already.
        if time < inf and header.slot > h.highest_slot(time) + EARLY_SLOTS:
            yield f"{h.leader(header.slot)} still led {header}, though convicted by {time}"


def honest_unharmed(h: History) -> Findings:
    accused = _proved(h) | {slashing["name"] for slashing in h.holdings("slashing")}
    losses = (fate for fate in h.record[r.Fate] if h.lost_with_disks(promised(fate)))
    careless = {name for fate in losses for name in h.receipts(fate)}
    # Absence is only charged, so it takes an old disk to be slashed without a lie.
    restored = {name for fault in h.faults if fault.action == "rollback" for name in fault.nodes}
    for name in sorted(accused - h.liars - (careless & restored)):
        proof = next((p.offence for p in h.record[r.Proved] if p.offender == name), None)
        yield f"{name} is honest, and convicted by {str(proof)[:1500]}"
    for gateway in h.holdings("gateway"):
        name = gateway["member"]["name"]
        stake = sum(g["stake"] for g in h.holdings("gateway") if g["member"]["name"] == name)
        if name not in accused and stake + payments.charged(h, name) < h.began.genesis["stake"]:
            yield f"a gateway has lost stake with no proof against it: {gateway}"
    for charge in h.holdings("charge"):
        lost = (x for x in h.headers.values() if x.slot == charge["slot"])
        due = payments.charge_share(h, charge) * charge["claims"]
        if not any(map(h.lost_with_disks, lost)):
            yield f"witnesses are charged for a slot that lost nothing with their disks: {charge}"
        elif bystanders := _payers(h, charge) - careless:
            yield f"{bystanders} lost no disk with a promise on it, and have paid for {charge}"
        elif not sum(share["paid"] for share in charge["witnesses"]) == charge["paid"] <= due:
            yield f"witnesses have paid more than their victims are due: {charge}"


def _payers(h: History, charge: Json) -> set[str]:
    return {h.chain.name(share["gateway"]) for share in charge["witnesses"] if share["paid"]}


def losers_paid(h: History) -> Findings:
    slashings = payments.slashings(h)
    fates = {(fate.id, fate.slot): fate for fate in h.record[r.Fate]}
    for p in h.record[r.Promised]:
        header = h.headers[p.fragment]
        lost = p.level >= f.SAVED and h.entries.get(p.place) != p.id and h.payable(header)
        if lost and (p.id, header.slot) not in fates:
            yield f"{p} lost, and has no fate"
    owed: Counter[str] = Counter()
    for fate in fates.values():
        owed[fate.sender] += fate.amount
        slashing, told = slashings.get(h.leader(fate.slot)), fate._replace(promise=None)
        kept = h.entries.get(fate.promise["index"]) == fate.id
        if kept != (fate.fate == "settled"):
            yield f"the log contradicts {told}"
        elif kept or fate.fate == "claimed_late":
            continue
        elif fate.fate != "paid":
            if (fate.level >= f.SAVED or slashing) and not _own_neglect(h, fate):
                yield f"not paid: {told}; the slashing is {slashing}"
        elif not any(fate.amount in share for share in _shares(h, fate, slashing)):
            yield f"paid another amount than one of {_shares(h, fate, slashing)}: {told}"
    balances = {account["key"]: account["balance"] for account in h.holdings("account")}
    unsure = {fate.sender for fate in fates.values() if fate.fate != "paid"}
    # Gateways claim too, also for promises that the audit's clients have not kept.
    recorded: Counter[str] = Counter()
    for claim in h.holdings("claim"):
        recorded[claim["sender"]] += claim["paid"] or 0
    for sender, amount in (owed | recorded).items():
        if balances.get(sender, 0) < amount or (
            balances.get(sender, 0) > amount and sender not in unsure
        ):
            yield f"{sender} was paid {amount} and has {balances.get(sender, 0)}"


def _own_neglect(h: History, fate: r.Fate) -> bool:
    """Whether a holder did nothing, though no gateway was left to claim for it."""
    if not fate.passive or h.can_pool(fate):
        return False
    fragment = promised(fate).hash
    given = (p for p in h.record[r.Promised] if p.id == fate.id and p.fragment == fragment)
    return not any(map(h.owes_claim, given))


def _shares(h: History, fate: r.Fate, leaders_slashing: Json | None) -> list[range]:
    """What each stake that may be liable pays for such a promise.

    A gateway that has a fragment's receipts claims as saved what it gave out as signed.
    """
    saved = fate.level >= f.SAVED or promised(fate).hash in h.saved
    grades = {saved, fate.level >= f.SAVED}
    slashings = [leaders_slashing] if leaders_slashing else h.holdings("slashing")
    charges = (charge for charge in h.holdings("charge") if charge["slot"] == fate.slot and saved)
    return [
        *(payments.slashing_share(h, s, saved=grade) for s in slashings for grade in grades),
        *(range(rate, rate + 1) for rate in (payments.charge_share(h, c) for c in charges)),
    ]


def money_adds_up(h: History) -> Findings:
    genesis = h.began.genesis
    supply = genesis["stake"] * len(genesis["gateways"]) + sum(n for _, n in genesis["balances"])
    if not h.holdings("totals"):
        yield "no node gave the ledger's state"
    for totals in h.holdings("totals"):
        parts = totals["balances"] + totals["stakes"] + totals["pools"] + totals["burnt"]
        balances = sum(account["balance"] for account in h.holdings("account"))
        stakes = sum(gateway["stake"] for gateway in h.holdings("gateway"))
        if not supply == totals["supply"] == parts:
            yield f"{totals} do not make the supply of {supply}"
        if (balances, stakes) != (totals["balances"], totals["stakes"]):
            yield f"accounts hold {balances} and gateways {stakes}, against {totals}"


def once_only(h: History) -> Findings:
    for place, id in h.entries.items():
        if h.places[id][0] != place:
            yield f"{id} is at {h.places[id][0]} and at {place}"
    for sent in h.record[r.Sent]:
        if h.refusal(sent) == "expired" and sent.id in h.places and sent.node not in h.liars:
            yield f"{sent} is refused as expired, and is at (index, slot) {h.places[sent.id]}"


def outcomes_true(h: History) -> Findings:
    for told in h.record[r.Outcome]:
        sent, placed = h.submissions.get(told.id), h.places.get(told.id)
        if not sent or told.node in h.liars:
            continue
        if told.outcome == "never_ordered":
            if placed or h.highest_slot(told.time + PROOF_S) < sent[0].expiry:
                yield f"{told}, but it expires in slot {sent[0].expiry} and is at {placed}"
        elif told.outcome == "pending":
            if not any(s.node == told.node and s.time <= told.time for s in sent):
                yield f"{told}, but that node was never given it"
        elif told.outcome == "ordered" and told.level >= f.SAVED:
            may_lose = told.level == f.SAVED and h.payable(h.headers[told.fragment])
            if h.entries.get(told.place) != told.id and not may_lose:
                yield f"{told}, but it is at {placed}"


def valid_entries(h: History) -> Findings:
    for header, transactions in h.log:
        for place, transaction in enumerate(transactions, header.first_index):
            ours = h.submissions.get(h.entries[place])
            signed_here = bool(ours and not ours[0].flaw)
            if flaw := h.chain.flaw(transaction, header.slot, trust_signature=signed_here):
                yield f"entry {place} in slot {header.slot} is {flaw}: {transaction[:200].hex()}"
    for sent in h.record[r.Sent]:
        cause = h.refusal(sent)
        # A node judges an expiry by its own idea of the slot, and may do so before the signature.
        if cause and cause not in BUSY | {sent.flaw, "expired", "expiry_too_far"}:
            yield f"{sent} is refused as {cause}"
        elif cause in LEDGER_DOWN and h.quiet(sent.time - RESUME_S, sent.time):
            yield f"{sent} is refused as {cause}, with no fault in force"
        elif cause in ("expired", "expiry_too_far") and not sent.flaw and not h.hits[sent.node]:
            ended = h.declined[sent.lane, sent.number].time
            earliest, latest = h.chain.clock_slot(sent.time) - 1, h.highest_slot(ended + PROOF_S)
            if latest + 1 < sent.expiry <= earliest + 30:
                yield f"{sent} is refused as {cause} in slots {earliest} to {latest}"


def misplaced_successors(log: Iterable[bytes]) -> Findings:
    """No lie excuses an entry that is not behind the one that it names."""
    earlier: set[tuple[str, int]] = set()
    for place, transaction in enumerate(log):
        if (after := f.predecessor(transaction)) and after not in earlier:
            yield f"entry {place} is not behind its predecessor {after}"
        earlier.add((f.transaction_id(transaction), int.from_bytes(transaction[49:57], "little")))


def connection_order(h: History) -> Findings:
    yield from misplaced_successors(t for _, transactions in h.log for t in transactions)
    highest: dict[str, tuple[int, int, r.Sent]] = {}
    for sent in h.record[r.Sent]:
        if sent.id not in h.places or len(h.submissions[sent.id]) > 1 or h.refusal(sent):
            continue
        place, slot = h.places[sent.id]
        last = highest[sent.lane] = max((place, slot, sent), highest.get(sent.lane, (0, 0, sent)))
        if place < last[0] and h.honest(sent.node, slot) and h.honest(h.leader(slot), slot):
            yield f"{sent} is at {place} (slot {slot}), before (index, slot, submission) {last}"


def refusal_is_final(h: History) -> Findings:
    for id, submissions in h.submissions.items():
        if id in h.places and all(h.refusal(s) and s.node not in h.liars for s in submissions):
            answers = [h.declined[sent.lane, sent.number] for sent in submissions]
            yield f"{submissions} got {answers}, and is at (index, slot) {h.places[id]}"


def every_answer_comes(h: History) -> Findings:
    """A connection that stays open hears of what was ordered, and of the rest within 90 s."""
    for sent in h.record[r.Sent]:
        declined = h.declined.get((sent.lane, sent.number))
        if not declined or not sent.lane.startswith("stream") or sent.node in h.liars:
            continue
        if declined.outcome not in ("abandoned", "unknown"):
            continue
        if h.disturbed(sent.node, declined.time - 2 * RESUME_S, declined.time):
            continue
        waited = declined.time - sent.time
        if waited > LAST_ANSWER_S + RESUME_S or (sent.id in h.places and waited > RESUME_S):
            yield f"{sent} is at {h.places.get(sent.id)}, and got only {declined}"


def no_censorship(h: History) -> Findings:
    """A transaction that an undisturbed gateway took may not sit out two honest leaders' turns."""
    turns = whole_turns(h)
    for sent in h.record[r.Sent]:
        if sent.flaw or not sent.lane.startswith(("stream", "socket")) or sent.node in h.liars:
            continue
        second = bisect_left(turns, sent.time, key=lambda turn: turn.not_before) + 1
        if second >= len(turns):
            continue
        slot, time, placed = turns[second].slot, turns[second].first_saved, h.places.get(sent.id)
        if slot > sent.expiry or (placed and placed[1] <= slot):
            continue
        declined = h.declined.get((sent.lane, sent.number))
        if declined and declined.outcome != "unknown" and _in_time(h, declined, time, slot):
            continue
        if not h.disturbed(sent.node, sent.time - RESUME_S, time + PROOF_S):
            yield f"{sent} was passed over in slot {slot}; it is at {placed}, with {declined}"


def _in_time(h: History, declined: r.Declined, turn_began: float, slot: int) -> bool:
    """Whether a gateway may have declined before a turn was over.

    On a busy machine an answer can be dated a second or two late. Answers are read in order, so
    one that is late for another reason comes behind a promise of a later slot.
    """
    if declined.time < turn_began + PROOF_S:
        return True
    return declined.time < turn_began + 2 * PROOF_S and not any(
        p.time < declined.time and h.headers[p.fragment].slot > slot
        for p in h.answers[declined.lane]
    )


def saving_resumes(h: History) -> Findings:
    for sign_off in h.record[r.SignedOff]:
        if not h.called_for(sign_off):
            yield f"the chain needed {sign_off}, though enough gateways had their record"
    for before, after in calm_gaps(h):
        if after - before > RESUME_S:
            yield f"with no fault, nothing was saved from {before:.3f} to {after:.3f}"


def calm_gaps(h: History) -> Iterator[tuple[float, float]]:
    """The stretches with no fault in force and nothing saved."""
    times = [time for time, _ in h.growth]
    for start, end in h.calm_periods():
        yield from pairwise(
            [start, *times[bisect_left(times, start) : bisect_right(times, end)], end]
        )


def _entitled(h: History) -> set[str]:
    joined = {node for fault in h.faults if fault.action == "join" for node in fault.nodes}
    return joined | {member["name"] for member in h.began.genesis["gateways"]}


def nodes_recover(h: History) -> Findings:
    for exited in h.record[r.Exited]:
        yield f"the process of {exited.node} ended: {exited.status}"
    left = {node for fault in h.faults if fault.action == "leave" for node in fault.nodes}
    members = {member["name"] for member in h.chain.epochs[-1]["members"]}
    gone = {node for fault in h.faults if fault.end is None for node in fault.nodes}
    slashed = {slashing["name"] for slashing in h.holdings("slashing")}
    for name in sorted(_entitled(h) - members - left - gone - slashed):
        yield f"{name} is not in the last epoch"
    for probed in h.record[r.Probed]:
        if probed.failure and probed.node not in gone | h.liars:
            yield f"{probed.node} fails at the end: {probed.failure}"


def subscriptions(h: History) -> Findings:
    """A rewind takes back only what lost to a lie, or was served and then lost with its disks."""
    forked = (x for x in h.headers.values() if x.slot in h.forks and x.hash not in h.settled)
    losers = [x for x in forked if x.sequence >= h.forks[x.slot][0].sequence]
    served = {hash for read in h.record[r.Read] if read.level == f.SAVED for hash in read.fragments}
    losers += filter(h.lost_with_disks, (h.headers[hash] for hash in served - h.settled))
    for rewound in h.record[r.Rewound]:
        replaced = any(x.first_index <= rewound.place < x.end for x in losers)
        if rewound.level != f.SAVED or rewound.place < rewound.start or not replaced:
            yield f"{rewound} has no cause"


def guards_hold(h: History) -> Findings:
    for tried in h.record[r.Tried]:
        if tried.cause not in tried.allowed:
            yield f"{tried.node} answered {tried.cause} to {tried.call}"


CHECKS: list[Callable[[History], Findings]] = [
    evidence, saved_settles, one_log, one_ledger, one_history, proof_spreads, liars_slashed,
    honest_unharmed, losers_paid, money_adds_up, once_only, valid_entries, connection_order,
    refusal_is_final, no_censorship, saving_resumes, nodes_recover, subscriptions,
    ledger_keeps_time, every_answer_comes, saved_beats_rivals, nodes_keep_up, slots_keep_time,
    guards_hold, outcomes_true,
]  # fmt: skip
