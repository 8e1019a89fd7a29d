"""A customer's complaint, as docs/operate/troubleshooting.md answers it: the ingress's figures against iperf3's."""
import contextlib
import json
import shutil
import socket
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from labs import tally
from namespaces import eventually, needs_root
from plain_mesh import Mesh, Router, Stream
from test_flooded_egress import slow_the_host

pytestmark = needs_root


def explain(router: Router, customer: str, *words: str) -> str:
    """One router cannot know that a customer has sent nothing."""
    said = tally("explain", "--customer", customer, *words, f"--socket={router.folder / 'control.sock'}", check=False)
    if "--json" in words:
        is_empty = not any(json.loads(said.stdout)[key] for key in ("sent", "lost", "unreported"))
    else:
        is_empty = "have none of it" in said.stdout
    assert said.returncode == (3 if is_empty else 0), said.stderr
    return said.stdout


def figures(router: Router, customer: str, *words: str) -> dict:
    return json.loads(explain(router, customer, "--json", *words))


def metrics(router: Router) -> dict[str, float]:
    lines = router.host.run("curl -s --noproxy '*' 127.0.0.1:9475/metrics").splitlines()
    return {line.rpartition(" ")[0]: float(line.split()[-1]) for line in lines if not line.startswith("#")}


@pytest.fixture
def row(tmp_path):
    with Mesh(tmp_path, {"a-b": 1, "b-c": 1, "c-z": 1}, metrics="127.0.0.1:9475") as mesh:
        mesh.description["links"][1]["capacity_mbps"] = 8
        mesh.entry("a")["settings"] = {"customers": {"acme": ["10.1.7.0/24"]}}
        mesh["a"].host.run("ip address add 10.1.7.2 dev lo")
        mesh.start()
        yield mesh


def test_after_a_restart_the_ingress_gives_the_loss_that_iperf3_saw_and_the_link(row):
    a, z = row["a"], row["z"]
    z.host.start("iperf3", "-s", "-1", "-B", z.address, stdout=subprocess.DEVNULL)
    eventually(lambda: z.host.run("ss -Hltn sport = 5201"), "iperf3 to listen")
    end = json.loads(a.host.run(f"iperf3 -J -c {z.address} -B 10.1.7.2 -u -b 11M -l 1300 -w 200K -t 8"))["end"]
    sent = end["sum_sent"]["bytes"] // 1300
    lost = sent - end["sum_received"]["bytes"] // 1300
    assert lost > sent / 5
    eventually(lambda: all(one["pending"] == 0 for one in a.status(full=True)["tallies"]), "the last reports")
    series = metrics(a)
    a.process.terminate()
    assert a.process.wait(10) == 0
    a.start()

    answer = figures(a, "acme", "--since", "1h")
    print(end["sum_received"], sent, lost, explain(a, "acme"))
    assert answer["lost"] / answer["sent"] == pytest.approx(end["sum_received"]["lost_percent"] / 100, abs=0.01)
    assert answer["sent"] == pytest.approx(sent, rel=0.01)
    assert (answer["losses"][0]["cause"], answer["losses"][0]["place"]) == ("congestion", ["b", "c"])
    assert "on a full link, b > c" in explain(a, "acme")
    congestion = series['tallymesh_customer_lost_packets_total{customer="acme",cause="congestion"}']
    assert congestion == answer["losses"][0]["lost"]
    assert series['tallymesh_customer_sent_packets_total{customer="acme"}'] == pytest.approx(sent, rel=0.01)
    round_trips = [series[f'tallymesh_egress_round_trip_seconds_{part}{{egress="z"}}'] for part in ("sum", "count")]
    assert 0.002 < round_trips[0] / round_trips[1] < 1
    assert figures(a, "acme", "--since", "2h", "--until", "1h")["sent"] == 0
    assert "What a customer 'acne' sent" in explain(a, "acne")


def test_counts_reach_the_disk_by_themselves_and_outlast_a_kill(row):
    a = row["a"]
    a.host.run(f"ping -c 5 -i 0.01 -I 10.1.7.2 {row['z'].address}")
    eventually(lambda: any(b"acme" in file.read_bytes() for file in a.state.glob("*.counts")),
               "the counts to be written")
    a.kill()
    a.start()
    assert 0 < figures(a, "acme")["sent"] <= 5


def test_counts_that_cannot_be_written_cost_no_traffic_and_the_answer_says_so(row):
    a = row["a"]
    a.kill()
    a.host.run(f"mount -t tmpfs -o size=8m tmpfs {a.state}")  # the ledger needs that room
    a.start()
    row.converge()
    with Stream(a, row["z"]) as stream:
        assert "could not be written" in explain(a, "other")
        stream.flows()
    stream.assert_nothing_lost()


def send_as_acme(ingress: Router, egress: Router, packets: int) -> None:
    with ingress.host.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
        out.bind(("10.1.7.2", 0))
        for _ in range(packets):
            out.sendto(b"acme", (egress.address, 9))


