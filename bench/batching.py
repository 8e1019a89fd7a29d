#!/usr/bin/python3
"""What `batch_ms` saves and costs: three plain routers in a row, on 1,500-byte cables. Needs root."""
import argparse
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "e2e"))
from namespaces import eventually
from plain_mesh import Mesh

PPS, PACKET_BYTES, SECONDS = 20_000, 400, 5


def iperf3(mesh, options):
    server = mesh["c"].host.start("iperf3", "--server", "--one-off", stdout=subprocess.DEVNULL)
    eventually(lambda: mesh["c"].host.run("ss -Hltn sport = 5201"), "iperf3 to listen")
    result = mesh["a"].host.run(f"iperf3 --json -B {mesh['a'].address} -c {mesh['c'].address} -t {SECONDS} {options}")
    server.wait()
    return json.loads(result)["end"]


def measure(batch_ms):
    with tempfile.TemporaryDirectory() as folder, Mesh(Path(folder), {"a-b": 1, "b-c": 1}, batch_ms=batch_ms) as mesh:
        mesh.start()
        pings = mesh["a"].host.run(f"ping -q -c 100 -i 0.013 -I {mesh['a'].address} {mesh['c'].address}")
        before = mesh["b"].status()
        payload = PACKET_BYTES - 28
        iperf3(mesh, f"--udp --length {payload} --bitrate {PPS * payload * 8} --pacing-timer 50")
        after = mesh["b"].status()
        packets = after["counters"]["packets_forwarded"] - before["counters"]["packets_forwarded"]
        cpu_us = (after["process"]["cpu_s"] - before["process"]["cpu_s"]) / packets * 1e6
        tcp = iperf3(mesh, "")["sum_received"]["bits_per_second"] / 1e6
        rtt = float(re.search(r"= [\d.]+/([\d.]+)/", pings)[1])
        verdicts = sum(len(router.events("excluded")) for router in mesh)
        return f"| {batch_ms} | {cpu_us:.1f} | {after['process']['rss_mb']:.0f} | {rtt:.2f} | {tcp:.0f} | {verdicts} |"


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    print("| batch_ms | transit CPU, µs a packet | transit RSS, MB | ping, ms | one TCP flow, Mbit/s | verdicts |")
    print("|---" * 6 + "|")
    for batch_ms in (0, 1, 5, 10):
        print(measure(batch_ms), flush=True)
