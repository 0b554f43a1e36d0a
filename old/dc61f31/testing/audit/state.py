"""Verifies answers about the ledger's state, and derives the fate of a promise."""

from . import formats as f
from .borsh import U64, Json, require, row, variant
from .chain import Chain

KINDS = ("totals", "gateway", "slashing", "charge", "account", "claim")
MAX_CLAIMS, FULL_POOL_RULES = 250_000, 5
PENALTIES = {"first": {"slashing": 0}, "last": {"charge": 2**53 - 1}}
LAST_KEY = {"claim": ["ff" * 32, 2**53 - 1]}
MAX_ITEMS = 4096


def only(key: Json) -> Json:
    return {"first": key, "last": key}


def _rank(key: Json) -> tuple[int, Json]:
    kind, value = variant(key)
    return KINDS.index(kind), 0 if value is None else value


def key_of(item: Json) -> Json:
    kind, body = variant(item)
    match kind:
        case "gateway":
            return {kind: body["member"]["id"]}
        case "slashing":
            return {kind: body["gateway"]}
        case "charge":
            return {kind: body["slot"]}
        case "account":
            return {kind: body["key"]}
        case "claim":
            return {kind: [body["id"], body["slot"]]}
    return kind


def _item_rank(item: Json) -> tuple[int, Json]:
    return _rank(key_of(item))


def items(answer: Json, query: Json, block: Json, *, paged: bool = False) -> list[Json]:
    """The items within the query, given a verified block. A `paged` one may stop short."""
    require(answer["height"] == block["height"], "an answer is for another block")
    run, first, last = answer["items"], _rank(query["first"]), _rank(query["last"])
    leaves = [f.tagged("item", f.ITEM, item) for item in run]
    root = f.root_of_run(answer["count"], answer["offset"], leaves, answer["path"])
    state_root = f.tagged("state", row(U64, f.HASH), (answer["count"], root))
    require(state_root == block["state_root"], "an answer does not match the state root")
    require(answer["offset"] == 0 or _item_rank(run[0]) <= first, "an answer starts too late")
    at_end = answer["offset"] + len(run) == answer["count"]
    at_end |= paged and len(run) == MAX_ITEMS
    require(at_end or _item_rank(run[-1]) >= last, "an answer ends too early")
    return [item for item in run if first <= _item_rank(item) <= last]


def _payer(penalties: list[Json], gateway: int, slot: int) -> Json | None:
    """The slashing, or else the charge, through which a gateway takes claims for a slot now."""
    for kind, source in map(variant, penalties):
        if kind == "slashing":
            pays = source["gateway"] == gateway
        else:
            listed = (share["gateway"] for share in source["witnesses"])
            pays = source["slot"] == slot and gateway in listed
        if pays:
            return source if not source["closed"] or source["pool"] else None
    return None


def fate(chain: Chain, promise: Json, evidence: Json) -> tuple[str, int]:
    """A promise's fate by `tw_fate`'s evidence, and the amount paid for it.

    A claim that waits for the end of the late window is `claimed_late`.
    """
    block, winner = chain.block(evidence["block"]), evidence["winner"]
    slot = promise["fragment"]["header"]["slot"]
    penalties = items(evidence["slashings"], PENALTIES, block)
    claims = items(evidence["claim"], only({"claim": [promise["id"], slot]}), block)
    require(winner or block["settled"] <= promise["index"], "the winner is missing")
    if winner:
        settled = chain.promise(winner)[1] == f.SETTLED
        require(
            settled and winner["index"] == promise["index"], "the winner is not the settled one"
        )
    if winner and winner["id"] == promise["id"]:
        return "settled", 0
    if not winner and block["tip"]["position"]["slot"] <= slot:
        return "pending", 0
    liable = [chain.duty(slot).leader]
    kind, backing = variant(promise["backing"])
    if kind == "certificate":
        liable.extend(signer for signer, _ in backing["certificate"]["signatures"])
    pools = [pool for gateway in liable if (pool := _payer(penalties, gateway, slot))]
    payable = bool(pools)
    if pools and chain.rules(slot) >= FULL_POOL_RULES:
        first = min(pools, key=lambda pool: (pool["closed"], "witnesses" in pool))
        counted = "saved_claims" if kind == "certificate" else "signed_claims"
        payable = first.get("claims", first.get(counted)) < MAX_CLAIMS
    # An open stake still owes the rest for a saved promise that was claimed for as a signed one.
    if claims and (claims[0]["claim"]["saved"] or kind != "certificate" or not payable):
        claim = claims[0]["claim"]
        if claim["paid"] is not None:
            return "paid", claim["paid"]
        payer = _payer(penalties, claim["gateway"], slot)
        return "claimed_late" if payer and payer["closed"] else "claimed", 0
    return "claimable" if payable else "lost", 0
