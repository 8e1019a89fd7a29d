#!/usr/bin/python3
"""What each way of fingerprinting a packet costs."""
import argparse
import json
from collections import defaultdict

import programs
import runs

REPEATS = 7


def main():
    argparse.ArgumentParser(description=__doc__).parse_args()
    options = ["--benchmark_format=json", f"--benchmark_repetitions={REPEATS}", "--benchmark_min_time=0.1",
               "--benchmark_enable_random_interleaving", "--benchmark_filter=/(64|400|1400)$"]
    times = defaultdict(dict)
    for result in json.loads(programs.output("digest", *options))["benchmarks"]:
        if result.get("aggregate_name") == "median":
            name, size = result["run_name"].split("/")
            times[name.replace("_", " ")][int(size)] = result["cpu_time"]
    sizes = sorted(next(iter(times.values())))
    print(
        "# Fingerprinting a packet\n\n"
        f"From `bench/digest.py`, on one core of an {programs.processor()}: nanoseconds for a packet in the cache "
        f"and its 36-byte header, the median of {REPEATS}.\n\n"
        + runs.table(["hash", *(f"{size} bytes" for size in sizes)],
                     [[name, *(f"{row[size]:.0f}" for size in sizes)] for name, row in sorted(times.items())]))


if __name__ == "__main__":
    main()
