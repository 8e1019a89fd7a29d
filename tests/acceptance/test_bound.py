"""The least loss of any routing, which the benchmarks print beside a run's own."""

import sys
from pathlib import Path

import pytest

np = pytest.importorskip("numpy")
pytest.importorskip("scipy")
sys.path.append(str(Path(__file__).resolve().parents[2] / "bench"))

import fluid  # noqa: E402

pytestmark = pytest.mark.skipif(not fluid.SOLVER.exists(), reason="the benchmarks are not built")


def diamond(no_transit):
    """0 sends 10 Mbit/s to 3. The shortest way, by 1, carries 2 of them, and that by 2 carries 5."""
    demand = np.zeros((4, 4))
    demand[0, 3] = 10
    return fluid.Mesh(list("abcd"), tails=np.array([0, 1, 0, 2]), heads=np.array([1, 3, 2, 3]),
                      costs=np.array([1.0, 1, 5, 5]), capacities=np.array([2.0, 9, 9, 5]), background=demand,
                      no_transit=no_transit)


@pytest.mark.parametrize("no_transit, loss", [(set(), 0.3), ({1}, 0.5), ({2}, 0.8), ({1, 2}, 1), ({0, 3}, 0.3)])
def test_the_least_loss_lies_between_two_close_figures(no_transit, loss):
    least, reached = fluid.least_loss(diamond(no_transit))
    assert loss - 0.005 <= least <= loss + 1e-6
    assert loss - 1e-6 <= reached <= loss + 0.005
