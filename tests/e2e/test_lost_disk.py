"""What only one router has stored, after that router has lost its disk."""

import shutil

from known_bug import known_bug
from labs import tally
from test_resume import Line, line  # noqa: F401


def test_a_lasting_drain_outlasts_the_routers_disk(line: Line) -> None:  # noqa: F811
    line.bring_up("abc")
    tally("drain", "--keep", *line.sockets("b"))
    assert line.status("b")["drained"]
    line.switch_off("b")
    shutil.rmtree(line.folder / "b/state")
    line.start("b")
    line.await_seals("b")
    with known_bug("lost-disk-ends-a-drain"):
        assert line.status("b")["drained"]
