"""A release with one more feature is rolled into a mesh of real routers, and out again, under traffic."""
import subprocess

from dropper import LINKS, convict_m, verified_evidence
from namespaces import eventually, needs_root
from plain_mesh import BIN, Mesh, Stream


def test_the_version_names_the_protocol_and_the_features():
    for program, features in (("tallyd", "probes"), ("tallyd-next", "probes trial")):
        said = subprocess.check_output([BIN / program, "--version"], text=True)
        assert said.endswith(f"\nprotocol 9, features: {features}\n")


def replace(mesh, name, program):
    router = mesh[name]
    subprocess.run([BIN / "tally", "drain", "--wait", "--socket", "control.sock"], cwd=router.folder, check=True)
    router.process.terminate()
    assert router.process.wait(10) == 0
    with open(router.folder / "log", "a") as log:
        router.process = router.host.start(BIN / program, "--config", router.config, stderr=log)
    mesh.converge()


def metrics_of(router):
    return router.host.run("curl -s 127.0.0.1:9475/metrics")


def count_at(router):
    return [(one["name"], one["having"], one["lacking"]) for one in router.status()["features"]]


def assert_all_was_understood(mesh):
    for router in mesh:
        rejects = router.status()["counters"]["rejects"]
        assert [rejects[reason] for reason in ("malformed", "wrong_version", "bad_signature")] == [0, 0, 0], router.name


@needs_root
def test_a_feature_is_used_once_all_have_it_and_is_rolled_in_and_out_with_no_loss_and_no_verdict(tmp_path):
    with Mesh(tmp_path, LINKS, metrics="127.0.0.1:9475") as mesh:
        mesh.start()
        for edge in "az":  # whose own customers no drain can spare
            replace(mesh, edge, "tallyd-next")
        eventually(lambda: mesh["a"].ask("trial")["advertisers"] > 0, "old routers to pass on z's new field")
        assert [use for use, count in mesh["a"].ask("trial").items() if count] == ["advertisers"]
        assert count_at(mesh["m"]) == [("probes", 7, 0), ("", 2, 5)]
        assert 'tallymesh_feature_lacking_routers{feature="63"} 5' in metrics_of(mesh["m"])
        assert 'tallymesh_feature_info{feature="63",name="trial"} 1' in metrics_of(mesh["a"])
        with Stream(mesh["a"], mesh["z"]) as stream:
            for name in "pmqrs":
                assert not mesh["a"].ask("trial")["is_everywhere"]
                assert_all_was_understood(mesh)
                replace(mesh, name, "tallyd-next")
            eventually(lambda: all(mesh["a"].ask("trial").values()), "every use of the feature", 60)
            assert count_at(mesh["a"]) == [("probes", 7, 0), ("trial", 7, 0)]
            for name in "srqmp":
                replace(mesh, name, "tallyd")
                eventually(lambda: not mesh["a"].ask("trial")["is_everywhere"], "the feature to go out of use")
            stream.flows()
        stream.assert_nothing_lost()
        assert_all_was_understood(mesh)
        assert [event for router in mesh for event in router.events("excluded")] == []


@needs_root
def test_a_dropper_is_convicted_halfway_on_statements_that_old_routers_do_not_wholly_understand(tmp_path):
    with Mesh(tmp_path, LINKS) as mesh:
        mesh.description["protocol"] = {"k": 1}
        mesh.start()
        for name in "mq":
            replace(mesh, name, "tallyd-next")
        convict_m(mesh)
        assert_all_was_understood(mesh)
        assert b"from the next release" in verified_evidence(mesh, "a", tmp_path)
