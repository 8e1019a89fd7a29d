"""Gives each host of a test clocks of its own, so that no test depends on this machine's NTP, or touches its clock.

The wall clock is clock.c. The monotonic clocks are the kernel's, in a time namespace.
"""

import functools
import os
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path

Word = str | Path
ONE_WORKSHOP = threading.Lock()  # or threads would each make one, and all but the last be removed while in use


@functools.cache
def workshop() -> "tempfile.TemporaryDirectory[str]":
    """Holds the library and the clocks until this process ends. Programs of any user may read it."""
    folder = tempfile.TemporaryDirectory(prefix="tallymesh-clocks-")
    library = Path(folder.name, "clock.so")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock.c")], check=True)
    for path in (library, library.parent):
        path.chmod(0o755)
    return folder


class Machine:
    """At first it has been up for as long as the real one, and NTP keeps its clock right. `mark` is its router's."""

    is_container = False  # whose reboot leaves the kernel, and so the monotonic clocks, running

    def __init__(self, mark: Path) -> None:
        self.mark = mark
        self.boot: list[str] = []
        self.has_history = False  # its router has had one since the last reboot
        with ONE_WORKSHOP:
            descriptor, self.clock = tempfile.mkstemp(dir=workshop().name)
        os.fchmod(descriptor, 0o644)
        os.close(descriptor)
        self.set_clock(synchronised=True)

    def set_clock(self, error_s: float = 0, *, synchronised: bool, writes_rtc: bool = True) -> None:
        """Running programs see it at once. A clock that is wrong and synchronised has a wrong time server.
        Unless its time service `writes_rtc`, it keeps the flag STA_UNSYNC set, as chrony does without rtcsync."""
        with open(self.clock, "r+b") as file:
            file.write(struct.pack("qqq", round(error_s * 1e9), synchronised, writes_rtc))

    def reboot(self) -> None:
        """The mark is gone, and the monotonic clocks begin below 1 s. End its programs first, and see to its disk."""
        self.mark.unlink(missing_ok=True)
        self.has_history = False
        if self.is_container:
            return
        rights = [] if os.geteuid() == 0 else ["--map-current-user"]
        awake, up = (int(time.clock_gettime(clock)) for clock in (time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME))
        self.boot = ["unshare", *rights, "--time", f"--monotonic={-awake}", f"--boottime={-up}"]

    def command(self, *words: Word) -> list[Word]:
        """The same command on this host, in one process. It may preload more, by `env LD_PRELOAD=...`."""
        self.has_history |= self.mark.exists()
        library = Path(workshop().name, "clock.so")
        rest = [f"{word}:{library}" if str(word).startswith("LD_PRELOAD=") else word for word in words]
        return [*self.boot, "env", f"LD_PRELOAD={library}", f"MACHINE_CLOCK={self.clock}", *rest]
