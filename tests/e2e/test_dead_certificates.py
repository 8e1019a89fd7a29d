"""A certificate that is retired or disowned gives its prefixes to nobody:  a - b - c, and c has one more prefix."""
import contextlib
import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
import yaml
from known_bug import known_bug
from labs import tally
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Router
from test_learned_routes import await_next_look
from test_open_edges import answers

pytestmark = needs_root
PREFIX, CUSTOMER = "10.9.0.0/16", "10.9.0.5"


@pytest.fixture
def mesh(tmp_path: Path) -> Iterator[Mesh]:
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1}, routes=[], learn_routes=True) as mesh:
        yield mesh


def socket_of(router: Router) -> str:
    return f"--socket={router.folder / 'control.sock'}"


def is_routed(mesh: Mesh, prefix: str = PREFIX) -> bool:
    return prefix in mesh["a"].host.run("ip route show dev tally0")


def await_saved(mesh: Mesh) -> None:
    file = mesh["a"].state / "learned_routes"
    eventually(lambda: is_routed(mesh) and file.exists() and PREFIX in file.read_text(), "a to learn it")


def start_with_the_prefix(mesh: Mesh) -> None:
    mesh["c"].prefixes.append(PREFIX)
    mesh.start()
    await_saved(mesh)


def stop_c(mesh: Mesh) -> None:
    mesh["c"].kill()
    eventually(lambda: mesh["a"].status()["reachable_routers"] == 2, "a to miss c")


def revoke_c(mesh: Mesh, how: str = "--replace") -> None:
    mesh.keygen(how, "c")
    a = mesh["a"]
    assert a.ask("pardon", pardon=(mesh.folder / "pardons/c-2.pardon").read_bytes().hex()) == {}
    eventually(lambda: a.ask("signed")["pardons"] and a.status()["reachable_routers"] == 2, "a to hold the pardon")


def restart(*routers: Router) -> None:
    """Together, so that none remembers the certificate of c."""
    for router in routers:
        router.kill()
    for router in routers:
        router.start()


def test_a_retired_routers_routes_stay_until_a_reload(mesh: Mesh) -> None:
    start_with_the_prefix(mesh)
    mesh["b"].prefixes.append("10.20.0.0/16")
    mesh.keygen()  # while b may still keep its link to c, or the removal would end the route
    revoke_c(mesh, "--retire")
    stop_c(mesh)
    assert mesh["b"].ask("reload") == {}
    eventually(lambda: is_routed(mesh, "10.20.0.0/16"), "a to look again")
    assert is_routed(mesh)
    assert mesh["a"].ask("reload") == {}
    eventually(lambda: not is_routed(mesh), "the route to go")


def test_they_stay_though_the_edge_was_reloaded_before_the_pardon(mesh: Mesh) -> None:
    start_with_the_prefix(mesh)
    stop_c(mesh)
    assert mesh["a"].ask("reload") == {}
    await_next_look(mesh, "10.20.0.0/16")
    revoke_c(mesh)
    await_next_look(mesh, "10.21.0.0/16")
    assert is_routed(mesh)


def test_a_prefix_that_a_pardoned_router_keeps_outlasts_a_reload(mesh: Mesh) -> None:
    start_with_the_prefix(mesh)
    stop_c(mesh)
    revoke_c(mesh)
    assert mesh["a"].ask("reload") == {}
    await_next_look(mesh, "10.20.0.0/16")
    assert is_routed(mesh)


def test_it_outlasts_a_start_too_and_one_that_its_new_certificate_lacks_goes(mesh: Mesh) -> None:
    a, b, c = mesh
    start_with_the_prefix(mesh)
    stop_c(mesh)
    c.prefixes.remove(PREFIX)
    mesh.keygen()
    revoke_c(mesh)
    restart(a, b)
    with pytest.raises(pytest.fail.Exception):
        eventually(lambda: not is_routed(mesh), "the route to go", 35)  # the first review comes after 30 s
    c.start()
    eventually(lambda: not is_routed(mesh), "the route to go")
    assert is_routed(mesh, c.prefixes[0])


def remove_c(mesh: Mesh) -> None:
    stop_c(mesh)
    mesh.description["routers"].pop()
    mesh.description["links"].pop()
    mesh.keygen()
    assert mesh["b"].ask("reload") == {}


