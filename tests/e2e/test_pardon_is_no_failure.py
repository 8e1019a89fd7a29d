"""A pardon closes the links of the key that it kills. That is the operator's doing, and not the links'."""
from labs import events, scenario_file, tally


def test_a_pardon_soon_after_a_restart_leaves_no_link_unstable(tmp_path):
    attack = {"routers": ["b"], "action": "drop", "rate": 0.2, "customer": "acme", "cover": "none"}
    steps = [{"at_s": 1, "attack": attack, "for_s": 3}, {"at_s": 5, "crash": ["b"], "for_s": 1},
             {"at_s": 25, "pardon": ["b"]}]
    tally("sim", "run", scenario_file(tmp_path, duration_s=30, events=steps), "--out", tmp_path / "run", check=False)
    assert "its key was replaced" in [event["detail"] for event in events(tmp_path / "run", "a", "link_down")]
    assert [event["id"] for event in events(tmp_path / "run", "a", "excluded")] == ["convicted:b"]