def count_arrivals(egress: Router) -> Callable[[], int]:
    chain = "type filter hook prerouting priority -400; udp dport 9 counter;"
    egress.host.run(f"nft 'add table ip seen; add chain ip seen in {{ {chain} }}'")
    return lambda: int(egress.host.run("nft list table ip seen").partition("counter packets")[2].split()[0])


def test_what_the_host_drops_before_a_stalled_ingress_reads_it_is_in_the_answer(row):
    a, z = row["a"], row["z"]
    arrived = count_arrivals(z)
    a.pause()
    send_as_acme(a, z, 10_000)
    a.resume()

    def is_complete() -> bool:
        answer = figures(a, "acme")
        return answer["sent"] + answer["unread"] >= 10_000 and \
            answer["lost"] + answer["unreported"] + answer["unread"] >= 10_000 - arrived()

    eventually(is_complete, "the answer to allow for every packet that was lost")
    a.process.terminate()
    assert a.process.wait(10) == 0
    a.start()
    answer, said = figures(a, "acme"), " ".join(explain(a, "acme").split())
    print(explain(a, "acme"))
    assert answer["sent"] + answer["unread"] == pytest.approx(10_000, abs=10) and answer["unread"] > 5000
    assert f"Hosts dropped {answer['unread']} more, and cannot tell whose" in said
    assert f"Unread {answer['unread']} at a:" in said
    assert figures(a, "acme", "--since", "2h", "--until", "1h")["unread"] == 0


@pytest.mark.parametrize("named_at", ["az", "a"])
def test_what_an_egress_drops_for_its_host_is_in_the_answer_and_by_name_if_it_knows_that(tmp_path, named_at):
    with Mesh(tmp_path, {"a-z": 1}, dead_time_ms=2000) as mesh:
        a, z = mesh
        for name in named_at:
            mesh.entry(name)["settings"] = {"customers": {"acme": ["10.1.7.0/24"]}}
        a.host.run("ip address add 10.1.7.2 dev lo")
        slow_the_host(z)
        arrived = count_arrivals(z)
        mesh.start()

        def dropped() -> int:
            return z.status()["process"]["kernel_drops"]["egress_drop"]

        eventually(lambda: send_as_acme(a, z, 3000) or dropped() > 1000, "the egress to drop packets")
        with Stream(a, z):  # behind all of those
            both = f"--socket={z.folder / 'control.sock'}"
        answer, said = figures(a, "acme", both), " ".join(explain(a, "acme", both).split())
        named = sum(loss["lost"] for loss in answer["losses"] if loss["cause"] == "egress")
        assert named + answer["undelivered"] == dropped()
        if "z" in named_at:
            assert 1000 < named <= answer["sent"] - arrived() and f"{named} lost at the egress z" in said
            assert explain(z, "acme").startswith(f"acme lost {named} packets from")
        else:
            assert named == 0 and f"Undelivered {dropped()} at z" in said
        assert "Whose packets any other router drops as an egress" in " ".join(explain(a, "acme").split())
        assert "%" not in explain(z, "acme")  # an egress cannot know how many were sent


Customers = dict[str, list[str]]
ACME = {"acme": ["10.1.0.1/32"]}
RETAIL = {"retail": ["10.1.0.0/16"]}


@contextlib.contextmanager
def refusing_fifty_of_acmes(folder: Path, at_the_ingress: Customers,
                            at_the_egress: Customers) -> Iterator[tuple[Router, Router, str]]:
    """The ingress, the egress, and the option that asks the egress too."""
    with Mesh(folder, {"a-z": 1, "z-n": 1}, dead_time_ms=2000, routes=["10.0.0.0/8", "198.18.2.0/24"]) as mesh:
        a, z, _ = mesh
        mesh.entry("a")["settings"] = {"customers": at_the_ingress}
        mesh.entry("z")["settings"] = {"customers": at_the_egress, "routes": ["10.0.0.0/8"]}
        mesh.entry("n")["settings"] = {"routes": ["10.0.0.0/8"]}
        mesh.entry("z")["prefixes"].append("198.18.2.0/24")
        mesh.start()
        with a.host.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            out.bind((a.address, 0))
            for _ in range(50):
                out.sendto(b"to a neighbour's end of a wire, which the egress refuses", ("198.18.2.2", 9))
        eventually(lambda: figures(a, "acme")["undelivered"] == 50, "the egress's report")
        yield a, z, f"--socket={z.folder / 'control.sock'}"


@pytest.mark.parametrize("prefix", ["0.0.0.0/0", "10.0.0.0/8"])
def test_an_egress_lays_no_drop_to_its_customer_whose_prefix_covers_the_sender(tmp_path: Path, prefix: str) -> None:
    with refusing_fifty_of_acmes(tmp_path, ACME, {"upstream": [prefix]}) as (a, z, both):
        told = figures(a, "acme", both)["undelivered"], figures(z, "upstream")["lost"]
        assert told == (50, 0)


