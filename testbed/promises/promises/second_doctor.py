"""For each row of SECOND-LIST.md, a falsehood that its check must notice: see doctor.py."""

import re
from collections.abc import Callable
from typing import Any

from doctor import erase, event, lose, reply
from record import Record
from second_checks import answered, stream_of


def began(r: Record, **fields: Any) -> float:
    return float(r.notes("fault", **fields)[0]["t"] - r.zero)


def rewrite(request: dict[str, Any], pattern: str, text: str) -> None:
    request["out"] = re.sub(pattern, text, request["out"])


def wrong_status(row: int) -> Callable[[Record], None]:
    return lambda r: reply(r, "expected", status=int(r.requests("expected", row=row)[0]["status"] == 0), row=row)


def some_loss(row: int, name: str) -> Callable[[Record], None]:
    return lambda r: lose(r, name, began(r, row=row) + 1, began(r, row=row) + 1.05)


def busy_wire(row: int) -> Callable[[Record], None]:
    return lambda r: r.notes("wires", row=row, used=False)[0].update(bytes_per_s=30_000)


FALSEHOODS: dict[int, tuple[str, Callable[[Record], object]]] = {
    61: ("peak", lambda r: event(r, 100, "b", "readmitted", "convicted:p1")),
    62: ("peak", lambda r: lose(r, "crowd0", 155, 159)),
    63: ("turmoil", lambda r: event(r, 170, "a", "excluded", "convicted:p3")),
    64: ("turmoil", lambda r: r.requests("orders")[0].update(out='{"orders": []}')),
    65: ("turmoil", lambda r: rewrite(answered(r)[-1], '"verdict": "convicted"', '"verdict": "unproven"')),
    66: ("peak", lambda r: rewrite(answered(r)[-1], r'"as_of": [\d.]+', f'"as_of": {r.zero}')),
    67: ("verdicts", wrong_status(67)),
    68: ("power_cut", lambda r: event(r, began(r, kind="must_wait", row=68) + 9, "a", "epoch")),
    69: ("power_cut", lambda r: erase(r, "b", "epoch")),
    70: ("power_cut", lambda r: event(r, began(r, kind="must_wait", row=70) + 9, "a", "epoch")),
    71: ("verdicts", lambda r: reply(r, "expected", old='"unproven"', new='"convicted"', row=71)),
    72: ("verdicts", lambda r: reply(r, "higher f", status=0)),
    73: ("verdicts", lambda r: erase(r, "y", "alarm")),
    74: ("verdicts", lambda r: reply(r, "hurt", old='"acme"', new='"other"')),
    75: ("tenants", lambda r: setattr(r, "damaged", 1)),
    76: ("failover", lambda r: setattr(r.streams[0], "surplus", 1)),
    77: ("capacity", lambda r: lose(r, "small", 10, 14)),
    78: ("slow_disks", lambda r: event(r, 160, "a", "link_down", routers=["a", "p1"])),
    79: ("hosts", wrong_status(79)),
    80: ("hosts", some_loss(80, "bolt")),
    81: ("hosts", lambda r: erase(r, "p1", "alarm")),
    82: ("rollout", lambda r: event(r, 100, "a", "excluded", "unstable:b:p4")),
    83: ("planned", busy_wire(83)),
    84: ("planned", lambda r: event(r, began(r, row=84) + 9, "a", "excluded", "unstable:p1:q1")),
    85: ("tenants", wrong_status(85)),
    86: ("planned", busy_wire(86)),
    87: ("verdicts", lambda r: rewrite(r.requests("expected", row=87)[1], "convicted:p1", "")),
    88: ("planned", lambda r: reply(r, "time left", old='"remaining_s": ', new='"remaining_s": 1')),
    89: ("keys", lambda r: reply(r, "expected", old="acme", new="nobody", row=89)),
    90: ("keys", wrong_status(90)),
    91: ("complaint", lambda r: lose(r, "acme", 10, 12)),
    92: ("keys", wrong_status(92)),
    93: ("keys", some_loss(93, "acme")),
    94: ("keys", lambda r: reply(r, "dry run", old='"p1",')),
    95: ("failover", lambda r: r.streams[0].reordered.append(r.zero + began(r, row=95) + 0.05)),
    96: ("circuits", lambda r: lose(r, "wide", 20, 20.05)),
    97: ("circuits", some_loss(97, "thin")),
    98: ("failover", lambda r: lose(r, "ay", 75, 75.05)),
    99: ("complaint", lambda r: lose(r, "small", 20, 20.5)),
    100: ("detours", lambda r: stream_of(r, "flow0").reordered.extend([r.zero] * 25)),
    101: ("long_way", some_loss(101, "there")),
}
