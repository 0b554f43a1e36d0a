"""The audit's own verifier against the published test vectors."""

import json
import random
from copy import deepcopy
from pathlib import Path

import pytest
from nacl.signing import SigningKey
from testing.audit import formats as f
from testing.audit import offences, state
from testing.audit.borsh import InvalidError, Json, variant
from testing.audit.chain import Chain
from testing.audit.checks import misplaced_successors
from testing.audit.lanes import single_path


def vectors(name: str) -> Json:
    return json.loads((Path(__file__).parents[3] / "vectors" / f"{name}.json").read_text())


def chain_with(epochs: list[Json]) -> Chain:
    chain = Chain(vectors("genesis"))
    for epoch in epochs:
        chain.add_epoch(epoch)
    return chain


@pytest.fixture
def chain() -> Chain:
    return chain_with([vectors("schedule")["epoch"]])


def test_hashes_trees_and_conflicts(chain: Chain) -> None:
    basics = vectors("basics")
    assert chain.id == basics["chain"]
    for case in basics["headers"]:
        assert f.HEADER.decode(bytes.fromhex(case["borsh"])) == case["header"]
        assert f.Header.of(case["header"]).hash == case["hash"]
    for case in basics["pairs"]:
        a, b = f.Header.of(case["a"]), f.Header.of(case["b"])
        assert (b.follows(a), a.conflicts(b)) == (case["b_follows_a"], case["conflict"])
    for case in basics["merkle"]:
        leaves, first = case["leaves"], case["first"]
        run = leaves[first : first + case["length"]]
        assert f.merkle_root(leaves) == case["root"]
        for leaf in range(first, first + len(run)):
            path = single_path(len(leaves), first, run, case["path"], leaf)
            assert f.root_of_run(len(leaves), leaf, [leaves[leaf]], path) == case["root"]


def test_schedule(chain: Chain) -> None:
    for case in vectors("schedule")["duties"]:
        assert chain.duty(case["slot"])[:2] == (case["leader"], case["witnesses"])


def test_the_draw_of_each_version() -> None:
    for drawn in vectors("draw")["sets"]:
        chain = Chain(drawn["genesis"])
        for case in drawn["duties"]:
            assert chain.duty(case["slot"])[:2] == (case["leader"], case["witnesses"])


def level(genesis: Json, printed: Json) -> int:
    chain = Chain(genesis)
    for epoch in printed["epochs"]:
        chain.add_epoch(epoch)
    return chain.promise(printed["evidence"])[1]


def test_each_slot_is_judged_by_the_rules_of_its_epoch() -> None:
    for made in vectors("versions")["chains"]:
        for case in made["valid"]:
            printed = case["preconfirmation"]
            assert f.LEVELS[level(made["genesis"], printed)] == printed["level"], case["name"]
            header = printed["evidence"]["fragment"]["header"]
            assert f.HEADER.decode(f.HEADER.encode(header)) == header
            for epoch in printed["epochs"]:
                assert f.EPOCH.decode(f.EPOCH.encode(epoch["value"])) == epoch["value"]
        for case in made["invalid"]:
            with pytest.raises(InvalidError):
                level(made["genesis"], case["preconfirmation"])


def test_each_slot_needs_the_receipts_of_its_own_set() -> None:
    for made in vectors("receipts")["chains"]:
        for case in made["valid"]:
            assert level(made["genesis"], case["preconfirmation"]) == f.SAVED, case["name"]
        for case in made["invalid"]:
            with pytest.raises(InvalidError, match=r"too few|wrong gateway"):
                level(made["genesis"], case["preconfirmation"])


def test_transactions(chain: Chain) -> None:
    for case in vectors("transactions")["valid"]:
        key, payload = SigningKey(bytes.fromhex(case["seed"])), bytes.fromhex(case["payload"])
        data = chain.sign(key, int(case["nonce"]), case["expiry"], payload)
        assert (data.hex(), f.transaction_id(data)) == (case["bytes"], case["id"])
        assert chain.flaw(data, case["expiry"]) is None
    for case in vectors("transactions")["refused"]:
        assert chain.flaw(bytes.fromhex(case["bytes"]), 8) == case["cause"]


def test_a_successor_counts_only_behind_its_predecessor(chain: Chain) -> None:
    first, case = vectors("transactions")["valid"][0], vectors("transactions")["successors"][0]
    log = f.split_transactions(bytes.fromhex(first["bytes"] + case["bytes"]))
    assert f.predecessor(log[1]) == (first["id"], first["expiry"])
    findings = [len(list(misplaced_successors(each))) for each in (log, log[::-1], log[1:])]
    assert findings == [0, 1, 1]
    assert chain.flaw(log[1], 8) == "unknown_version"


