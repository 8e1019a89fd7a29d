"""A run's traffic as a fluid, and what the best of all routings could do with it. Knows nothing of the routers.

Bursts, control traffic and the time that it takes to learn anything are left out, and a flow may be split at will. So
no real router can do better than these bounds. Rates are in Mbit/s on the wire.
"""
import itertools
import json
import math
from dataclasses import dataclass, field

import numpy as np
import yaml
from scipy import sparse
from scipy.optimize import linprog
from scipy.sparse.csgraph import dijkstra

UNLIMITED = 1e9
TIE_BREAK = 1e-8  # of a price: too small to show in a bound


@dataclass
class Mesh:
    names: list
    tails: np.ndarray  # one entry for each direction of each link
    heads: np.ndarray
    costs: np.ndarray
    capacities: np.ndarray
    background: np.ndarray  # [ingress, egress]
    streams: dict = field(default_factory=dict)  # name: (ingress, egress, rate)
    no_transit: set = field(default_factory=set)  # routers that carry only their own customers' traffic

    @property
    def demand(self):
        demand = self.background.copy()
        for ingress, egress, rate in self.streams.values():
            demand[ingress, egress] += rate
        return demand

    def trees(self, weights):
        """Distances, and the last link of each shortest path (-1 for none), as [ingress, egress]."""
        n = len(self.names)
        # Whatever enters a router that carries no transit arrives at a twin of it, from which no link leads on.
        twins = np.arange(n)
        twins[sorted(self.no_transit)] = n + np.arange(len(self.no_transit))
        size, heads, usable = n + len(self.no_transit), twins[self.heads], self.capacities > 0
        graph = sparse.csr_matrix((weights[usable], (self.tails[usable], heads[usable])), (size, size))
        distances, before = dijkstra(graph, indices=np.arange(n), return_predecessors=True)
        link_of = np.full((size + 1, size), -1)
        link_of[self.tails, heads] = np.arange(len(heads))
        last = link_of[np.where(before < 0, size, before), np.arange(size)][:, twins]
        distances = distances[:, twins]
        np.fill_diagonal(distances, 0)
        np.fill_diagonal(last, -1)
        return distances, last

    def loads(self, distances, last, demand):
        """What each ingress puts on each link, if it sends its demand along its tree."""
        ingresses, beyond = np.arange(len(demand)), np.where(last >= 0, demand, 0)
        for routers in np.argsort(-distances, axis=1).T:
            links = last[ingresses, routers]
            has = links >= 0
            beyond[ingresses[has], self.tails[links[has]]] += beyond[ingresses[has], routers[has]]
        rows, routers = np.nonzero((last >= 0) & (beyond > 0))
        return sparse.csr_matrix((beyond[rows, routers], (rows, last[rows, routers])), (len(demand), len(self.tails)))


def read(folder, second=None):
    """The mesh of a run's records, without its attackers; and with its faults and surges if a `second` is given."""
    topology, run = (json.loads((folder / f"{name}.json").read_text()) for name in ("topology", "run"))
    totals = json.loads((folder / "report.json").read_text())["totals"]
    header = totals["header_bytes"] / max(1, totals["packets_forwarded"])
    mbps = lambda pps, size: pps * (size + header) * 8e-6
    names = [router["name"] for router in topology["routers"]]
    index = {name: i for i, name in enumerate(names)}
    both_ways = [(*ends, link) for link in topology["links"] for ends in (link["ends"], link["ends"][::-1])]
    offered, popularity = (np.array([r[key] for r in topology["routers"]]) for key in ("offered_pps", "popularity"))
    background = np.outer(mbps(offered, np.mean(topology["packet_sizes"])) / np.maximum(1 - popularity, 1e-12), popularity)
    np.fill_diagonal(background, 0)
    mesh = Mesh(
        names,
        tails=np.array([index[a] for a, _, _ in both_ways]),
        heads=np.array([index[b] for _, b, _ in both_ways]),
        costs=np.array([link["cost"] for *_, link in both_ways], float),
        capacities=np.array([link["capacity_mbps"] or UNLIMITED for *_, link in both_ways]),
        background=background,
        streams={s["name"]: (index[s["from"]], index[s["to"]], mbps(s["pps"], s["size"])) for s in topology["streams"]},
        no_transit={index[name] for name in run["compromised"]},
    )
    if second is not None:
        scenario = yaml.safe_load((folder / "scenario.yaml").read_text())
        for fault in map(json.loads, (folder / "faults.jsonl").read_text().splitlines()):
            if fault["t"] <= run["started_at"] + second < (fault["until"] or math.inf) and "event" in fault:
                apply_fault(mesh, scenario, scenario["events"][fault["event"]], [index[r] for r in fault["routers"]])
    return mesh


