#!/usr/bin/env python3
"""What the control traffic of finished runs, simulated or real, was made of: for each router and second."""
import argparse
import json
from pathlib import Path
from typing import Any

# Datagrams and frames. What they leave of the control bytes is markers, and the framing of reports.
CARRIERS = ("chunks", "hellos", "link_probes", "greetings", "reports", "bare_frames")


def kinds_of(totals: dict[str, Any]) -> dict[str, tuple[int, int]]:
    """The count and the bytes of each kind. The bytes add up to `control_bytes`."""
    control = totals["control"]
    names = {name.rsplit(".", 1)[0] for name in control}
    kinds = {name: (control[f"{name}.count"], control[f"{name}.bytes"]) for name in names}
    carried = sum(size for name, (_, size) in kinds.items() if name in CARRIERS)
    messages = sum(size for name, (_, size) in kinds.items() if name not in CARRIERS)
    chunks, chunk_bytes = kinds.pop("chunks", (0, 0))
    kinds["headers of chunks"] = (chunks, chunk_bytes - messages)
    kinds["copies"] = (totals["copy_packet_hops"], totals["copy_bytes"])
    kinds["markers and framing"] = (0, totals["control_bytes"] - totals["copy_bytes"] - carried)
    return kinds


def show(folder: Path) -> None:
    run = json.loads((folder / "run.json").read_text())
    totals = json.loads((folder / "report.json").read_text())["totals"]
    routers = len(run["routers"])
    router_seconds = routers * run["duration_s"]
    rows = sorted(kinds_of(totals).items(), key=lambda row: -row[1][1])
    print(f"{str(folder):<32}{'count/s':>9}{'bytes/s':>9}{'each':>6}{'of data':>9}")
    for name, (count, size) in [*rows, ("all", (0, totals["control_bytes"]))]:
        if size:
            print(f"{name:<32}{count / router_seconds:9.1f}{size / router_seconds:9.0f}"
                  f"{size // count if count else '':>6}{size / max(1, totals['data_bytes']):9.3%}")
    print(f"{totals['signatures'] / router_seconds:.1f} signatures/s, "
          f"{totals['signature_checks'] / router_seconds:.1f} checks/s, "
          f"{totals['segments'] / routers:.0f} segments at the end\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", type=Path, help="the folders of the runs' records")
    for folder in parser.parse_args().runs:
        try:
            show(folder)
        except (OSError, KeyError, ValueError) as error:
            parser.error(f"{folder} is not a finished run of this version: {error}")


if __name__ == "__main__":
    main()
