#!/usr/bin/python3
"""What a link's queue does to real traffic, through plain tallyd. Needs root.

Four routers in a row, whose middle cable is slowed to 100 Mbit/s and certified for 98. Prints the table of
journal/decisions/queue.md.
"""
import argparse
import json
import re
import statistics
import subprocess

import tcp
from namespaces import eventually

# For each: iperf3's flags, whether TCP asks for ECN, and the ping's traffic class.
LOADS = {
    "one TCP flow": ("", False, 0),
    "one TCP flow with ECN": ("", True, 0),
    "8 TCP flows": ("-P 8", False, 0),
    "8 TCP flows with ECN": ("-P 8", True, 0),
    "UDP at 1.5 times the link": ("-u -b 150M -l 1300", False, 0),
    "the same, and the ping is expedited": ("-u -b 150M -l 1300", False, 0xB8),
    "100-byte UDP at 1.2 times the link": ("-u -b 62M -l 100", False, 0),
}
COLUMNS = ["Mbit/s", "median ping, ms", "95th percentile", "retransmitted", "marked", "wire's drops", "verdicts"]


def measure(mesh, flags, ecn, traffic_class, seconds):
    mesh.left.run(f"sysctl -qw net.ipv4.tcp_ecn={int(ecn)}")
    server = mesh.right.start("iperf3", "--server", "--one-off", **tcp.QUIET)
    eventually(lambda: mesh.right.run("ss -Hltn sport = 5201"), "iperf3 to listen")
    command = f"ping -i 0.02 -Q {traffic_class} -w {seconds} {tcp.FAR_HOST}"
    ping = mesh.left.start(*command.split(), stdout=subprocess.PIPE, text=True)
    end = json.loads(mesh.left.run(f"iperf3 --json -C cubic -c {tcp.FAR_HOST} -t {seconds} {flags}"))["end"]
    server.wait()
    times = sorted(map(float, re.findall(r"time=([\d.]+)", ping.communicate()[0])))
    return [
        f"{end['sum_received']['bits_per_second'] / 1e6:.1f}",
        f"{statistics.median(times):.1f}",
        f"{times[len(times) * 95 // 100]:.1f}",
        end["sum_sent"].get("retransmits", "-"),
        json.loads(mesh.right.run("nstat -asjz IpExtInCEPkts"))["kernel"]["IpExtInCEPkts"],
        json.loads(mesh["b"].host.run("tc -s -j qdisc show dev to-c"))[0]["drops"],
        len({event["id"] for router in mesh for event in router.events("excluded")}),
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seconds", type=int, default=10)
    options = parser.parse_args()
    tcp.LINKS["certified-middle"] = ([2], 98)
    print("| load | " + " | ".join(COLUMNS) + " |\n" + "|---" * (len(COLUMNS) + 1) + "|")
    for name, load in LOADS.items():
        with tcp.network("tallyd", "certified-middle") as mesh:
            print(f"| {name} | " + " | ".join(map(str, measure(mesh, *load, options.seconds))) + " |", flush=True)


if __name__ == "__main__":
    main()