def test_valid_promises_have_their_level() -> None:
    for case in vectors("promises")["valid"]:
        printed = case["preconfirmation"]
        _, level = chain_with(printed["epochs"]).promise(printed["evidence"])
        assert f.LEVELS[level] == printed["level"]


# The audit takes promises from the API, and never reads the printed form around them.
FORGED = [
    pytest.param(case["preconfirmation"], id=case["name"])
    for case in vectors("promises")["invalid"]
    if "printed" not in case["name"] and "field" not in case["name"]
]


@pytest.mark.parametrize("printed", FORGED)
def test_forged_promises_are_refused(printed: Json) -> None:
    with pytest.raises(InvalidError):
        chain_with(printed.get("epochs", [])).promise(printed["evidence"])


def test_pages(chain: Chain) -> None:
    for case in vectors("pages")["valid"]:
        for page in (case["page"], f.PAGE.decode(bytes.fromhex(case["borsh"]))):
            fragments, _ = chain.page(page, case["index"], f.LEVELS.index(case["level"]))
            ids = [id for fragment in fragments for id in fragment.ids]
            assert ids[case["index"] - fragments[0].header.first_index :] == case["ids"]
    for case in vectors("pages")["invalid"]:
        with pytest.raises(InvalidError):
            chain.page(case["page"], case["index"], f.LEVELS.index(case["level"]))


def test_ledger_answers_and_fates(chain: Chain) -> None:
    def items(case: Json) -> list[Json]:
        result = case["result"]
        return state.items(result["answer"], case["query"], chain.block(result["block"]))

    for case in vectors("ledger")["valid"]:
        accounts = [item["account"] for item in items(case) if "account" in item]
        assert accounts == case["items"]["accounts"]
    for case in vectors("ledger")["invalid"]:
        with pytest.raises(InvalidError):
            items(case)
    for case in vectors("ledger")["fates"]:
        stated = case["result"]
        expected = stated["fate"], stated.get("amount", 0)
        assert state.fate(chain, case["promise"], case["result"]) == expected


@pytest.mark.parametrize("name", ["charges", "full-pool"])
def test_fates_under_a_charge_after_a_claim_as_signed_and_in_a_full_pool(name: str) -> None:
    chain = Chain(vectors(name)["genesis"])
    for case in vectors(name)["fates"]:
        stated = case["result"]
        fate, amount = state.fate(chain, case["promise"], stated)
        assert (fate.removesuffix("_late"), amount) == (stated["fate"], stated.get("amount", 0))


def test_a_proof_needs_two_conflicting_signed_headers(chain: Chain) -> None:
    conviction = vectors("ledger")["conviction"]
    assert offences.offender(chain, conviction["offence"]) == conviction["offender"]
    first, second = conviction["offence"]["conflicting_headers"]
    altered = deepcopy(second)
    altered["header"]["count"] += 1
    for pair in ([first, first], [first, altered]):
        with pytest.raises(InvalidError):
            offences.offender(chain, {"conflicting_headers": pair})


def test_proofs_of_every_kind(chain: Chain) -> None:
    for case in vectors("proofs")["valid"]:
        assert offences.offender(chain, case["offence"]) == case["offender"], case["name"]
    for case in vectors("proofs")["invalid"]:
        with pytest.raises(InvalidError):
            offences.offender(chain, case["offence"])


@pytest.mark.parametrize("name", ["benches", "openings"])
def test_proofs_about_benched_witnesses_and_false_openings(name: str) -> None:
    chain = Chain(vectors(name)["genesis"])
    for case in vectors(name)["valid"]:
        assert offences.offender(chain, case["offence"]) == case["offender"], case["name"]
    for case in vectors(name)["invalid"]:
        with pytest.raises(InvalidError):
            offences.offender(chain, case["offence"])


def test_stream_frames_decode_and_damaged_ones_are_refused() -> None:
    frames = vectors("stream")
    for kind in ("placed", "refused", "unknown"):
        data = bytes.fromhex(frames[kind]["frame"])[4:]
        assert variant(f.ANSWER.decode(data))[0] == kind
    dice, data = random.Random(1), bytes.fromhex(frames["placed"]["frame"])[4:]
    for _ in range(2000):
        damaged = bytearray(data[: dice.choice((len(data), dice.randrange(1, len(data))))])
        damaged[dice.randrange(len(damaged))] = dice.randrange(256)
        try:
            answer = f.ANSWER.decode(bytes(damaged))
        except InvalidError:
            continue
        assert f.ANSWER.encode(answer) == damaged
