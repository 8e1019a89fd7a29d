"""The operator's folder comes back from a backup, and the routers' certificates are copied into it."""
import json
import shutil

import yaml
from labs import tally


def test_keygen_keeps_the_datagram_size_though_the_certificates_have_links_that_the_backup_lacks(tmp_path):
    file, keys, backup = tmp_path / "mesh.yaml", tmp_path / "mesh", tmp_path / "backup"
    plan = {"routers": [{"name": "a", "address": "192.0.2.1"}, {"name": "b", "address": "192.0.2.2"}], "links": [{"ends": ["a", "b"]}]}
    file.write_text(json.dumps(plan))
    tally("keygen", file, "--out", keys)
    shutil.copytree(keys, backup)
    plan["routers"].append({"name": "n", "address": "2001:db8::3"})
    plan["links"] += [{"ends": [name, "n"], "addresses": [f"2001:db8::{last}", "2001:db8::3"]} for last, name in enumerate("ab", 1)]
    file.write_text(json.dumps(plan))
    tally("keygen", file, "--out", keys)
    (backup / "routers/n").mkdir()
    for path in ("a/router.cert", "b/router.cert", "n/router.cert", "n/router.key"):
        shutil.copy(keys / "routers" / path, backup / "routers" / path)
    tally("keygen", file, "--out", backup)
    for name in "abn":
        running, written = (yaml.safe_load((folder / "routers" / name / "tallyd.yaml").read_text()) for folder in (keys, backup))
        assert written.get("datagram_bytes") == running.get("datagram_bytes")
