"""A pytest plugin that imitates a crowded host: about every 1.5 s it stops one of a test's routers for 30 to 180 ms.

That is under the dead time, so every test should still pass. It is no part of the suite:

    PYTHONPATH=tests/e2e /usr/bin/python3 -m pytest -p pauses tests/e2e/test_whatif.py

A test that fails prints its pauses.
"""
import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest


def running_routers(folder: Path) -> Iterator[tuple[int, str]]:
    """Those that work in this folder, and that the test itself has not stopped."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, UnicodeError):
            program, *words = (process / "cmdline").read_text().split("\0")
            is_ours = Path(program).name.startswith("tallyd") and any(word.startswith(f"{folder}/") for word in words)
            if is_ours and (process / "stat").read_text().rsplit(")", 1)[1].split()[0] != "T":
                yield int(process.name), " ".join(words)


def pause_now_and_then(folder: Path, done: threading.Event) -> None:
    while not done.wait(random.uniform(0.5, 2.5)):
        if not (routers := list(running_routers(folder))):
            continue
        (pid, words), seconds = random.choice(routers), random.uniform(0.03, 0.18)
        print(f"{time.time():.3f}: paused for {seconds:.3f} s: {words}")
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(seconds)
            os.kill(pid, signal.SIGCONT)


@pytest.fixture(autouse=True)
def pauses(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    done = threading.Event()
    thread = threading.Thread(target=pause_now_and_then, args=(tmp_path_factory.getbasetemp(), done))
    thread.start()
    yield
    done.set()
    thread.join()
