#!/usr/bin/python3
"""Times `tally explain` against a made-up router of a large mesh. All its signatures are real.

The router's own time to write a status is left out: its answers are prepared.
Its time to sign for all the routers that are asked is counted.
"""
import argparse
import bisect
import json
import os
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
from hashlib import sha256
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "checker"))
import forge  # noqa: E402

Json = dict[str, Any]
F = 20
REACH = 14  # each router is linked to so many on either side of it in a ring
QUERY_BURST, QUERIES_PER_SECOND = 8, 2  # as a router rations them


def hex_of(message: Any) -> str:
    return str(message.SerializeToString().hex())


def name_of(number: int) -> str:
    return f"s{number // 16:03}-r{number % 16}"


def certified(number: int, size: int) -> Any:
    router = forge.Router(number, name_of(number), f=F, k=2, neighbors=[])
    terms = forge.pb.Certificate.FromString(router.certificate.body)
    for other in {(number + step) % size for step in range(-REACH, REACH + 1)} - {number}:
        terms.links.add(neighbor=other, name=name_of(other), cost=1)
    router.certificate = forge.sign(terms, forge.OPERATOR)
    return router


class MadeUpRouter:
    def __init__(self, size: int, accused: int, blameless: int, congested: int) -> None:
        self.routers = [certified(at, size) for at in range(size)]
        self.now = time.time()
        self.exclusions: dict[str, Json] = {}
        self.evidence: dict[str, str] = {}
        self.events: list[Json] = []
        self.queries: dict[int, tuple[float, Json]] = {}
        self.budget_spent_until = 0.0
        self.convicts = range(100, 100 + 30 * F, 30)
        for at in self.convicts:
            self.convict(at)
        self.add_verdicts(self.routers[100 + 30 * F:], accused, blameless, congested)
        self.ids = {kind: sorted(one for one in self.exclusions if one.startswith("congested") == kind)
                    for kind in (False, True)}
        brief = self.status()
        routers = {"routers": [{"name": one.name, "id": one.id, "generation": 1} for one in self.routers]}
        self.prepared = {name: json.dumps(reply) for name, reply in {
            "brief": brief, "routers": brief | routers, "full": brief | routers | self.links_and_routes(),
            "events": {"events": self.events[-2048:], "next": 2048, "boot": "1", "now": self.now}}.items()}

    def exclude(self, verdict: str, routers: list[Any], *accusations: Any) -> str:
        names = [one.name for one in routers]
        row = {"id": ":".join([verdict, *names]), "verdict": verdict, "routers": names,
               "ids": [one.id for one in routers], "detail": "made up"}
        name = str(row["id"])
        self.exclusions[name] = row | {"epoch": int(self.now) - 100}
        self.events.append(row | {"event": "excluded", "t": self.now - 100})
        if accusations:
            self.evidence[name] = forge.evidence(verdict, routers, *accusations).hex()
        return name

    def convict(self, at: int) -> None:
        others = [other for other in range(at - F // 2, at + F // 2 + 2) if other != at]
        links = [[self.routers[end] for end in sorted((at, other))] for other in others]
        accusations = [forge.missing(*ends) for ends in links]
        for ends, accusation in zip(links, accusations):
            del self.exclusions[self.exclude("accused", ends, accusation)]
        self.exclude("convicted", [self.routers[at]], *accusations)

    def add_verdicts(self, routers: list[Any], accused: int, blameless: int, congested: int) -> None:
        convictions, self.events = self.events, []
        for number in range(blameless):
            self.exclude(("lossy", "unstable")[number % 2], routers[number // 2:number // 2 + 3 + number % 2])
        for router in routers[:congested]:
            self.exclude("congested", [router])
        for at in range(accused):
            self.exclude("accused", [routers[at], routers[at + 5]], forge.missing(routers[at], routers[at + 5]))
        self.events += convictions

    def status(self) -> Json:
        own = self.routers[0].name
        harm = [{"customer": f"c{at}", "routers": [own, *map(name_of, range(at, at + 10))],
                 "dropped": 5, "first_at": self.now - 101, "last_at": self.now - 100} for at in range(95, 2655, 10)]
        return {"name": own, "state": "running", "max_compromised": F, "reachable_routers": len(self.routers),
                "mesh_routers": len(self.routers) - F, "joined_routers": len(self.routers) - F,
                "mesh_time": self.now, "process": {"kernel_drops": {}},
                "uptime_s": 9000, "harm": harm, "exclusions": [self.exclusions[one] for one in sorted(self.exclusions)]}

    def links_and_routes(self) -> Json:
        names = [one.name for one in self.routers]
        return {"links": [{"ends": [names[at - step], name], "cost": 1, "state": "up", "is_up": True}
                          for at, name in enumerate(names) for step in range(1, REACH + 1)],
                "routes": [{"egress": name, "routers": names[:11] + [name], "cost": 11, "percent": 100}
                           for name in names]}

    def holds(self, item: str) -> bool:
        if not item.startswith("run:"):
            return item in self.exclusions
        _, digest, first = item.split(":", 2)
        ids = self.ids[first.startswith("congested")]
        at = bisect.bisect_left(ids, first)
        return sha256("".join(one + "\n" for one in ids[at:at + 32]).encode()).hexdigest().startswith(digest)

    def begin_canvass(self, challenge: int, items: list[str], signers: int) -> None:
        query = forge.pb.Query(challenges=[challenge], items=items).SerializeToString()
        bits = sum(self.holds(item) << place for place, item in enumerate(items))
        held = bits.to_bytes((len(items) + 7) // 8, "little")
        says = {"serial": 1, "query": sha256(query).digest(), "time_ms": int(1000 * time.time()), "held": held,
                "convicted": self.convicts, "generations": [1] * len(self.convicts),
                "exclusions": len(self.ids[False]), "congested": len(self.ids[True]),
                "mesh_routers": len(self.routers) - F}
        answers = [{"holding": hex_of(forge.sign(forge.pb.Holding(router=one.id, **says), one.key)),
                    "certificate": hex_of(one.certificate)}
                   for one in [one for one in self.routers if one.id not in self.convicts][:signers]]
        full_since = time.time() - QUERY_BURST / QUERIES_PER_SECOND
        self.budget_spent_until = max(self.budget_spent_until, full_since) + 1 / QUERIES_PER_SECOND
        self.queries[challenge] = self.budget_spent_until, {"query": query.hex(), "asked": len(answers),
                                                            "answers": answers}

    def canvass(self, request: Json) -> Json:
        if "items" in request:
            self.begin_canvass(request["challenge"], request["items"], max(2 * F + 1, request.get("routers", 0)))
            return {}
        leaves_at, result = self.queries[request["challenge"]]
        return result if time.time() >= leaves_at else {}

    def answer(self, request: Json) -> str:
        own, command = self.routers[0], request["command"]
        if command == "status":
            detail = "routers" if request.get("only_routers") else "full" if request.get("full") else "brief"
            return self.prepared[detail]
        if command == "events":
            return self.prepared["events"] if request["since"] == 0 else json.dumps({"events": [], "next": 2048,
                                                                                     "boot": "1"})
        if command == "evidence":
            return '{"evidence": "%s"}' % self.evidence[request["id"]]
        if command == "canvass":
            return json.dumps(self.canvass(request))
        proof = forge.sign(forge.pb.NameProof(challenge=request.get("challenge", "").encode()), own.key)
        return json.dumps({"certificate": hex_of(own.certificate), "pardons": [], "proof": hex_of(proof)})


def serve(router: MadeUpRouter, path: str) -> None:
    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            self.wfile.write(router.answer(json.loads(self.rfile.readline())).encode() + b"\n")

    threading.Thread(target=socketserver.UnixStreamServer(path, Handler).serve_forever, daemon=True).start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"routers": 3200, "accused": 500, "blameless": 3000, "congested": 500, "repeats": 3}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("programs", nargs="*", default=[str(forge.BIN / "tally")],
                        help="each `tally` to time, in turns")
    options = parser.parse_args()
    router = MadeUpRouter(options.routers, options.accused, options.blameless, options.congested)
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "operator.pub").write_text(forge.OPERATOR_KEY.hex() + "\n")
        serve(router, f"{folder}/socket")
        for program in options.programs * options.repeats:
            router.budget_spent_until, began = 0, time.monotonic()
            result = subprocess.run([*program.split(), "explain", "--json", "--socket", f"{folder}/socket"],
                                    stdout=subprocess.PIPE,
                                    env=os.environ | {"TALLY_KEYS": folder})
            took, verdicts = time.monotonic() - began, json.loads(result.stdout)["verdicts"]
            proven = sum(one["until"] is None and not one["doubtful"] for one in verdicts)
            print(f"{program}: {took:.2f} s, status {result.returncode},",
                  f"{proven} of {len(router.exclusions)} verdicts borne out")


if __name__ == "__main__":
    main()
