"""Verifies proofs of lying."""

from . import formats as f
from . import openings
from .borsh import U64, Json, require, variant
from .chain import Chain, require_chain
from .formats import Header
from .openings import are_a_quorum, left_out


def offender(chain: Chain, offence: Json) -> int:
    """The id of the gateway that the proof convicts, or of the first that it charges."""
    kind, proof = variant(offence)
    rules = {
        "conflicting_headers": _headers,
        "conflicting_receipts": _receipts,
        "conflicting_arms": _arms,
        "false_seal": _seal,
        "signed_off": _signed_off,
        "lost_by_seal": _lost_by_seal,
        "vacated_by_sign_off": _signed_off,
        "vacated_by_seal": _lost_by_seal,
        "hidden_slot": _hidden_slot,
        "false_opening": _false_opening,
    }
    return rules[kind](chain, proof)


def _position(fragment: Json) -> tuple[int, int]:
    return fragment["position"]["slot"], fragment["position"]["sequence"]


def _key(chain: Chain, gateway: int) -> str:
    keys = [m["key"] for epoch in chain.epochs for m in epoch["members"] if m["id"] == gateway]
    require(keys, "an unknown gateway signed")
    return str(keys[0])


def _vote(chain: Chain, vote: Json) -> int:
    chain.votes(vote["kind"], vote["fragment"], [(vote["signer"], vote["signature"])])
    return int(vote["signer"])


def _arm(chain: Chain, vote: Json) -> int:
    require(vote["previous"] < vote["slot"], "an arming vote runs backwards")
    message = U64.encode(vote["slot"]) + U64.encode(vote["previous"])
    if "benched" in vote:
        require(vote["benched"] and chain.rules(vote["slot"]) >= 5, "a bench is not allowed")
        message += f.BENCH.encode(vote["benched"])
    chain.signature(_key(chain, vote["signer"]), "arm", message, vote["signature"])
    return int(vote["signer"])


def _headers(chain: Chain, pair: Json) -> int:
    first, second = map(chain.header, pair)
    require(first.conflicts(second), "the headers do not conflict")
    return chain.duty(first.slot).leader


def _false_opening(chain: Chain, proof: Json) -> int:
    first, opening = chain.header(proof["header"]), proof["opening"]
    require(chain.rules(first.slot) >= 8, "a false opening convicts from version 8 on")
    signed = proof["header"]["header"]["opening"]
    require(signed == f.tagged("opening", f.OPENING, opening), "another opening")
    require(openings.parent(chain, first.slot, opening) != first.parent, "the opening is sound")
    return chain.duty(first.slot).leader


def _receipts(chain: Chain, proof: Json) -> int:
    signer = _vote(chain, proof["low"])
    require(signer == _vote(chain, proof["high"]), "the receipts have different signers")
    require(proof["low"]["kind"] == proof["high"]["kind"] == "receipt", "a vote is no receipt")
    low, high, fork = proof["low"]["fragment"], proof["high"]["fragment"], proof["fork"]
    slot, sequence = _position(low)
    links = [Header.of(link) for link in fork["links"]]
    if not links:
        require(_position(low) == _position(high) and low != high, "the receipts agree")
        return signer
    require_chain(links)
    require(all(link.slot == slot for link in links) and links[-1].id == high, "a bad fork")
    rival = links[0].sequence == sequence + 1 and links[0].parent != low["hash"]
    shown = fork["low"] and Header.of(fork["low"])
    require(rival or (shown and shown.id == low and shown.conflicts(links[0])), "no fork is shown")
    return signer


def _arms(chain: Chain, proof: Json) -> int:
    armed, denial = proof["armed"], proof["denial"]
    signer = _arm(chain, armed)
    require(signer == _arm(chain, denial), "the arming votes have different signers")
    require(denial["previous"] < armed["slot"] < denial["slot"], "the arming votes agree")
    return signer


def _covers(seal: Json, slot: int) -> bool:
    floor = seal["floor"]["header"]["header"]["slot"]
    return bool(max(seal["covers_from"], floor) <= slot < seal["slot"])


def _denies_vote(seal: Json, kind: str, fragment: Json) -> bool:
    slot, sequence = _position(fragment)
    if not _covers(seal, slot):
        return False
    for report in seal["reports"] if kind == "receipt" else []:
        tip = report["tip"]["header"]
        if tip["slot"] == slot and tip["sequence"] >= sequence:
            shown = map(Header.of, [*report["ancestors"], tip])
            return any(h.sequence == sequence and h.hash != fragment["hash"] for h in shown)
    return (slot, sequence) > Header.of(seal["floor"]["header"]["header"])[:2]


