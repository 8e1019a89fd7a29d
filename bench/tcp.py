#!/usr/bin/python3
"""One TCP flow, and a ping beside it: the kernel, fastd, wireguard-go and Tallymesh in turn. Needs root.

Two hosts talk across four routers in a row, on 1,500-byte cables. Each tunnel ends at every router, as Tallymesh's
links do.
"""
import argparse
import contextlib
import itertools
import json
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "e2e"))
import programs
from namespaces import Host, eventually
from plain_mesh import Mesh

NAMES, FAR_HOST = "abcd", "10.4.1.2"
QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


def each_end(mesh):
    """For both ends of every cable: its host, the other's name, the cable's number, and the two ends' numbers."""
    for n, (near, far) in enumerate(itertools.pairwise(mesh.routers), 1):
        yield mesh[near].host, far, n, 1, 2
        yield mesh[far].host, near, n, 2, 1


def beyond(end):
    return "10.4.0.0/16" if end == 2 else "10.1.0.0/16"


def kernel(mesh):
    for host, _, n, _, far in each_end(mesh):
        host.run(f"ip route add {beyond(far)} via 198.18.{n}.{far}")


def route_through(host, device, far):
    eventually(lambda: "mtu" in host.run(f"ip link show {device}", check=False), device)
    host.run(f"ip link set {device} up; ip route add {beyond(far)} dev {device}")


def fastd(mesh):
    output = lambda: subprocess.check_output(["fastd", "--generate-key"], text=True, stderr=subprocess.DEVNULL)
    keys = {(n, end): re.findall(r": (\w+)", output()) for _, _, n, end, _ in each_end(mesh)}
    for host, _, n, own, far in each_end(mesh):
        file = mesh.folder / f"fastd-{n}-{own}.conf"
        file.write_text(f"""mode tun; interface "fastd{n}"; mtu 1448; method "salsa2012+umac";
            bind 198.18.{n}.{own}:10000; secret "{keys[n, own][0]}";
            peer "far" {{ key "{keys[n, far][1]}"; remote 198.18.{n}.{far}:10000; }}""")
        host.start("fastd", "--config", file, **QUIET)
        route_through(host, f"fastd{n}", far)


def wireguard_go(mesh, program="wireguard-go"):
    keys = {(n, end): subprocess.check_output(["wg", "genkey"], text=True) for _, _, n, end, _ in each_end(mesh)}
    for router in mesh:
        router.host.run("mount -t tmpfs tmpfs /run")  # for its control sockets
    for host, _, n, own, far in each_end(mesh):
        host.start(program, "--foreground", f"wg{n}", **QUIET)
        public = subprocess.check_output(["wg", "pubkey"], input=keys[n, far], text=True).strip()
        setup = f"""wg set wg{n} listen-port {10000 + n} private-key <(echo {keys[n, own].strip()}) \
            peer {public} endpoint 198.18.{n}.{far}:{10000 + n} allowed-ips 0.0.0.0/0 && echo done"""
        eventually(lambda: "done" in host.run(setup, check=False), "wireguard-go")
        route_through(host, f"wg{n}", far)


# For each: how it is set up, whether the cables keep their offloads, and tallyd's settings.
SYSTEMS = {
    "kernel, offloads off": (kernel, False, {}),
    "kernel": (kernel, True, {}),
    "fastd": (fastd, True, {}),
    "wireguard-go": (wireguard_go, True, {}),
    "tallyd": (Mesh.start, True, {}),
    "tallyd, cables' offloads off": (Mesh.start, False, {}),
    "tallyd, `offloads: false`": (Mesh.start, True, {"offloads": False}),
}
# For each: the cables that are slowed to 100 Mbit/s, and the capacity that is certified for them.
LINKS = {
    "fast": ([], None),
    "slow": ([1, 2, 3], None),
    "slow-middle": ([2], None),
    "certified": ([1, 2, 3], 98),
}


def attach_host(mesh, name, n):
    host = Host()
    mesh.other_hosts.append(host)
    mesh[name].host.cable("lan", [f"10.{n}.1.1/24"], host, "eth0", [f"10.{n}.1.2/24"])
    host.run(f"ip route add default via 10.{n}.1.1")
    return host


