"""After a partition, the last seals of its two sides may differ until the next ones are made."""
import json
from typing import Any

import pytest
from labs import tally
from small_mesh import SmallMesh, mesh  # noqa: F401


@pytest.mark.parametrize("is_superseded", [False, True])
def test_two_last_seals_that_differ_are_a_dispute_unless_one_is_taken_back(
        mesh: SmallMesh, is_superseded: bool) -> None:  # noqa: F811
    def having_sealed(name: str, **seal: Any) -> Any:
        return mesh.liar(name, lambda request, reply: reply.update(seal) if request["command"] == "status" else None)

    one = having_sealed("a", sealed_epoch=5, sealed_set="one", seal_superseded=is_superseded)
    other = having_sealed("b", sealed_epoch=5, sealed_set="another")
    answer = tally("agree", "--json", *mesh.sockets(one, other, *"cdexy"), check=False)
    assert json.loads(answer.stdout)["disputed_epochs"] == ([] if is_superseded else [5])
