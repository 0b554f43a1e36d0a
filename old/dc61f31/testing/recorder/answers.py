"""Checks the answers to submissions and to questions."""

from collections import Counter, defaultdict

from .evidence import Evidence
from .formats import INVALID, LEVELS, REFUSALS, SAVED, SETTLED, InvalidError, Json, Reader, require, run_root, unhex
from .record import NEVER, Call, Record, Submission

REFUSED = {*REFUSALS, "rate_limited", "not_admitted"}


class Answers(Evidence):
    def __init__(self, record: Record) -> None:
        super().__init__(record)
        # Each tag's last answers, of which it should have one, with their times.
        self.last: dict[int, list[tuple[str, float]]] = defaultdict(list)
        self.tags: dict[bytes, list[int]] = defaultdict(list)
        for tag, submission in enumerate(record.submissions):
            self.tags[submission.id].append(tag)
        # When a node, in one of its lives, first said that a transaction is saved.
        self.told: dict[tuple[str, int, bytes], float] = {}
        self.waits: list[float] = []
        self.signed_lost: set[bytes] = set()
        self.outcomes: Counter[str] = Counter()

    def placed(self, time: float, tag: int, index: int, level: int, binds: bool) -> None:
        submission = self.record.submissions[tag]
        connection = self.record.connections[submission.connection]
        if not level:
            if not self.has(index, submission.id):
                self.signed_lost.add(submission.id)
            return
        self.last[tag].append(("placed", time))
        if binds:
            self.told.setdefault((connection.node, connection.life, submission.id), time)
        if binds and index >= len(self.log):
            self.find("saved, never settled", index, self.when(time))
        if submission.kind != "again" and level == SAVED:
            self.waits.append(time - submission.time)

    def check_frames(self) -> None:
        submissions = self.record.submissions
        for time, number, frame in self.record.frames:
            answer, connection = Reader(frame).answer(), self.record.connections[number]
            if "tag" in answer:
                self.last[answer["tag"]].append((answer["cause"], time))
                continue
            self.see(header := answer["fragment"]["header"])
            try:
                level = self.chain.level(answer["fragment"], answer["backing"])
                require(level or connection.way != "stream", "a signed notice that nobody asked for")
                for offset, tags, path in answer["runs"]:
                    root = run_root(header["count"], offset, [submissions[tag].id for tag in tags], path)
                    require(root == unhex(header["entries_root"]), "wrong path")
            except InvalidError as error:
                self.find("answer does not verify", connection, header["slot"], str(error))
                continue
            # All nodes share this machine's clock.
            if header.get("time_ms", 0) / 1000 > time + 1:
                self.find("header from the future", header, self.when(time))
            for offset, tags, _ in answer["runs"]:
                for index, tag in enumerate(tags, header["first_index"] + offset):
                    binds = self.hold(index, submissions[tag].id, level, header["slot"], connection.node, time)
                    if not level and tag in self.last:
                        self.find("signed notice after the last answer", connection, self.when(time))
                    self.placed(time, tag, index, level, binds)

    def check_replies(self) -> None:
        for time, tag, reply in self.record.replies:
            submission = self.record.submissions[tag]
            node = self.record.connections[submission.connection].node
            if promise := reply.get("result"):
                level, binds = self.promise(promise, node, time, LEVELS.index(submission.level), id=submission.id.hex())
                self.placed(time, tag, promise["index"], level, binds)
                if not level:
                    self.last[tag].append(("signed", time))
            elif time < self.record.upgraded:
                self.last[tag].append((reply["error"]["data"]["cause"], time))
            else:
                self.last[tag].append((self.error(reply["error"], (node, self.when(time))), time))
                if "conflicting fragment" in reply["error"]["message"]:
                    self.find("blames an honest leader", node, self.when(time))

    def check_submissions(self) -> None:
        previous: dict[int, int] = {}
        for tag, submission in enumerate(self.record.submissions):
            time, number, id, kind, _ = submission
            connection, answers = self.record.connections[number], self.last.get(tag, [])
            node, who = connection.node, (connection.node, connection.way, self.when(time))
            if len(answers) > 1:
                self.find("two last answers", who, answers)
            if answers:
                self.check_last_answer(tag, submission, *answers[0])
            else:
                if min(connection.closed, self.record.end) > time + 95 and "pause" not in self.hurt(
                    node, time, time + 95
                ):
                    self.find("no last answer", who, kind)
                is_sound = connection.closed == NEVER and not self.hurt(node, time, NEVER)
                if is_sound and kind == "plain" and id not in self.index:
                    self.find("taken, never ordered or answered", who)
            # A successor that waits for its predecessor may be passed, but passes nothing.
            if len(self.tags[id]) == 1 and id in self.index and connection.way != "rpc":
                if previous.get(number, -1) > self.index[id]:
                    self.find("connection's order not kept", who, kind, previous[number], self.index[id])
                if not self.record.transactions[id].after:
                    previous[number] = self.index[id]

    def check_last_answer(self, tag: int, submission: Submission, answer: str, answered: float) -> None:
        time, number, id, kind, _ = submission
        connection, transaction, hurt = self.record.connections[number], self.record.transactions[id], self.hurt
        node, who = connection.node, (connection.node, connection.way, self.when(time), kind)
        is_stream, is_ordered = connection.way.startswith("stream"), id in self.index
        is_new_and_plain = transaction.kind == "plain" and kind != "again"
        if answer == "unknown" and is_stream and is_ordered and kind != "again" and not hurt(node, time, answered, 70):
            self.find("~unknown on a sound gateway, though ordered", who, self.when(answered))
        if answer in INVALID and transaction.kind != answer:
            # The running slot can lag behind the clock's.
            final = self.world_length(time, "final")
            slot = self.chain.nearest(self.log[final - 1][1] if final and self.log else 0)
            may_be_older = self.chain.version(slot) < 5 or (
                self.chain.version(0) < 5 and hurt(node, time, answered, 12)
            )
            if not (answer == "unknown_version" and transaction.after and may_be_older):
                self.find("valid called invalid", who, answer)
        if answer == "not_admitted" and transaction.kind != "unpaid":
            self.find("refused in the name of an application that admits it", who)
        if answer == "expired" and is_ordered:
            self.find("expired, though in the log", who, self.index[id])
        if answer == "expired" and is_new_and_plain and not hurt(None, time, answered, 3):
            self.find("expired with no fault", who, transaction.expiry)
        if answer == "expired" and is_new_and_plain and not hurt(node, time, answered, 3):
            meanwhile = self.log[self.world_length(time + 0.5, "saved") : self.world_length(answered, "saved")]
            if len(turns := {slot for _, slot in meanwhile if slot <= transaction.expiry}) > 2:
                self.find("left to expire by a sound gateway while leaders ordered", who, sorted(turns))
        if answer == "expiry_too_far" and transaction.expiry <= self.chain.slot_at(time) + 30:
            self.find("expiry_too_far within 30 slots", who, transaction.expiry)
        is_busy = answer in ("overloaded", "unavailable") and self.when(time) > 8
        if is_busy and not hurt(None, time, answered, 12):
            self.find(f"~{answer} with no fault", who, round(answered - time, 2))
        is_slow = answer == "placed" and is_stream and kind == "plain" and answered - time > 4
        if is_slow and not hurt(node, time, answered, 3):
            self.find(
                "~over 4 s to save on a sound gateway", who, round(answered - time, 1), hurt(None, time, time + 4)
            )
        if answer in REFUSED and is_ordered:
            others = [self.last.get(other, []) for other in self.tags[id]]
            if all(answers and answers[0][0] in REFUSED for answers in others):
                if tag == self.tags[id][0]:
                    self.find("refused, then ordered", who, [answers[0][0] for answers in others], self.index[id])
            elif answer != "expired" and any(a == "placed" and t < time for answers in others for a, t in answers):
                self.find("~a repeat of a saved transaction refused", who, answer)

    def check_calls(self) -> None:
        calls = (call for call in self.record.calls if call.start > self.record.upgraded)
        for call in sorted(calls, key=lambda call: call.end):
            who, answer = (call.method, call.node, self.when(call.start)), call.answer
            if "transport" in answer:
                faults = self.hurt(call.node, call.start, call.end)
                if answer["transport"] == "TimeoutError" and "pause" not in faults:
                    self.find("call not answered in 25 s", who, faults)
            elif "error" in answer:
                cause, message = self.error(answer["error"], who), answer["error"]["message"]
                self.outcomes[f"{call.method} {cause}"] += 1
                if cause == "invalid_evidence":
                    self.find("a valid promise called invalid", who, message)
                elif cause != "no_block_yet" and not self.hurt(None, call.start, call.end, 12):
                    self.find("error with no fault", who, message)
            elif call.method in ("tw_lookup", "tw_outcome"):
                self.check_outcome(call, answer["result"], who)
            elif call.method in ("tw_promise", "tw_read"):
                self.check_read(call, answer["result"], who)
            elif call.method == "tw_fate":
                self.check_fate(call, answer["result"], who)

    def check_outcome(self, call: Call, result: Json, who: object) -> None:
        node, life, id, is_lookup = call.node, call.life, unhex(call.params["id"]), call.method == "tw_lookup"
        outcome = ("ordered" if result else "null") if is_lookup else result["outcome"]
        self.outcomes[outcome] += 1
        if outcome == "ordered":
            level, binds = self.promise(result if is_lookup else result["promise"], node, call.end, SAVED, id=id.hex())
            if level and binds and id not in self.index:
                self.find("ordered, though not in the log", who)
            if life and binds:
                self.told[node, life, id] = min(call.end, self.told.get((node, life, id), NEVER))
        elif outcome == "never_ordered" and id in self.index:
            self.find("never_ordered, though in the log", who, self.index[id])
        elif life and id in self.index:
            index, has_told = self.index[id], self.told.get((node, life, id), NEVER) < call.start
            holds = index < self.length(node, life, call.start, "saved") and not self.is_on_fork(
                node, index, call.start
            )
            if has_told or holds:
                firsts = [said.get("first_index", 0) for _, at, said in self.said[node, life] if at < call.end + 2]
                if index >= max(firsts, default=0):
                    self.find("denies its own answer" if has_told else "misses an entry that it holds", who, index)
        if outcome == "pending":
            connections = [self.record.connections[self.record.submissions[tag].connection] for tag in self.tags[id]]
            if node[0] == "f" or (life and all(connection.node != node for connection in connections)):
                self.find("pending where it was not sent", who)
        if not is_lookup:
            if (times := [stage["unix_us"] for stage in result["stages"]]) != sorted(times):
                self.find("~stages out of order", who, result["stages"])
            checkpoint = result.get("checkpoint")
            if outcome == "never_ordered" and not (
                checkpoint and checkpoint["header"]["header"]["slot"] > call.params["expiry"]
            ):
                self.find("never_ordered before the expiry is final", who)

    def check_read(self, call: Call, result: Json, who: object) -> None:
        node, index, level = call.node, call.params["index"], LEVELS.index(call.params["level"])
        if result and call.method == "tw_promise":
            self.promise(result, node, call.end, level, index=index)
        elif result:
            for at, (id, slot) in enumerate(self.page(result, index, level, who), index):
                self.hold(at, id, level, slot, node, call.end)
        elif call.life and index < self.length(node, call.life, call.start, call.params["level"]):
            self.find("null for an index that the node has", who, call.params, self.hurt(node, call.start, call.end, 5))
        elif call.life and call.end - call.start < call.params["timeout_ms"] / 1000 - 0.05:
            if "term" not in self.hurt(node, call.start, call.end):
                self.find("null before the time was up", who, call.params)

    def check_fate(self, call: Call, result: Json, who: object) -> None:
        index, fate = call.params["promise"]["index"], result["fate"]
        is_kept, settled = self.has(index, unhex(call.params["promise"]["id"])), result["block"]["value"]["settled"]
        self.outcomes[f"fate {fate}"] += 1
        if result["winner"]:
            self.promise(result["winner"], call.node, call.end, SETTLED, index=index)
        if settled > index if fate == "pending" else (fate == "settled") != is_kept:
            self.find("wrong fate", who, index, fate, settled)
