"""A router that may lack verdicts says so, or gives none, whichever way it is asked. What it has known, it keeps."""
import json
import shutil
import socket
import urllib.request

import pytest
import yaml
from labs import Lab, scenario_file, tally, wait_until
from plain_mesh import ask
from small_mesh import Signer, mesh, pb  # noqa: F401

VERDICT_SERIES = ["tallymesh_exclusions", "tallymesh_excluded_segments", "tallymesh_too_many_faulty", "tallymesh_convicted"]


def start_with_metrics(mesh, name):
    """Returns a function that scrapes it."""
    file = mesh.folder / name / "tallyd.yaml"
    config = yaml.safe_load(file.read_text())
    with socket.socket() as probe:
        probe.bind((config["listen"].split(":")[0].replace("0.0.0.0", "127.0.0.1"), 0))
        address = "%s:%d" % probe.getsockname()
    file.write_text(yaml.safe_dump(config | {"metrics": address}))
    mesh.start(name)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return lambda: direct.open(f"http://{address}/metrics", timeout=30).read().decode()


@pytest.mark.parametrize("company", ["", "d"], ids=["alone", "with another empty disk"])
def test_an_empty_disk_gives_no_verdicts_until_it_meets_the_mesh(mesh, company):
    mesh.plant("e")
    mesh.await_blame("convicted:e")
    for name in "abcdexy":
        mesh.kill(name)
    for name in "c" + company:
        shutil.rmtree(mesh.folder / name / "state")
    scrape = start_with_metrics(mesh, "c")
    for name in company:
        mesh.start(name)
        wait_until(lambda: mesh.status("c")["links_up"] == 1)

    assert mesh.status("c")["state"] == "catching_up"
    assert "not caught up" in ask(mesh.socket("c"), "evidence", id="convicted:e")["error"]
    for words in (["explain"], ["show", "exclusions"], ["show", "links"], ["path", "c", "d"]):
        result = tally(*words, *mesh.sockets("c"), check=False)
        assert result.returncode != 0 and "not caught up" in result.stderr, words
    text = scrape()
    assert 'tallymesh_router_state{state="catching_up"} 1' in text and "tallymesh_alarms_total" in text
    assert [name for name in VERDICT_SERIES if name in text] == []

    for name in "abxy":
        mesh.start(name)
    wait_until(lambda: mesh.status("c")["state"] == "running")
    assert 'tallymesh_convicted{culprit="e"} 1' in scrape()


@pytest.mark.usefixtures("either_reboot")
def test_a_router_that_waits_exports_only_the_blame_that_is_new_since_its_start(mesh):
    mesh.plant("e")
    mesh.await_blame("convicted:e")
    (old,) = mesh.status("c")["exclusions"]
    wait_until(lambda: mesh.status("c")["sealed_epoch"] > old["epoch"])
    for name in "abcdexy":
        mesh.switch_off(name)
    scrape = start_with_metrics(mesh, "c")
    mesh.plant("x")
    mesh.await_blame("convicted:e", "convicted:x", at="c")
    text = scrape()
    assert 'tallymesh_router_state{state="catching_up"} 1' in text and 'tallymesh_convicted{culprit="x"} 1' in text
    assert 'culprit="e"' not in text and 'verdict="lossy"' not in text
    answer = tally("show", "exclusions", *mesh.sockets("c"), check=False)
    assert answer.returncode != 0 and "has stored convicted:x since its start" in answer.stderr


def test_a_router_whose_disk_works_again_is_behind_until_it_has_met_a_neighbour(tmp_path):
    with Lab(scenario_file(tmp_path), tmp_path / "lab") as lab:
        lab.do({"partition": ["f"]})
        lab.do({"disk_full": ["f"], "for_s": 8})
        wait_until(lambda: lab.status("f")["state"] == "failed")
        wait_until(lambda: lab.status("f")["state"] != "failed")
        assert lab.status("f")["state"] == "catching_up"