@contextlib.contextmanager
def network(system, links, names=NAMES, systems=SYSTEMS):
    (set_up, offloads, settings), (slow, capacity) = systems[system], LINKS[links]
    cables = {f"{near}-{far}": 1 for near, far in itertools.pairwise(names)}
    with tempfile.TemporaryDirectory() as folder, Mesh(Path(folder), cables, log_level="info", **settings) as mesh:
        mesh.left, mesh.right = attach_host(mesh, "a", 1), attach_host(mesh, names[-1], 4)
        mesh.entry(names[-1])["prefixes"][0] = beyond(2)
        for host in mesh.other_hosts + [router.host for router in mesh]:
            host.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,default}.rp_filter=0")
            for device in [] if offloads else json.loads(host.run("ip -j link show type veth")):
                host.run(f"ethtool -K {device['ifname']} tso off gso off gro off tx-udp-segmentation off")
        for host, other, n, _, _ in each_end(mesh):
            if n in slow:
                host.run(f"tc qdisc add dev to-{other} root tbf rate 100mbit burst 32k latency 100ms")
                mesh.description["links"][n - 1] |= {"capacity_mbps": capacity} if capacity else {}
        set_up(mesh)
        eventually(lambda: " 1 received" in mesh.left.run(f"ping -c 1 -W 1 {FAR_HOST}", check=False), "a path")
        yield mesh
        for router in (router for router in mesh if router.process):
            router.process.terminate()  # if it was built to record a profile, it writes that now
            router.process.wait()


def cpu_seconds(mesh):
    """Of every process on the routers. The kernel's own forwarding is charged to the hosts, and so not counted."""
    stats = (Path(f"/proc/{child.pid}/stat") for router in mesh for child in router.host.children)
    return sum(int(ticks) for stat in stats for ticks in stat.read_text().rpartition(")")[2].split()[11:13]) / 100


def measure(mesh, options):
    server = mesh.right.start("iperf3", "--server", "--one-off", **QUIET)
    eventually(lambda: mesh.right.run("ss -Hltn sport = 5201"), "iperf3 to listen")
    cpu = cpu_seconds(mesh)
    ping = mesh.left.start(*f"ping -i 0.02 -w {options.seconds} {FAR_HOST}".split(), stdout=subprocess.PIPE, text=True)
    flags = f"-t {options.seconds} -P {options.flows} -C {options.congestion}"
    received = json.loads(mesh.left.run(f"iperf3 --json -c {FAR_HOST} {flags}"))["end"]["sum_received"]
    server.wait()
    times = sorted(map(float, re.findall(r"time=([\d.]+)", ping.communicate()[0])))
    cost = (cpu_seconds(mesh) - cpu) / received["bytes"] * 1e9
    verdicts = len({event["id"] for router in mesh if router.process for event in router.events("excluded")})
    return received["bits_per_second"] / 1e6, cost, statistics.median(times), times[len(times) * 95 // 100], verdicts


def spread(values, digits):
    middle, least, most = (f"{pick(values):,.{digits}f}" for pick in (statistics.median, min, max))
    return middle if least == most else f"{middle} ({least} to {most})"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--links", nargs="+", choices=LINKS, default=list(LINKS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--flows", type=int, default=1)
    parser.add_argument("--congestion", default="cubic")
    options = parser.parse_args()
    print(f"{programs.processor()}; the median and range of {options.rounds} rounds of {options.seconds} s.")
    for links in options.links:
        systems = [s for s in options.systems if links == "fast" or "," not in s]
        runs = {system: [] for system in systems if links != "certified" or system == "tallyd"}
        for _ in range(options.rounds):
            for system in runs:
                with network(system, links) as mesh:
                    runs[system].append(measure(mesh, options))
        print(f"\n| {links} | Mbit/s | routers' CPU, ns a byte | median ping, ms | 95th percentile | verdicts |")
        print("|---" * 6 + "|")
        for system, results in runs.items():
            print(f"| {system} | " + " | ".join(map(spread, zip(*results), (0, 1, 1, 1, 0))) + " |", flush=True)


if __name__ == "__main__":
    main()