def test_a_removed_routers_routes_go_though_another_is_off(tmp_path: Path) -> None:
    """a has started again, and nobody has shown it the certificate of c."""
    with Mesh(tmp_path, {"a-b": 1, "a-d": 1, "b-c": 1}, routes=[], learn_routes=True) as mesh:
        start_with_the_prefix(mesh)
        mesh["d"].kill()
        remove_c(mesh)
        restart(mesh["a"], mesh["b"])
        with contextlib.suppress(pytest.fail.Exception):
            eventually(lambda: not is_routed(mesh), "the route to go", 40)  # the first review comes after 30 s
        is_left = is_routed(mesh)
        with known_bug("removed-edge-stays-routed"):
            assert not is_left


def test_they_go_after_a_start_at_which_nobody_has_its_certificate(mesh: Mesh) -> None:
    start_with_the_prefix(mesh)
    revoke_c(mesh, "--retire")
    stop_c(mesh)
    restart(mesh["a"], mesh["b"])
    assert is_routed(mesh), "c may have been brought back, and not yet be in reach"
    eventually(lambda: not is_routed(mesh), "the route to go", 90)


def test_a_removed_and_retired_routers_go_after_a_start_though_another_is_off(mesh: Mesh) -> None:
    start_with_the_prefix(mesh)
    remove_c(mesh)
    revoke_c(mesh, "--retire")
    mesh["b"].kill()
    restart(mesh["a"])
    eventually(lambda: not is_routed(mesh), "the route to go", 90)
    assert is_routed(mesh, mesh["b"].prefixes[0])


def test_a_file_without_credentials_is_read_and_gets_them_from_the_map(mesh: Mesh) -> None:
    start_with_the_prefix(mesh)
    a, file = mesh["a"], mesh["a"].state / "learned_routes"
    revoke_c(mesh, "--retire")
    stop_c(mesh)
    a.kill()
    lines = [[word for word in line.split() if "," not in word] for line in file.read_text().splitlines()]
    file.write_text("".join(" ".join(words) + "\n" for words in lines))
    a.start()
    assert is_routed(mesh)
    eventually(lambda: not is_routed(mesh), "the route to go", 90)


def test_a_disowned_prefix_goes_and_a_kept_one_stays(mesh: Mesh, tmp_path_factory: pytest.TempPathFactory) -> None:
    a, b, c = mesh
    mesh.keygen()
    thief = shutil.copytree(mesh.folder, tmp_path_factory.mktemp("thief"), dirs_exist_ok=True)
    true_certificate = (c.folder / "router.cert").read_bytes()
    mesh.start()
    c.prefixes.append(PREFIX)
    (thief / "mesh.yaml").write_text(yaml.safe_dump(mesh.description))
    tally("keygen", thief / "mesh.yaml", "--out", thief)
    shutil.copy(thief / "routers/c/router.cert", c.folder)
    assert c.ask("reload") == {}
    await_saved(mesh)
    stop_c(mesh)
    (c.folder / "router.cert").write_bytes(true_certificate)
    tally("key", "rotate", "--keys", mesh.folder, "--disown", "--despite-partition", socket_of(a), socket_of(b))
    b.kill()
    restart(a)
    eventually(lambda: not is_routed(mesh), "the forged route to go", 90)
    assert is_routed(mesh, b.prefixes[0])


def test_a_retired_routers_customers_may_enter_elsewhere_and_the_drops_add_up(mesh: Mesh) -> None:
    a, b, _ = mesh
    start_with_the_prefix(mesh)
    b.host.run(f"ip address add {CUSTOMER} dev lo")
    a.host.run(f"ip route add {CUSTOMER} via {b.address} dev tally0 onlink")
    stop_c(mesh)
    eventually(lambda: answers(b.host, b.address, a.address), "a to answer")
    assert not answers(b.host, CUSTOMER, a.address), "a router that is only down keeps its addresses"

    def balance() -> dict[str, int]:
        return dict(json.loads(tally("show", "drops", "--json", socket_of(a), check=False).stdout)["balance"][0])

    eventually(lambda: a.status()["counters"]["drops"]["spoofed"] > 0, "a to count them")
    eventually(lambda: balance()["unaccounted"] == 0, "the packets to add up")
    revoke_c(mesh, "--retire")
    eventually(lambda: answers(b.host, CUSTOMER, a.address), "a to answer the customer")


def test_a_pardoned_routers_addresses_stay_its_own_while_it_is_away(mesh: Mesh) -> None:
    a, b, _ = mesh
    start_with_the_prefix(mesh)
    b.host.run(f"ip address add {CUSTOMER} dev lo")
    a.host.run(f"ip route add {CUSTOMER} via {b.address} dev tally0 onlink")
    stop_c(mesh)
    revoke_c(mesh)
    eventually(lambda: answers(b.host, b.address, a.address), "a to answer")
    assert not answers(b.host, CUSTOMER, a.address)
