"""Maps of any size, built as Harrowgate is."""
import itertools
import math
import random
from typing import Any

Pair = tuple[int, int]

# 8 core and 8 edge routers a site, and nearly all core pairs linked between neighbouring sites.
SITE = range(8)
NEAREST_SITES = 3
CORE_PAIRS_LINKED = 0.95
MS_PER_DEGREE = 0.65


def neighbouring_sites(places: list[tuple[float, float]]) -> dict[Pair, float]:
    """Each site's nearest few, and a spanning tree so that the whole is in one piece."""
    def distance(pair: Pair) -> float:
        return math.dist(places[pair[0]], places[pair[1]])

    sites = range(len(places))
    pairs = [pair for a in sites for pair in sorted(((a, b) for b in sites if b != a), key=distance)[:NEAREST_SITES]]
    joined = {0}
    while len(joined) < len(places):
        pairs.append(min(((a, b) for a in joined for b in sites if b not in joined), key=distance))
        joined.add(pairs[-1][1])
    return {(min(pair), max(pair)): distance(pair) for pair in pairs}


def carrier(size: int, dice: random.Random) -> dict[str, Any]:
    """Sites are numbered from west to east."""
    places = sorted((dice.uniform(-123, -71), dice.uniform(26, 49)) for _ in range(size // (2 * len(SITE))))
    routers = [{"name": f"s{site}-{kind}{i}", "site": f"s{site}", "lon": lon, "lat": lat, "customers": kind == "e"}
               for site, (lon, lat) in enumerate(places) for kind in "ce" for i in SITE]
    links = []

    def link(a: str, b: str, delay_ms: float, cost: int) -> None:
        links.append({"ends": [a, b], "cost": cost + dice.randrange(10), "delay_ms": round(delay_ms, 1)})

    for site in range(len(places)):
        for i, j in itertools.combinations(SITE, 2):
            link(f"s{site}-c{i}", f"s{site}-c{j}", 0.1, 20)
        for i, j in itertools.product(SITE, SITE):
            link(f"s{site}-c{i}", f"s{site}-e{j}", 0.1, 20)
    for (a, b), degrees in neighbouring_sites(places).items():
        for i, j in itertools.product(SITE, SITE):
            if dice.random() < CORE_PAIRS_LINKED:
                link(f"s{a}-c{i}", f"s{b}-c{j}", degrees * MS_PER_DEGREE, 40 + round(20 * degrees * MS_PER_DEGREE))
    return {"routers": routers, "links": links}
