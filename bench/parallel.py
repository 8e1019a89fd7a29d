#!/usr/bin/python3
"""One TCP flow over one circuit, over two, over two of which one is cut, and over a bundle of two.

Two plain tallyd routers in network namespaces, whose cables are shaped. Exits 1 unless two circuits carry 1.8 times
what one does, and the cut gives no verdict and fails no link. Needs root.
"""
import argparse
import os
import sys
import tempfile
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "e2e"))
from circuits import Pair  # noqa: E402


def measure(options: argparse.Namespace, cables: int, source_ports: int = 0,
            is_cut: bool = False) -> tuple[float, int, list[str]]:
    """Mbit/s, link failures and verdicts."""
    with tempfile.TemporaryDirectory() as folder, Pair(Path(folder), cables, options.mbps, source_ports) as mesh:
        mesh.start()
        if is_cut:
            threading.Timer(1 + options.seconds / 2, mesh.cut, [0]).start()
        mbps = mesh.tcp_mbps(options.seconds)
        if is_cut:
            mbps = mesh.tcp_mbps(2 * options.seconds)
        return mbps, mesh.link_at("a")["failures"], sorted({id for router in mesh for id in router.excluded()})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--mbps", type=int, default=1000, help="of each cable (default 1000)")
    parser.add_argument("--seconds", type=int, default=8, help="of each measurement (default 8)")
    options = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("network namespaces need root; run this with sudo")
    rows = {"one circuit": measure(options, 1), "two circuits": measure(options, 2),
            "after one is cut under full load": measure(options, 2, is_cut=True),
            "a bundle of two, 256 source ports": measure(options, 2, source_ports=256)}
    one = rows["one circuit"][0]
    print("| link | Mbit/s | against one | link failures | verdicts |\n|---|---|---|---|---|")
    for name, (mbps, failures, verdicts) in rows.items():
        print(f"| {name} | {mbps:.0f} | {mbps / one:.2f} | {failures} | {' '.join(verdicts) or 'none'} |")
    is_calm = not any(failures or verdicts for _, failures, verdicts in rows.values())
    return 0 if is_calm and rows["two circuits"][0] >= 1.8 * one else 1


if __name__ == "__main__":
    sys.exit(main())
