#!/usr/bin/python3
"""Route tallies beside keyed sums, full sets and sketches."""
import argparse

import programs
import runs

PREAMBLE = """# Five ways to account for packets

From `bench/tallies.py`, on one core of an {processor}. One route of six routers, k = 2, 400-byte packets, an interval
of 2 s, and loss from the third router's queue. CPU (the best of five runs), memory and signatures are sums over all six
routers; CPU leaves out the signatures. Bytes are control bytes for each data byte. "Exact" says that the design
accounted for every lost packet and no other.

"""

if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    print(PREAMBLE.format(processor=programs.processor()) + programs.output("tallies"))
