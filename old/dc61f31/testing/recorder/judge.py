"""Holds a record against the promises."""

import bisect
from collections import Counter, defaultdict

from .answers import Answers
from .evidence import LENGTHS
from .formats import LEVELS, Json, conflicts, unhex
from .record import NEVER, Poll, Record, Session

BARRED = ("bad_signature", "wrong_chain", "unpaid")
DOWN = ("kill", "wipe", "term", "pause")


class Judge(Answers):
    def __init__(self, record: Record) -> None:
        super().__init__(record)
        self.rewinds, self.worst_settling = 0, 0.0
        self.check_log()
        self.check_frames()
        self.check_replies()
        self.check_submissions()
        for session in record.sessions:
            self.check_session(session)
        self.check_calls()
        self.check_feeds()
        self.check_lengths()
        self.check_readiness()
        self.check_stakes()
        self.check_progress()

    def check_log(self) -> None:
        record, seen = self.record, dict[bytes, int]()
        for node, log in self.logs.items():
            if log != self.log[: len(log)]:
                self.find("settled logs differ", node)
            if len(log) < record.settled:
                self.find("node cannot serve the settled log", node, len(log), record.settled)
        for index, (id, slot) in enumerate(self.log):
            if id in seen:
                self.find("twice in the log", seen[id], index)
            sent = record.transactions.get(id)
            if not sent or sent.kind in BARRED or not slot <= sent.expiry <= slot + 32:
                self.find("invalid entry", index, slot, sent)
            elif sent.after and not (sent.after[0] in seen and slot <= sent.after[1] and self.chain.version(slot) >= 5):
                self.find("successor not behind its predecessor", index, slot, self.index.get(sent.after[0]))
            seen[id] = index
        if record.settled < record.saved:
            self.find("saved, never settled", record.settled, record.saved)
        blocks: dict[int, Json] = {}
        for node, block in record.blocks:
            if blocks.setdefault(block["height"], block) != block:
                self.find("two blocks of one height", node, block["height"])

    def check_session(self, session: Session) -> None:
        node, level, start = session.node, LEVELS.index(session.level), session.index
        who, heard, final = (node, session.level, self.when(session.start)), session.start, 0
        view: list[tuple[bytes, int]] = []
        for time, kind, value in session.events:
            at = start + len(view)
            if time - heard > 4 and "pause" not in (faults := self.hurt(node, heard, time)):
                self.find("subscription silent", who, self.when(heard), round(time - heard, 1), faults)
            heard = time
            if kind == "rewind":
                self.rewinds += 1
                view, gone = view[: value - start], view[value - start :]
                if session.level != "saved" or value < start:
                    self.find("bad rewind", who)
                elif gone == self.log[value : value + len(gone)]:
                    self.find("rewind though nothing was replaced", who, self.when(time), value, at)
                if value < min(final, at):
                    self.find("rewind below what idle called final", who, value, final)
            elif kind == "idle":
                # The first release did not give that length.
                final = value["final"] if session.start > self.record.upgraded else value.get("final", 0)
                has_more = self.length(node, session.life, time - 1.5, session.level) > at
                if final > at and session.level != "settled" and has_more:
                    self.find("idle though the node has more", who, self.when(time), at, value)
            elif kind == "error":
                self.find("~subscription error", who, self.when(time), at, value["data"]["cause"])
            else:
                view += (entries := self.page(value, at, level, who))
                for index, (id, slot) in enumerate(entries, at):
                    self.hold(index, id, level, slot, node, time)
        if not session.has_ended and not self.hurt(node, self.record.end - 20, NEVER):
            if any(seen[0] != settled[0] for seen, settled in zip(view, self.log[start:], strict=False)):
                self.find("reader left on a branch that lost", who)
            if start + len(view) < self.record.settled:
                self.find("subscription stuck", who, start + len(view), self.record.settled)

    def check_feeds(self) -> None:
        record, places = self.record, set[tuple[tuple[int, str], ...]]()
        for level, events in record.feeds.items():
            slot, messages = 0, list[tuple[int, str]]()
            for time, event in events:
                slot = event.get("slot", slot)
                if event["event"] != "message":
                    continue
                if int(event["number"]) != len(messages):
                    self.find("messages out of order", level, event["number"], len(messages))
                messages.append((slot, payload := event["payload"]))
                queued = record.queued.get(payload, NEVER)
                is_late = level == "final" and time - queued > 2 * record.genesis["block_ms"] / 1000 + 5
                if is_late and not self.hurt(None, queued, time, 5):
                    self.find("message late with no fault", self.when(queued), self.when(time))
            given = Counter(payload for _, payload in messages)
            for payload in {*given, *record.queued}:
                is_owed = record.queued.get(payload, NEVER) < NEVER
                if not is_owed <= given[payload] <= (payload in record.queued):
                    self.find("message not given once", level, payload, given[payload])
            places.add(tuple(messages))
        if len(places) > 1:
            self.find("feeds place messages differently")

    def check_lengths(self) -> None:
        for (node, life), answers in self.said.items():
            for _, asked, said in answers:
                if not said["saved"] >= said["final"] >= said["settled"]:
                    self.find("lengths out of order", node, self.when(asked), said)
                for level in LENGTHS:
                    is_excused = level == "saved" and self.is_on_fork(node, said[level], asked)
                    if said[level] < (before := self.length(node, life, asked, level)) and not is_excused:
                        self.find(f"{level} length shrank", node, self.when(asked), before, said[level])

    def is_cut_from_quorum(self, node: str, start: float, end: float) -> bool:
        """Whether at some moment cuts left it too few running gateways. A cut can name the side that goes on."""
        gateways = {gateway["name"] for gateway in self.record.genesis["gateways"]}
        spells = [spell for spell in self.record.spells if spell.start <= end and spell.end >= start]
        for time in (max(start, spell.start) for spell in spells):
            current = [spell for spell in spells if spell.start <= time <= spell.end]
            sides = [sides for spell in current for pair in spell.parted for sides in (pair, pair[::-1])]
            parted = gateways & {name for own, others in sides if node in own for name in others}
            down = {name for spell in current if spell.what in DOWN for name in spell.nodes}
            if parted and len(gateways - parted - down) < (len(gateways) + 5) // 2:
                return True
        return False

    def check_readiness(self) -> None:
        """Each of these counts if it holds for over 2 s."""
        replicas = [replica["name"] for replica in self.record.genesis["ledger"]]
        # A new key starts only once an epoch has it. Like any start, it sits out the slot that then runs or is wished for.
        entered: dict[str, int] = {}

        def is_behind(poll: Poll, level: str, seconds: float) -> bool:
            is_ready = poll.readyz == 200 and poll.status
            return bool(is_ready and poll.status[level] < self.world_length(poll.start - seconds, level))

        def should_be_ready(poll: Poll) -> bool:
            needed = replicas if poll.node in replicas else [poll.node]
            return (
                b"no running or coming epoch" not in poll.reason
                and not (b"sits out" in poll.reason and poll.status.get("slot", NEVER) <= entered.get(poll.node, -1))
                and self.when(poll.start) > 12
                and not any(self.hurt(node, poll.start, poll.end, 12) for node in needed)
                and not (poll.node not in replicas and self.is_cut_from_quorum(poll.node, poll.start - 12, poll.end))
                and self.world_length(poll.start, "final") > self.world_length(poll.start - 1.5, "final")
            )

        streaks: dict[tuple[str, str], list[list[Poll]]] = defaultdict(lambda: [[]])
        for poll in self.record.polls:
            if b"no published epoch" in poll.reason and poll.status:
                entered[poll.node] = poll.status["slot"] + 1
            for name, holds in {
                "ready though over 5 s behind": is_behind(poll, "saved", 5) and poll.status["ready"],
                "~ready though its settled log is over 30 s behind": is_behind(poll, "settled", 30),
                "sound node not ready while the chain grows": poll.readyz != 200 and should_be_ready(poll),
            }.items():
                runs = streaks[name, poll.node]
                if runs[-1] and not (holds and poll.start - runs[-1][-1].start < 3):
                    runs.append([])
                if holds:
                    runs[-1].append(poll)
        for (name, node), runs in streaks.items():
            for run in (run for run in runs if run and run[-1].start - run[0].start > 2):
                self.find(name, node, self.when(run[0].start), self.when(run[-1].start), run[0].reason, run[0].status)

    def check_stakes(self) -> None:
        """No node of a run lies. Only those that a sign-off stranded may pay, and they pay for every loss."""
        record = self.record
        for slot, seen in self.headers.items():
            headers = sorted(seen.values(), key=lambda header: header["sequence"])
            if any(conflicts(a, b) for k, a in enumerate(headers) for b in headers[k + 1 : k + 3]):
                self.find("an honest leader signed conflicting fragments", slot)
        if record.slashings or record.offences:
            self.find("honest gateway accused", record.slashings, record.offences)
        for slot, charge in record.charges.items():
            names = {member["id"]: member["name"] for member in self.chain.epoch(slot)["members"]}
            stranded = {node for order in record.sign_offs if slot in order.slots for node in order.stranded.nodes}
            if not {names[witness["gateway"]] for witness in charge["witnesses"]} <= stranded:
                self.find("honest gateway charged", charge)
        for promise in record.lost_promises([id for id, _ in self.log]) if record.sign_offs else []:
            slot = promise["fragment"]["header"]["slot"]
            if (fate := record.fates.get((unhex(promise["id"]), slot))) != "paid":
                self.find("lost promise not paid", promise["index"], slot, fate)

    def check_progress(self) -> None:
        record = self.record
        for time, lengths in self.longest[1::10]:
            if time < record.end - 16 and not self.hurt(None, time, time + 15, 15):
                step = bisect.bisect_left(self.longest, lengths["saved"], key=lambda step: step[1]["settled"])
                seconds = (self.longest[step][0] if step < len(self.longest) else NEVER) - time
                self.worst_settling = max(self.worst_settling, seconds)
                if seconds > record.genesis["block_ms"] / 1000 + 5:
                    self.find("settled late with no fault", self.when(time), round(seconds, 1))
        for label, took, waiting_for, may_be_slow, time in record.resumptions:
            if (took is None or took > 10) and not may_be_slow:
                self.find("not resumed in 10 s", label, self.when(time), took, Counter((waiting_for or {}).values()))
        for failure in record.failures:
            self.find("node died or stuck", *failure)

    def has_violation(self) -> bool:
        return any(not name.startswith("~") for name in self.findings)

    def summary(self) -> Json:
        record, waits = self.record, sorted(self.waits) or [NEVER]
        return {
            "transactions": len(record.transactions),
            "submissions": len(record.submissions),
            "settled": len(self.log),
            "successors_settled": sum(bool(sent.after) for id, sent in record.transactions.items() if id in self.index),
            "faults": len(record.spells),
            "sessions": len(record.sessions),
            "calls": len(record.calls),
            "rewinds": self.rewinds,
            "seconds": self.when(record.end),
            "load": round(record.load),
            "worst_lag": round(record.worst_lag, 2),
            "answers": Counter(answers[0][0] for answers in self.last.values() if answers),
            "outcomes": self.outcomes,
            "signed_lost": len(self.signed_lost),
            "saved_lost": Counter(record.fates.values()),
            "worst_resumptions": sorted(round(each.seconds or NEVER, 2) for each in record.resumptions)[-3:],
            "worst_settling": round(self.worst_settling, 1),
            "p50": round(waits[len(waits) // 2], 3),
            "p99": round(waits[len(waits) * 99 // 100], 2),
        }
