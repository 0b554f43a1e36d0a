"""Verifies answers about the ledger's state, and derives the fate of a promise."""

from . import formats as f
from .borsh import U64, Json, require, row, variant
from .chain import Chain

KINDS = ("totals", "gateway", "slashing", "account", "claim")
SLASHINGS = {"first": {"slashing": 0}, "last": {"slashing": 2**32 - 1}}
OVERVIEW = {"first": "totals", "last": SLASHINGS["last"]}


def only(key: Json) -> Json:
    return {"first": key, "last": key}


def _rank(key: Json) -> tuple[int, Json]:
    kind, value = variant(key)
    return KINDS.index(kind), 0 if value is None else value


def _item_rank(item: Json) -> tuple[int, Json]:
    kind, body = variant(item)
    match kind:
        case "gateway":
            return _rank({kind: body["member"]["id"]})
        case "slashing":
            return _rank({kind: body["gateway"]})
        case "account":
            return _rank({kind: body["key"]})
        case "claim":
            return _rank({kind: [body["id"], body["slot"]]})
    return _rank(kind)


def items(answer: Json, query: Json, block: Json) -> list[Json]:
    """The items within the query, given a block that has been verified."""
    require(answer["height"] == block["height"], "an answer is for another block")
    run, first, last = answer["items"], _rank(query["first"]), _rank(query["last"])
    leaves = [f.tagged("item", f.ITEM, item) for item in run]
    root = f.root_of_run(answer["count"], answer["offset"], leaves, answer["path"])
    state_root = f.tagged("state", row(U64, f.HASH), (answer["count"], root))
    require(state_root == block["state_root"], "an answer does not match the state root")
    require(answer["offset"] == 0 or _item_rank(run[0]) <= first, "an answer starts too late")
    at_end = answer["offset"] + len(run) == answer["count"]
    require(at_end or _item_rank(run[-1]) >= last, "an answer ends too early")
    return [item for item in run if first <= _item_rank(item) <= last]


def fate(chain: Chain, promise: Json, evidence: Json) -> tuple[str, int]:
    """A promise's fate by `tw_fate`'s evidence, and the amount paid for it."""
    block, winner = chain.block(evidence["block"]), evidence["winner"]
    slot = promise["fragment"]["header"]["slot"]
    slashings = [item["slashing"] for item in items(evidence["slashings"], SLASHINGS, block)]
    claims = items(evidence["claim"], only({"claim": [promise["id"], slot]}), block)
    require(winner or block["settled"] <= promise["index"], "the winner is missing")
    if winner:
        settled = chain.promise(winner)[1] == f.SETTLED
        require(
            settled and winner["index"] == promise["index"], "the winner is not the settled one"
        )
    if claims:
        paid = claims[0]["claim"]["paid"]
        return ("claimed", 0) if paid is None else ("paid", paid)
    if winner and winner["id"] == promise["id"]:
        return "settled", 0
    if not winner and block["tip"]["position"]["slot"] <= slot:
        return "pending", 0
    liable = {chain.duty(slot).leader}
    kind, backing = variant(promise["backing"])
    if kind == "certificate":
        liable.update(signer for signer, _ in backing["certificate"]["signatures"])
    payable = any(s["gateway"] in liable and not s["closed"] for s in slashings)
    return "claimable" if payable else "lost", 0
