"""When a router writes the file of a verdict's evidence."""
from conviction import await_verdict, convict_x, mesh  # noqa: F401 (a fixture)
from namespaces import eventually, needs_root
from plain_mesh import Mesh

pytestmark = needs_root


def test_a_convictions_file_is_written_at_once_though_the_router_works_in_batches(mesh: Mesh) -> None:  # noqa: F811
    d = mesh["d"]
    mesh.entry("d")["settings"] = {"batch_ms": 20}
    mesh.start()
    convict_x(mesh)
    await_verdict(d)
    for reloads in (1, 2):  # one thread writes events and evidence, in their order
        assert d.ask("reload") == {}
        eventually(lambda: len(d.events("reloaded")) == reloads, "the event")
    assert [file.name for file in (d.folder / "evidence").iterdir()] == ["convicted_x.evidence"]
