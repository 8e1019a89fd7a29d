"""Three routers that say they are congested. Only one of them is."""
from labs import Lab, scenario_file

# `busy` is handed more than its link to d can carry. The others have room, and drop 30% of a customer's packets:
# `stuffer` fills its link with junk to show for it, and `bluffer` does not trouble to.
MBPS = {"a-busy": 10, "b-busy": 10, "busy-d": 3, "a-stuffer": 10, "stuffer-e": 3, "b-bluffer": 10, "bluffer-f": 3}
STREAMS = [("acme", "a", "d", 150, 400), ("bulk", "b", "d", 400, 1000), ("bank", "a", "e", 150, 400), ("shop", "b", "f", 150, 400)]
EXCUSE = {"action": "drop", "rate": 0.3, "cover": "congestion", "declare": True, "spare_reserved": True}
STUFFER = {"attack": {"routers": ["stuffer"], "customer": "bank", **EXCUSE}}
BLUFFER = {"attack": {"routers": ["bluffer"], "customer": "shop", "ballast": False, **EXCUSE}}


def crowded_lab(folder, *options):
    links = [{"ends": ends.split("-"), "cost": 1, "delay_ms": 2, "capacity_mbps": mbps} for ends, mbps in MBPS.items()]
    routers = [{"name": name} for name in sorted({end for link in links for end in link["ends"]})]
    streams = [dict(zip(("name", "from", "to", "pps", "size"), stream)) for stream in STREAMS]
    file = scenario_file(folder, topology={"routers": routers, "links": links}, protocol={"k": 2, "max_compromised": 2},
                         traffic={"pps_per_router": 0, "streams": streams})
    return Lab(file, folder / "lab", *options)