def _saved(proof: Json) -> Json:
    return proof.get("loss", proof)["saved"]


def _lost(chain: Chain, proof: Json) -> Header:
    """The fragment of a saved promise whose index is another transaction's, or is left vacant."""
    saved = _saved(proof)
    header, level = chain.promise(saved)
    require(level in (f.SAVED, f.FINAL), "a weak loss")
    if "loss" in proof:
        winner = proof["loss"]["winner"]
        require(chain.promise(winner)[1] >= f.FINAL, "a weak loss")
        lost = saved["index"] == winner["index"] and saved["id"] != winner["id"]
    else:
        block = chain.block(proof["block"])
        lost = block["tip"]["position"]["slot"] > header.slot and block["settled"] <= saved["index"]
    require(lost, "nothing was lost")
    return header


def _final_opening(chain: Chain, shown: Json) -> Header:
    first = chain.header(shown["header"])
    require(chain.backing(first, shown["backing"]) >= f.FINAL, "the opening is not final")
    opening = f.tagged("opening", f.OPENING, shown["opening"])
    require(shown["header"]["header"]["opening"] == opening, "another opening")
    return first


def _parent(shown: Json) -> Header | None:
    """The opening is final, so its witnesses have checked that the rule gives its parent."""
    kind, basis = variant(shown["opening"]["basis"])
    if kind == "closing":
        return Header.of(basis)
    reports = (x for seal in _seals(basis) for x in (*seal["reports"], *seal["passed_on"]))
    headers = (Header.of(h) for x in reports for h in (*x["ancestors"], x["tip"]["header"]))
    hash = shown["header"]["header"]["parent"]
    return next((h for h in (*_floors(basis), *headers) if h.hash == hash), None)


def _passed_over(chain: Chain, proof: Json) -> tuple[Header, Json]:
    """The fragment of the proof's loss, and the basis of the final takeover that left it out."""
    takeover, index = proof["takeover"], _saved(proof)["index"]
    lost, first = _lost(chain, proof), _final_opening(chain, takeover)
    require(first.slot > lost.slot and first.first_index <= index, "another takeover")
    basis = takeover["opening"]["basis"]["takeover"]
    require(all(floor[:2] < lost[:2] for floor in _floors(basis)), "a high floor")
    return lost, basis


def _seals(basis: Json) -> list[Json]:
    return [signed["seal"] for signed in basis["seals"]]


def _floors(basis: Json) -> list[Header]:
    floors = [basis["floor"], *(seal["floor"] for seal in _seals(basis))]
    return [Header.of(floor["header"]["header"]) for floor in floors]


def _is_signed_off(chain: Chain, slot: int, basis: Json) -> bool:
    return are_a_quorum(chain, slot, (s for s in _seals(basis) if s["signed_off_below"] > slot))


def _signers(proof: Json) -> list[int]:
    certificate = _saved(proof)["backing"]["certificate"]["certificate"]
    return [signer for signer, _ in certificate["signatures"]]


def _signed_off(chain: Chain, proof: Json) -> int:
    witness, (lost, basis) = proof["witness"], _passed_over(chain, proof)
    require(witness in _signers(proof), "the witness did not sign for the promise")
    require(_is_signed_off(chain, lost.slot, basis), "too few signed the slot off")
    heard = any(s["signer"] == witness and s["covers_from"] <= lost.slot for s in _seals(basis))
    require(not heard, "the witness was heard")
    return int(witness)


def _benched_signers(chain: Chain, slot: int, basis: Json, loss: Json) -> dict[int, int]:
    """By place in the draw, the witnesses of a lost promise that a takeover took for benched."""
    kind = _saved(loss)["backing"]["certificate"]["certificate"]["kind"]
    duty, seals = chain.duty(slot), _counted(chain, slot, basis)
    benched = {
        place: witness
        for place, witness in enumerate(duty.witnesses)
        if are_a_quorum(chain, slot, (s for s in seals if left_out(s, slot) >> place & 1))
    }
    spare = duty.rule.witnesses - duty.rule.receipts
    if kind != "receipt" or chain.rules(slot) < 5 or len(benched) > spare:
        return {}
    return {place: witness for place, witness in benched.items() if witness in _signers(loss)}