def apply_fault(mesh, scenario, event, routers):
    """Wires that are impaired count as sound, which can only raise a bound."""
    tail, head = np.isin(mesh.tails, routers), np.isin(mesh.heads, routers)
    if {"crash", "pause", "disk_full"} & set(event):
        mesh.capacities[tail | head] = 0
    elif "partition" in event:
        mesh.capacities[tail != head] = 0
    elif "cut" in event and len(event["cut"]) == 1:
        mesh.capacities[tail & head] = 0
    elif "drain" in event:
        mesh.no_transit |= set(routers)
    elif "surge" in event:
        customer, factor, traffic = event["surge"]["customer"], event["surge"]["factor"], scenario["traffic"]
        shares = {f"c{rank}": (rank + 1) ** -traffic["zipf"] for rank in range(traffic["customers"])}
        mesh.background *= 1 + (factor - 1) * shares.get(customer, 0) / sum(shares.values())
        for name in (s["name"] for s in traffic.get("streams", []) if s["customer"] == customer):
            mesh.streams[name] = (*mesh.streams[name][:2], mesh.streams[name][2] * factor)


def loss_on_shortest_paths(mesh):
    """A full link drops the same share of everything that reaches it."""
    demand, (distances, last) = mesh.demand, mesh.trees(mesh.costs)
    ingresses, passes = np.arange(len(demand)), np.ones(len(mesh.tails))
    loads = mesh.loads(distances, last, demand).tocoo()
    for _ in range(40):
        survives = np.eye(len(demand))
        for routers in np.argsort(distances, axis=1).T[1:]:
            links = last[ingresses, routers]
            survives[ingresses, routers] = np.where(links >= 0, survives[ingresses, mesh.tails[links]] * passes[links], 0)
        offered = np.bincount(loads.col, loads.data * survives[loads.row, mesh.tails[loads.col]], len(passes))
        passes = (passes + np.minimum(1, mesh.capacities / np.maximum(offered, 1e-12))) / 2
    return 1 - (survives * demand).sum() / demand.sum()


def least_loss(mesh, gap=0.001, rounds=60):
    """Two losses between which the linear program's optimum lies: no routing loses less than the first, and one loses
    only the second. The program is solved by Dantzig-Wolfe decomposition, with a tree for a column.

    The first needs no trust in the solver. Put any price on each link, and let a unit delivered earn 1: no routing
    delivers more than the links' capacity is worth, plus what every demand would gain on its cheapest path.
    """
    demand, dice = mesh.demand, np.random.default_rng(1)
    n, total = len(demand), demand.sum()
    columns, owners, gains = sparse.csr_matrix((0, len(mesh.tails))), np.zeros(0, int), np.zeros(0)
    prices = best_prices = np.zeros(len(mesh.tails))
    most, reached, tight = total, 0, np.zeros(len(mesh.tails), bool)
    for turn in range(rounds):
        # The master's prices swing from round to round, and a step from the best so far does better.
        for step in (1, 0.3, 0.1) if turn else (0,):
            tried = best_prices + step * (prices - best_prices)
            distances, last = mesh.trees(tried + TIE_BREAK * dice.uniform(1, 2, len(tried)))
            bound = tried @ mesh.capacities + (demand * np.maximum(0, 1 - distances)).sum()
            if bound < most:
                most, best_prices = bound, tried
            sent = np.where(distances < 1, demand, 0)
            columns = sparse.vstack([columns, mesh.loads(distances, last, sent)]).tocsr()
            owners, gains = np.append(owners, np.arange(n)), np.append(gains, sent.sum(axis=1))
        if most - reached <= gap * total:
            break
        shares, prices = solve_master(mesh, columns, owners, gains, tight)
        reached = shares @ gains
        slack = gains - columns @ prices
        best = np.zeros(n)
        np.maximum.at(best, owners, slack)
        kept = (shares > 0) | (slack > best[owners] - 0.01 * demand.sum(axis=1)[owners])
        columns, owners, gains = columns[kept], owners[kept], gains[kept]
    return max(0, 1 - most / total), max(0, 1 - reached / total)