def test_explain_still_names_the_victim_after_its_ingress_has_restarted(tmp_path):
    with Lab(scenario_file(tmp_path), tmp_path / "lab") as lab:
        lab.do({"attack": {"routers": ["b"], "action": "drop", "rate": 0.05, "customer": "acme", "cover": "lie"}})
        wait_until(lambda: any(one["verdict"] == "convicted" for one in lab.status("a")["exclusions"]))
        sealed = lab.status("a")["counters"]["epochs_sealed"]
        wait_until(lambda: lab.status("a")["counters"]["epochs_sealed"] > sealed + 8)  # it writes once a second
        lab.do({"crash": ["a"], "for_s": 0.1})
        wait_until(lambda: lab.status("a")["counters"]["epochs_sealed"] < sealed + 8 and lab.status("a")["reachable_routers"] == 6)
        stories = json.loads(tally("explain", "b", "--json", "--lab", lab.folder).stdout)["verdicts"]
        (story,) = [one for one in stories if one["verdict"] == "convicted"]
        assert {harm["customer"] for harm in story["harm"]} == {"acme"}
        assert all(harm["dropped"] > 0 and "b" in harm["routers"] for harm in story["harm"])


def test_a_router_that_is_listed_without_links_does_not_say_that_all_is_well(mesh):
    file = mesh.folder / "mesh.yaml"
    plan = json.loads(file.read_text())
    plan["routers"].append({"name": "n", "address": plan["routers"][0]["address"].split(":")[0]})
    file.write_text(json.dumps(plan))
    tally("keygen", file, "--out", mesh.keys)
    mesh.install("n")
    wait_until(lambda: any(one["event"] == "caught_up" for one in ask(mesh.socket("n"), "events")["events"]))
    assert "has not caught up" in tally("explain", *mesh.sockets("n"), check=False).stderr


def test_a_router_that_was_listed_alone_is_told_that_the_mesh_has_grown(tmp_path):
    """While it has no links, only its own certificate can tell it."""
    def size_told_to_the_first(names, links):
        routers = [{"name": name, "address": f"192.0.2.{n}"} for n, name in enumerate(names, 1)]
        (tmp_path / "mesh.yaml").write_text(json.dumps({"routers": routers, "links": links}))
        tally("keygen", tmp_path / "mesh.yaml", "--out", tmp_path / "mesh")
        return pb.Certificate.FromString(Signer(tmp_path / "mesh/routers/a").certificate.body).mesh_size

    assert size_told_to_the_first("a", []) == 1
    assert size_told_to_the_first("apq", [{"ends": ["p", "q"]}]) > 1


def test_a_router_that_ran_alone_stops_answering_once_a_reload_says_that_the_mesh_has_grown(mesh):
    file = mesh.folder / "mesh.yaml"
    plan = json.loads(file.read_text())
    mesh.close()
    shutil.rmtree(mesh.keys)
    first, *others = [{**router, "name": name} for router, name in zip(plan["routers"], "npq")]

    def certify(routers, links):
        file.write_text(json.dumps({**plan, "routers": routers, "links": links}))
        tally("keygen", file, "--out", mesh.keys)

    certify([first], [])
    mesh.install("n")
    mesh.await_running("n")
    certify([first, *others], [{"ends": ["p", "q"]}])
    shutil.copytree(mesh.keys / "routers/n", mesh.folder / "n", dirs_exist_ok=True)
    assert ask(mesh.socket("n"), "reload") == {}
    answer = tally("explain", *mesh.sockets("n"), check=False)
    assert "No verdict" not in answer.stdout
    assert answer.returncode != 0 and mesh.status("n")["state"] == "catching_up"


def test_a_second_restart_does_not_make_a_store_whole_that_has_lost_a_disowned_pardon(mesh):
    stolen = shutil.copytree(mesh.keys, mesh.folder / "stolen")
    mesh.kill("e")
    pardon = json.loads(tally("keygen", "--replace", "e", "--out", stolen, "--json").stdout)["pardon"]
    tally("pardon", "--file", pardon, *mesh.sockets(*"abc"))
    tally("key", "rotate", "--keys", mesh.keys, "--disown", *mesh.sockets(*"abc"))
    for name in "abcdxy":
        mesh.kill(name)
    for _ in range(2):
        for name in "ab":
            mesh.install(name)
        wait_until(lambda: mesh.status("a")["links_up"] == 1)
        assert mesh.status("a")["state"] == "catching_up"