def _denial(chain: Chain, signed: Json, statement: Json) -> int:
    """The slot of a statement that its signer's seal denies."""
    seal, (kind, denied) = signed["seal"], variant(statement)
    message = bytes.fromhex(f.tagged("seal", f.SEAL, seal))
    chain.signature(_key(chain, seal["signer"]), "seal", message, signed["signature"])
    if kind == "arm":
        signer, slot = _arm(chain, denied), denied["slot"]
        denies = left_out(seal, slot) & ~denied.get("benched", 0)
        require(_covers(seal, slot) and denies, "the seal denies nothing")
    else:
        signer, slot = _vote(chain, denied), _position(denied["fragment"])[0]
        require(_denies_vote(seal, denied["kind"], denied["fragment"]), "the seal denies nothing")
    require(signer == seal["signer"], "the seal and the statement have different signers")
    return int(slot)


def _seal(chain: Chain, proof: Json) -> int:
    seal, slot = proof["seal"]["seal"], _denial(chain, proof["seal"], proof["denied"])
    require(slot >= seal["restarted_below"], "the statement is from before a restart")
    require(proof["loss"] is None, "a loss belongs in another kind of proof")
    return int(seal["signer"])


def _counted(chain: Chain, slot: int, basis: Json) -> list[Json]:
    duty = chain.duty(slot)
    seals = [s for s in _seals(basis) if s["signer"] in duty.members and s["covers_from"] <= slot]
    late = are_a_quorum(chain, slot, (s for s in seals if s["late_below"] > slot))
    opened = max((seal["slot"] for seal in _seals(basis)), default=slot)
    if chain.rules(opened) >= 3 or late or _is_signed_off(chain, slot, basis):
        return seals
    # On an older chain, restarted seals count only if the takeover could not do without them.
    fresh = [seal for seal in seals if seal["restarted_below"] <= slot]
    witnesses = sum(seal["signer"] in duty.witnesses for seal in fresh)
    unarmed = are_a_quorum(chain, slot, (s for s in fresh if slot not in s["armed"]))
    enough = unarmed or (witnesses >= duty.rule.seals and are_a_quorum(chain, slot, fresh))
    return fresh if enough else seals


def _lost_by_seal(chain: Chain, proof: Json) -> int:
    (kind, denied), (lost, basis) = variant(proof["denied"]), _passed_over(chain, proof)
    counted = _counted(chain, lost.slot, basis)
    own = [s for s in basis["seals"] if s["seal"]["signer"] == denied["signer"]]
    require(own and own[0]["seal"] in counted, "the takeover did not count the seal")
    slot = _denial(chain, own[0], proof["denied"])
    parent = _parent(proof["takeover"])
    require(parent and parent[:2] < lost[:2], "a rival, and no seal, displaced the promise")
    if kind == "arm":
        unarmed = are_a_quorum(chain, slot, (s for s in counted if slot not in s["armed"]))
        bits = left_out(own[0]["seal"], slot) & ~denied.get("benched", 0)
        benched = any(bits >> place & 1 for place in _benched_signers(chain, slot, basis, proof))
        hidden = slot == lost.slot and (benched or (unarmed and parent and parent.slot < slot))
    else:
        top = chain.certificate(_saved(proof)["backing"]["certificate"]["certificate"])
        hidden = top.id == denied["fragment"]
        hidden = hidden and _denies_vote(own[0]["seal"], denied["kind"], lost.id)
    require(hidden, "the seal did not hide the lost promise")
    return int(denied["signer"])


def _hidden_slot(chain: Chain, proof: Json) -> int:
    (harm, shown), saved = variant(proof["unkept"]), {"saved": proof["saved"]}
    loss = {"loss": saved | {"winner": shown}} if harm == "displaced" else saved | {"block": shown}
    lost, first = _lost(chain, loss), _final_opening(chain, proof["next"])
    slot, parent = lost.slot, _parent(proof["next"])
    kind, basis = variant(proof["next"]["opening"]["basis"])
    if named := proof.get("benched"):
        require(kind == "takeover" and slot < first.slot, "another takeover")
        require(parent and parent[:2] < lost[:2], "a rival displaced the promise")
        benched = _benched_signers(chain, slot, basis, loss)
        require(named == list(benched.values()), "the takeover benched other signers")
        return int(named[0])
    require(parent and parent.slot < slot < first.slot, "the opening does not go round the slot")
    if kind == "takeover":
        denials = (seal for seal in _counted(chain, slot, basis) if slot not in seal["armed"])
        require(are_a_quorum(chain, slot, denials), "the takeover took the slot for armed")
    return _signers(loss)[0]
