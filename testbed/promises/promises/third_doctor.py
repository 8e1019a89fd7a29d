"""For each row of THIRD-LIST.md, a falsehood that its check must notice: see doctor.py."""

from collections.abc import Callable

from doctor import event, load_instead, reply
from record import Record
from second_doctor import began, rewrite, some_loss


def in_all(tag: str, pattern: str, text: str, **fields: str) -> Callable[[Record], object]:
    def falsify(r: Record) -> None:
        for request in r.requests(tag, **fields):
            rewrite(request, pattern, text)

    return falsify


FALSEHOODS: dict[int, tuple[str, Callable[[Record], object]]] = {
    125: ("restarts", lambda r: r.notes("leaks")[0].update(packets=1)),
    126: ("features", lambda r: event(r, 50, "a", "alarm", detail="a > p2 loses probes")),
    127: ("features", in_all("probes", r"(\d+) probes sent", r"1\1 probes sent")),
    128: ("features", in_all("trace", '"q1"', '"q4"')),
    129: ("features", in_all("whatif", r'"lost_mbps": ?', '"lost_mbps": 1')),
    130: ("features", in_all("diff", '"q1"', '"q2"')),
    131: ("blackout", lambda r: event(r, began(r, kind="must_wait") + 9, "a", "epoch")),
    132: ("blackout", lambda r: event(r, 30, "a", "epoch", epoch=r.zero + 11)),
    133: ("blackout", lambda r: load_instead(r, "alone")),
    134: ("stalls", some_loss(134, "acme")),
    135: ("stalls", lambda r: event(r, 60, "a", "excluded", "lossy:a:p1")),
    136: ("floods", some_loss(136, "acme")),
    137: ("features", lambda r: reply(r, "stranger", old="401", new="200")),
    138: ("features", in_all("page", "convicted:p1", "convicted:p3")),
    139: ("upgrade", in_all("stock", "ticket-1", "ticket-2", stage="wiped")),
    140: ("upgrade", in_all("stock", r'"sent": ?', '"sent": 1', stage="wiped")),
    141: ("drains", some_loss(141, "acme")),
}