def solve_master(mesh, columns, owners, gains, tight):
    """The best mixture of the trees, and the links' prices. Only links that were ever overfull, `tight`, get a row."""
    one_each = sparse.csr_matrix((np.ones(len(owners)), (owners, np.arange(len(owners)))))
    while True:
        rows = sparse.vstack([columns.T[tight], one_each])
        limits = np.append(mesh.capacities[tight], np.ones(one_each.shape[0]))
        result = linprog(-gains, rows, limits, method="highs-ipm")
        overfull = (columns.T @ result.x > mesh.capacities * 1.0001) & ~tight
        if not overfull.any():
            prices = np.zeros(len(tight))
            prices[tight] = np.maximum(0, -result.ineqlin.marginals[: tight.sum()])
            return result.x, prices
        tight |= overfull


def fairest_shares(mesh, demands):
    """The max-min fair share of each of `demands`, (ingress, egress, rate) by name, over all routings: one gets more
    only if another, which has no more than it, gets less. For small meshes, as it has a variable for each ingress and link.
    """
    n, m, names = len(mesh.names), len(mesh.tails), list(demands)
    ingresses = sorted({ingress for ingress, _, _ in demands.values()})
    inflow = sparse.lil_matrix((n, m))
    inflow[mesh.heads, np.arange(m)], inflow[mesh.tails, np.arange(m)] = 1, -1
    taken = sparse.lil_matrix((n * len(ingresses), len(names) + 1))
    for column, (ingress, egress, rate) in enumerate(demands.values()):
        taken[n * ingresses.index(ingress) + egress, column] = -rate
        taken[n * ingresses.index(ingress) + ingress, column] = rate
    conservation = sparse.hstack([sparse.block_diag([inflow] * len(ingresses)), taken])
    capacity = sparse.hstack([sparse.eye(m)] * len(ingresses) + [sparse.csr_matrix((m, len(names) + 1))])
    flows = [(0, 0 if tail in mesh.no_transit and tail != i else None) for i, tail in itertools.product(ingresses, mesh.tails)]
    shares = {}
    while rising := [i for i, name in enumerate(names) if name not in shares]:
        # Raise a common level under all shares that are still free, and fix those that hold it down.
        above = sparse.lil_matrix((len(rising), len(flows) + len(names) + 1))
        above[range(len(rising)), [len(flows) + i for i in rising]], above[:, -1] = -1, 1
        result = linprog(np.append(np.zeros(len(flows) + len(names)), -1), sparse.vstack([capacity, above]),
                         np.append(mesh.capacities, np.zeros(len(rising))), conservation, np.zeros(conservation.shape[0]),
                         bounds=flows + [(max(0, shares.get(name, 0) - 1e-7), 1) for name in names] + [(0, 1)])
        level, holds = result.x[-1], result.ineqlin.marginals[m:] < -1e-9
        shares.update({names[i]: level for i, held in zip(rising, holds) if held or not holds.any()})
    return shares
