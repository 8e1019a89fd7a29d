"""A few of Harrowgate's sites, under the same load and attacks. The whole has 20 routers for each core."""
import math
from pathlib import Path
from typing import Any

import yaml

Document = dict[str, Any]
CORNER = "mia"


def site_of(router: str) -> str:
    return router.split("-")[0]


def hops_from(origin: str, topology: Document) -> dict[str, int]:
    """To each site, nearest first."""
    pairs = {frozenset(map(site_of, link["ends"])) for link in topology["links"]}
    hops, reached = {origin: 0}, [origin]
    for site in reached:
        for neighbor in sorted({end for pair in pairs if site in pair for end in pair} - set(hops)):
            hops[neighbor] = hops[site] + 1
            reached.append(neighbor)
    return hops


def only(sites: list[str], topology: Document) -> Document:
    return {"routers": [router for router in topology["routers"] if router["site"] in sites],
            "links": [link for link in topology["links"] if all(site_of(end) in sites for end in link["ends"])]}


def read_scenario(file: Path) -> Document:
    scenario: Document = yaml.safe_load(file.read_text())
    scenario["topology"] = str((file.parent / scenario["topology"]).resolve())
    return scenario


def cut(scenario: Document, count: int) -> None:
    """The streams run between the two sites that are farthest apart, in turn each way."""
    whole = yaml.load(Path(scenario["topology"]).read_text(), yaml.CSafeLoader)
    hops = hops_from(CORNER, whole)
    sites = list(hops)[:count]
    scenario["topology"] = only(sites, whole)
    for index, stream in enumerate(scenario["traffic"]["streams"]):
        ends = [f"{site}-e{index}" for site in (sites[0], sites[-1])]
        stream["from"], stream["to"] = reversed(ends) if index % 2 else ends
    last_transit_hop = hops[sites[-1]] + 1
    for event in scenario["events"]:
        places = event.get("attack", {}).get("routers", [])
        beyond = max((place["hop"] for place in places), default=-math.inf) - last_transit_hop
        for place in places:
            place["hop"] -= max(0, beyond)
