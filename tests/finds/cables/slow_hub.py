"""A hub, z, with ten neighbours, each of which sends two streams through it, and ways to make it slow."""
import signal
import time
from pathlib import Path
from typing import Any

from cables_rig import HERE, Mesh, sh

SPOKES = "abcdefghij"


class Star(Mesh):
    """The streams have about 50 Mbit/s in all."""

    def __init__(self, **settings_of_hub: Any) -> None:
        super().__init__(*[(spoke + "z", 1000) for spoke in SPOKES], veth=True)
        sh(f"cc -O2 -shared -fPIC -o slow_reader.so {HERE}/slow_reader.c -ldl")
        self.environments["z"] = {"LD_PRELOAD": "./slow_reader.so"}
        self.keygen(edit=lambda file: file["routers"][-1]["settings"].update(settings_of_hub))
        self.boot()
        self.traffic(*[(spoke + SPOKES[(n + step) % 10], 250) for n, spoke in enumerate(SPOKES) for step in (1, 3)])

    def total_loss(self, since: float, until: float) -> float:
        return sum(self.loss(n, since, until) for n in range(20)) / 20

    def pause(self, seconds: float) -> None:
        self.processes["z"].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.processes["z"].send_signal(signal.SIGCONT)

    def slow_down(self, seconds: float, mbps: float = 0, stall: float = 0) -> None:
        Path("slowness").write_text(f"{mbps} {stall}")
        time.sleep(seconds)
        Path("slowness").unlink()
