#!/usr/bin/python3
"""One router on one core beside a bare UDP relay, and auditing's share of its CPU.

Needs 8 cores, and for the share root and perf. On a busy machine, run it under `chrt -f 1`.
Exits with 1 if a target is missed.
"""
import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
from collections import Counter

import programs
import runs

LEAST_RATE = 0.5
MOST_SHARE = 0.25
LEAST_BUSY = 0.8  # or something other than the relay set the rate
PPS = 20000
SIZES = {"64": [64], "IMIX": [40] * 7 + [576] * 4 + [1400], "1,400": [1400]}
DATAGRAMS = [1572, 8972]  # the first is about the least that holds a 1,400-byte packet on the longest route
PAIRS = 3  # of a source and a sink: an ingress is slower than a transit router, so one cannot keep it busy
AUDITING = re.compile(r"audit::|steer::|PairKey|wire::Report|UniversalHash|PrivateHash|ShortMac|^ghash|siphash")

PREAMBLE = """# One router on one core

From `bench/relay.py`, on an {processor}, over loopback. The router is tallyd's own `Daemon`, in transit, with auditing
on. The bare relay has the same socket, `recvmmsg` and `sendmmsg` batches and shared datagrams, and only moves each
packet into the datagram for its next hop. IMIX is 7:4:1 of 40, 576 and 1,400 bytes.

## Packets a second

The two take turns, {repeats} times each: the median, and the range. Sources keep a window of packets in flight, so none
is lost; "busy" is how much of its core the relay used. The target is {least:.0%}. A row is void if a relay was
left idle, as on a busy machine. The load average was {load:.0f}, on {cores} cores.

"""


def measure(relay, sizes, *options):
    return json.loads(programs.output("relay", relay, "--sizes", *SIZES[sizes], *options))


def median(results, figure):
    return statistics.median(result[figure] for result in results)


def spread(results):
    rates = [result["packets_per_s"] / 1000 for result in results]
    return f"{statistics.median(rates):,.0f} ({min(rates):,.0f} to {max(rates):,.0f})"


def judged(is_met):
    return "met" if is_met else "missed"


def rate_row(sizes, datagram, repeats):
    options = ["--pairs", PAIRS, "--datagram-bytes", datagram, "--seconds", 2]
    bare, router = zip(*([measure(relay, sizes, *options) for relay in ("bare", "router")] for _ in range(repeats)))
    ratio = median(router, "packets_per_s") / median(bare, "packets_per_s")
    busy = [median(bare, "busy"), median(router, "busy")]
    verdict = judged(ratio >= LEAST_RATE) if min(busy) >= LEAST_BUSY else "void"
    return [sizes, datagram, spread(bare), spread(router), f"{ratio:.0%}", "{:.0%}, {:.0%}".format(*busy), verdict]


def delay_row(sizes, relay, repeats):
    options = ["--pps", PPS, "--datagram-bytes", DATAGRAMS[0], "--seconds", 1]
    through, direct = zip(*([measure(relay, sizes, *options, *way) for way in ([], ["--direct"])] for _ in range(repeats)))
    pairs = [(median(through, figure), median(direct, figure)) for figure in ("p50_us", "p99_us")]
    return [sizes, relay, *(f"{longer - shorter:.0f} ({longer:.0f} - {shorter:.0f})" for longer, shorter in pairs)]


def samples(batch_ms):
    """Each as the name of its thread, and the functions on its stack."""
    command = [programs.program("relay"), "router", "--sizes", *SIZES["IMIX"], "--pps", PPS, "--batch-ms", batch_ms,
               "--datagram-bytes", DATAGRAMS[0], "--seconds", 15]
    with tempfile.NamedTemporaryFile() as data:
        record = ["perf", "record", "-e", "cpu-clock", "-F", 2999, "-D", 3000, "--call-graph", "dwarf,4096", "-N", "-o"]
        subprocess.run([*map(str, record), data.name, *map(str, command)], capture_output=True, check=True)
        script = ["perf", "script", "-i", data.name, "-F", "comm,ip,sym", "--no-inline"]
        text = subprocess.run(script, capture_output=True, text=True, check=True).stdout
    for thread, *frames in (sample.splitlines() for sample in text.strip().split("\n\n")):
        yield thread.strip(), [frame.strip().partition(" ")[2] for frame in frames]


def share_rows(batch_ms):
    taken, auditing = Counter(), Counter()
    for thread, functions in samples(batch_ms):
        taken[thread] += 1
        auditing[thread] += any(map(AUDITING.search, functions))
    for role in ("ingress", "transit", "egress"):
        share = auditing[role] / taken[role]
        yield [batch_ms or "none", role, taken[role], f"{share:.1%}", judged(share <= MOST_SHARE)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    rates = [rate_row(sizes, datagram, args.repeats) for datagram in DATAGRAMS for sizes in SIZES]
    delays = [delay_row(sizes, relay, args.repeats) for sizes in SIZES for relay in ("bare", "router")]
    shares = [row for batch_ms in (0, 5) for row in share_rows(batch_ms)]
    print(
        PREAMBLE.format(processor=programs.processor(), repeats=args.repeats, least=LEAST_RATE,
                        load=os.getloadavg()[0], cores=os.cpu_count())
        + runs.table(["packets", "datagrams", "bare, thousands", "router, thousands", "router / bare", "busy", "target"], rates)
        + f"\n## Delay added\n\nMicroseconds at {PPS:,} packets/s with no batching timer: the percentile of the delay "
        "from source to sink through the relay, less the same percentile without it.\n\n"
        + runs.table(["packets", "relay", "p50", "p99"], delays)
        + f"\n## Auditing's share of CPU\n\nAt {PPS:,} IMIX packets/s, by `perf record -e cpu-clock`, kernel included: "
        "the samples with the packet log, a tally, a report, a seal or the steering loop on the stack. The ends have no "
        f"TUN device here, which makes their share look larger. The target is {MOST_SHARE:.0%}.\n\n"
        + runs.table(["batch_ms", "role", "samples", "auditing", "target"], shares))
    return any(row[-1] != "met" for row in rates + shares)


if __name__ == "__main__":
    sys.exit(main())
