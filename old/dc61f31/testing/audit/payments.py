"""What the ledger's rules say that slashings and charges pay. No run reaches a late payment."""

from .borsh import Json
from .history import History


def slashings(h: History) -> dict[str, Json]:
    """By name, the slashing that pays. The other keys of its stake have one of a single unit."""
    by_stake = sorted(h.holdings("slashing"), key=lambda slashing: slashing["stake"])
    return {slashing["name"]: slashing for slashing in by_stake}


def charged(h: History, name: str) -> int:
    """What a gateway has paid as a witness that a sign-off did without, under any key."""
    ids = {g["member"]["id"] for g in h.holdings("gateway") if g["member"]["name"] == name}
    shares = (share for charge in h.holdings("charge") for share in charge["witnesses"])
    return sum(share["paid"] for share in shares if share["gateway"] in ids)


def split(h: History, slashing: Json) -> tuple[int, int]:
    """The reporter's reward, and the pool."""
    whole = slashing["stake"] + charged(h, slashing["name"])
    return whole // 20, slashing["stake"] - whole // 20 - (whole + 1) // 2


def first_budget(h: History, slot: int, pool: int) -> int:
    return pool - pool // 5 if h.has_late_window(slot) else pool


def slashing_share(h: History, slashing: Json, *, saved: bool) -> range:
    """What the first window pays for one claim.

    If the pool runs short for signed promises, that depends on the gateway that signed the claim,
    which no record shows. Each gateway's claims, and all others, get at least an equal part.
    """
    late = [c["saved"] for c in _unpaid(h) if c["gateway"] == slashing["gateway"]]
    saved_claims = slashing["saved_claims"] - late.count(True)
    signed_claims = slashing["signed_claims"] - late.count(False)
    stake, budget = slashing["stake"], first_budget(h, slashing["slot"], split(h, slashing)[1])
    each = min(stake // 100, budget // max(1, saved_claims))
    left, full = budget - each * saved_claims, stake // 10_000
    if saved:
        return range(each, each + 1)
    if full * signed_claims <= left:
        return range(full, full + 1)
    groups = len(h.holdings("gateway")) + 1
    return range(left // groups // signed_claims, full + 1)


def charge_share(h: History, charge: Json) -> int:
    stake = h.began.genesis["stake"]
    slashed = {slashing["gateway"] for slashing in h.holdings("slashing")}
    late = sum(c["slot"] == charge["slot"] and c["gateway"] not in slashed for c in _unpaid(h))
    budget = first_budget(h, charge["slot"], stake * 45 // 100)
    return int(min(stake // 100, budget // max(1, charge["claims"] - late)))


def _unpaid(h: History) -> list[Json]:
    return [claim for claim in h.holdings("claim") if claim["paid"] is None]