@pytest.mark.parametrize("at_the_egress, expected", [(RETAIL | ACME, [(50, 0), (0, 0)]), (RETAIL, [(0, 50), (0, 50)])],
                         ids=["both named", "only the wider"])
def test_nor_to_one_within_which_the_ingress_has_another(tmp_path: Path, at_the_egress: Customers,
                                                         expected: list[tuple[int, int]]) -> None:
    with refusing_fifty_of_acmes(tmp_path, RETAIL | ACME, at_the_egress) as (a, _, both):
        asked = (tally("explain", "--json", "--customer", name, f"--socket={a.folder / 'control.sock'}", both,
                       check=False) for name in ("acme", "retail"))
        answers = [json.loads(said.stdout) for said in asked]
        assert [(answer["lost"], answer["undelivered"]) for answer in answers] == expected


@pytest.mark.parametrize("named_at_the_egress", [{}, {"bolt": ACME["acme"], "acme": ["10.1.0.2/32"]}],
                         ids=["unnamed", "as-another"])
def test_what_an_egress_dropped_outlasts_its_disk(tmp_path: Path, named_at_the_egress: Customers) -> None:
    with refusing_fifty_of_acmes(tmp_path, ACME, named_at_the_egress) as (a, z, both):
        assert figures(a, "acme", both)["undelivered"] == (0 if named_at_the_egress else 50)
        z.kill()
        shutil.rmtree(z.state)
        z.start()
        answer = figures(a, "acme", both)
        assert answer["undelivered"] == 50
        assert [one["kept_from"] > answer["since"] for one in answer["ingresses"] if one["router"] == "z"] == [True]


@pytest.mark.parametrize("prefix, named", [("203.0.113.0/25", 50), ("203.0.0.0/8", 0)])
def test_of_a_source_that_is_certified_to_nobody_it_goes_by_its_hosts_route(
    tmp_path: Path, prefix: str, named: int
) -> None:
    with Mesh(tmp_path, {"a-z": 1, "z-n": 1}, dead_time_ms=2000) as mesh:
        a, z, _ = mesh
        mesh.entry("z")["settings"] = {"customers": {"acme": [prefix]}}
        mesh.start()
        a.host.run(f"ip address add 203.0.113.9 dev lo; ip route add 198.18.2.2 via {z.address}")
        z.host.run(f"ip route add 203.0.113.0/24 via {a.address}")
        eventually(lambda: a.egress_for("198.18.2.2") == "z" and z.egress_for("203.0.113.9") == "a", "the routes")
        with a.host.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            out.bind(("203.0.113.9", 0))
            for _ in range(50):
                out.sendto(b"to a neighbour's end of a wire, which the egress refuses", ("198.18.2.2", 9))
        eventually(lambda: z.status()["process"]["kernel_drops"]["unfit_for_host"] == 50, "the drops")
        answer = figures(z, "acme")
        assert (answer["lost"], answer["undelivered"]) == (named, 50 - named)


@pytest.mark.parametrize("upstream", [[], ["0.0.0.0/0", "::/0"]], ids=["alone", "beside-a-default-prefix"])
def test_what_a_host_says_to_its_own_link_is_no_customers_loss(tmp_path: Path, upstream: list[str]) -> None:
    with Mesh(tmp_path, {"a-z": 1}, dead_time_ms=2000) as mesh:
        a, z = mesh
        z.prefixes.extend(upstream)
        mesh.start()
        a.host.run("for all in ff02::1 224.0.0.1; do ping -c 1 -W 0.1 -I tally0 $all || true; done")
        with Stream(a, z) as stream:  # behind those
            pass
        stream.assert_nothing_lost()
        answer = figures(a, "other")
        assert (answer["sent"], answer["lost"]) == (stream.sent, 0)
        assert a.status()["counters"]["drops"]["no_route"] >= 2


def test_an_ingress_that_is_asked_alone_counts_what_its_egress_dropped(tmp_path: Path) -> None:
    with Mesh(tmp_path, {"a-z": 1}, dead_time_ms=2000, customers={"acme": ["10.1.7.0/24"]}) as mesh:
        a, z = mesh
        a.host.run("ip address add 10.1.7.2 dev lo")
        slow_the_host(z)
        mesh.start()
        eventually(lambda: send_as_acme(a, z, 3000) or z.status()["process"]["kernel_drops"]["egress_drop"] > 1000,
                   "the egress to drop packets")
        with Stream(a, z):  # behind all of those
            eventually(lambda: figures(a, "acme")["undelivered"] > 1000, "the egress's reports")
        alone = figures(a, "acme")
        assert alone["sent"] > 1000 and alone["undelivered"] <= z.status()["process"]["kernel_drops"]["egress_drop"]
        assert "at z (as a has heard)" in explain(a, "acme")
        both = figures(a, "acme", f"--socket={z.folder / 'control.sock'}")
        assert both["undelivered"] == 0 and both["lost"] > 1000
