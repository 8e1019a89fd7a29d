#!/usr/bin/python3
"""What any routing could have given the streams of a run, by linear programming.

Use it before changing a check that a run fails: the check asks too much only if it asks more than these shares.

  bench/bound.py runs/failed --at 41      with the faults and surges of second 41; attackers carry no transit

  alone      the most of the stream that could arrive, if nothing else were sent
  streams    its max-min fair share among the streams, if the background were dropped
  everyone   its max-min fair share among all traffic: more would have to be taken from one that has no more
"""
import argparse
import json
from pathlib import Path

import numpy as np

import fluid
import runs


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", type=Path, help="the folder of a run's records")
    parser.add_argument("--at", type=float, help="a second of the scenario (default: no faults)")
    parser.add_argument("--without", nargs="*", default=[], metavar="ROUTER", help="others that carry no transit")
    parser.add_argument("--total", action="store_true", help="only the loss of all traffic, which is quick on any mesh")
    args = parser.parse_args()
    mesh = fluid.read(args.run, args.at)
    mesh.no_transit |= {mesh.names.index(name) for name in args.without}
    least, reached = fluid.least_loss(mesh)
    print(f"All traffic: shortest paths lose {fluid.loss_on_shortest_paths(mesh):.1%}. "
          f"No routing loses less than {least:.1%}, and one loses {reached:.1%}.")
    figures = json.loads((args.run / "report.json").read_text())["figures"]
    lately = f", and {figures['final_loss']:.1%} in its last 10 s" if "final_loss" in figures else ""
    print(f"The run lost {figures['total_loss']:.1%}{lately}.\n")
    if args.total or not mesh.streams:
        return
    background = {pair: (*pair, mesh.background[pair]) for pair in zip(*np.nonzero(mesh.background))}
    among_streams, among_all = (fluid.fairest_shares(mesh, {**mesh.streams, **others}) for others in ({}, background))
    shares = {name: (fluid.fairest_shares(mesh, {name: stream})[name], among_streams[name], among_all[name])
              for name, stream in mesh.streams.items()}
    print(runs.table(["stream", "alone", "streams", "everyone"], [[n, *(f"{s:.1%}" for s in own)] for n, own in shares.items()]))


if __name__ == "__main__":
    main()
