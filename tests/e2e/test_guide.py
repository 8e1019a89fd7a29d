"""The Debian package, and the guide of docs/install/guide.md followed word for word on four throwaway hosts."""
import re
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml
from namespaces import Host, eventually, needs_root
from plain_mesh import BIN, ROOT

HERE = Path(__file__).parent
GUIDE = (ROOT / "docs/install/guide.md").read_text()
UNIT = ROOT / "packaging" / "tallyd.service"
SCP = """#!/bin/bash
destination=${!#}; destination=${destination#root@}
cp "${@:1:$#-1}" "/root/homes/${destination%:}"
"""


def output(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


class BareHost(Host):
    """It has a root, a name and processes of its own, so that it can install packages."""

    def __init__(self, name, scratch, home):
        super().__init__(own_processes=True)
        home.mkdir(parents=True, exist_ok=True)
        self.run(f"{HERE}/bare_host.sh {scratch} {name} {home}")
        self.run(f"cp {HERE}/systemctl_stand_in.py {scratch}/root/usr/local/bin/systemctl")
        path = "PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
        self.enter += ["chroot", f"{scratch}/root", "env", "-i", "-C", "/root", path, "DEBIAN_FRONTEND=noninteractive"]
        self.run(f"cat > /usr/local/bin/scp <<'END'\n{SCP}END\nchmod +x /usr/local/bin/scp")
        self.run("rm -f /var/lib/man-db/auto-update")  # indexing every manual would take most of the test's time


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    output("cpack", "-B", folder, cwd=BIN.parent)
    return next(folder.glob("tallymesh_*.deb"))


@pytest.fixture
def hosts(tmp_path, package):
    home, scratch, hosts = tmp_path / "laptop", tmp_path / "scratch", {"switch": Host()}
    scratch.mkdir()
    try:
        hosts["laptop"] = BareHost("laptop", scratch, home)
        shutil.copy(package, home)
        (home / "mesh.yaml").write_text(re.search(r"```yaml\n(.*?)```", GUIDE, re.S)[1])
        hosts["switch"].run("ip link add bridge up type bridge")
        for router in yaml.safe_load((home / "mesh.yaml").read_text())["routers"]:
            name = router["name"]
            hosts[name] = BareHost(name, scratch, home / "homes" / name)
            hosts["switch"].cable(name, [], hosts[name], "eth0", [router["address"] + "/24"])
            hosts["switch"].run(f"ip link set {name} master bridge")
        yield hosts
    finally:
        for host in hosts.values():
            host.close()


@needs_root
def test_the_guide_takes_three_bare_hosts_to_a_mesh_that_carries_bgps_routes(hosts):
    said = ""
    for where, commands in re.findall(r"```sh\n# on (?:the )?(.*?)\n(.*?)```", GUIDE, re.S):
        said += "".join(hosts[name].run(commands, timeout=300) for name in re.split(", | and ", where))
    assert re.search(r"203.0.113.1 ping statistics ---\n.* 3 received", said)
    assert "203.0.113" not in hosts["bergen"].run("ip route")
    assert re.search(r"10.3.0.1 ping statistics ---\n.* 3 received", said) and 'tallymesh_link_up{neighbor="bergen"} 1' in said
    eventually(lambda: "bergen" in hosts["oslo"].run("tally path oslo tromso"), "transit to return to bergen")
    assert " 3 received" in hosts["tromso"].run("ping -c 3 -i 0.1 -w 10 10.1.0.1")

    privileges = hosts["oslo"].run("cat /proc/$(cat /run/tallyd.pid)/status")
    assert "Uid:\t0" not in privileges and f"CapEff:\t{1 << 12:016x}" in privileges  # CAP_NET_ADMIN alone
    stranger = "setpriv --reuid nobody --regid nogroup --clear-groups"
    assert "Permission denied" in hosts["oslo"].run(f"{stranger} tally drain", check=False)
    assert "Permission denied" in hosts["oslo"].run(f"{stranger} cat /etc/tallymesh/router.key", check=False)
    assert hosts["oslo"].run("systemd-analyze verify --man=no tallyd.service") == ""
    assert_a_stop_sends_nothing_in_the_clear(hosts["oslo"], hosts["tromso"])


def assert_a_stop_sends_nothing_in_the_clear(oslo: Host, tromso: Host) -> None:
    """Oslo gets a default route, and FRR a shorter route to its next hop. Tromso announces a prefix beyond `routes`."""
    oslo.run("ip route add default via 192.0.2.254; vtysh -c configure -c 'ip route 10.0.0.0/7 192.0.2.254'")
    for prefix in ("198.51.100.0/24", "203.0.113.128/25"):
        tromso.run(f"ip route add {prefix} dev lo; vtysh -c configure -c 'router bgp 64500' -c 'network {prefix}'")
    eventually(lambda: "via 10.3.0.1" in oslo.run("ip route show 203.0.113.128/25"), "the later announcement")
    assert oslo.run("ip route show 198.51.100.0/24") == ""
    oslo.run("kill $(cat /run/tallyd.pid)")

    def has_timed_out() -> bool:
        has_session = "state = Established" in oslo.run("vtysh -c 'show bgp neighbors'")
        assert "eth0" not in oslo.run("for to in 203.0.113.{1,129} 10.3.0.1; do ip route get $to || true; done")
        return not has_session

    eventually(has_timed_out, "the session to end", 60)


@needs_root
def test_the_package_discards_packets_for_the_mesh_from_a_boot_until_it_is_purged(tmp_path, package):
    (tmp_path / "scratch").mkdir()
    host = BareHost("oslo", tmp_path / "scratch", tmp_path / "home")
    mesh = re.search(r"```yaml\n(.*?)```", GUIDE, re.S)[1].replace("0/24]}}", "0/24, '2001:db8::/32']}}")
    (tmp_path / "home" / "mesh.yaml").write_text(mesh)
    shutil.copy(package, tmp_path / "home")
    try:
        host.run("apt-get install -y ./tallymesh_*.deb && tally keygen mesh.yaml --out mesh", timeout=300)
        host.run("install -o tallymesh -m 600 mesh/routers/oslo/* /etc/tallymesh/")
        assert host.run("systemd-analyze verify --man=no tallyd-discard{,-watch}.service sysinit.target") == ""
        lines = host.run("cat /usr/lib/systemd/system/sysinit.target.wants/tallyd-discard.service").splitlines()
        unit = dict(line.split("=", 1) for line in lines if re.match(r"\w+=", line))
        assert "network-pre.target" in unit["Before"] and unit["AmbientCapabilities"] == "CAP_NET_ADMIN"
        rights = "--clear-groups --inh-caps=-all,+net_admin --ambient-caps=-all,+net_admin"
        host.run("ip route add unreachable 100.64.0.0/10 proto kernel metric 9999")  # not tallyd's
        host.run(f"setpriv --reuid {unit['User']} --regid {unit['Group']} {rights} {unit['ExecStart']}")
        for command, left in (("true", 7), ("dpkg --remove tallymesh", 7), ("dpkg --purge tallymesh", 1)):
            host.run(command)
            assert host.run("ip route; ip -6 route").count("unreachable") == left
    finally:
        host.close()


@needs_root
def test_a_boot_discards_them_though_the_line_that_names_the_state_folder_is_mistyped(tmp_path, package):
    (tmp_path / "scratch").mkdir()
    host = BareHost("oslo", tmp_path / "scratch", tmp_path / "home")
    mesh = re.search(r"```yaml\n(.*?)```", GUIDE, re.S)[1].replace("  metrics:", "  state_dir: /srv/mesh\n  metrics:")
    (tmp_path / "home" / "mesh.yaml").write_text(mesh)
    shutil.copy(package, tmp_path / "home")
    try:
        host.run("apt-get install -y ./tallymesh_*.deb && tally keygen mesh.yaml --out mesh", timeout=300)
        host.run("install -o tallymesh -m 600 mesh/routers/oslo/* /etc/tallymesh/; install -d -o tallymesh /srv/mesh")
        host.run("systemctl enable --now tallyd")
        eventually(lambda: "10.0.0.0/8" in host.run("cat /srv/mesh/discard_routes.yaml", check=False), "the file")
        host.run("kill $(cat /run/tallyd.pid)")
        eventually(lambda: "tally0" not in host.run("ip link"), "the router to end")
        host.run("ip route flush type unreachable; sed -i 's/^state_dir:/state_dir/' /etc/tallymesh/tallyd.yaml")
        assert "tallyd.yaml:" in host.run("tallyd --discard", check=False)
        assert "unreachable 10.0.0.0/8" in host.run("ip route")
    finally:
        host.close()


def test_the_package_holds_the_manuals_and_no_attacker(package):
    contents = output("dpkg-deb", "--contents", package)
    assert all(f"/{page.name}.gz" in contents for page in (ROOT / "packaging" / "man").iterdir())
    assert "tallyd-lab" not in contents and "tally-lab" not in contents


def test_the_installed_manual_has_the_known_issues_and_no_dead_link(tmp_path, package):
    output("dpkg-deb", "--extract", package, tmp_path)
    manual = tmp_path / "usr/share/doc/tallymesh"
    assert subprocess.run([ROOT / "scripts/check-links", manual]).returncode == 0
    installed, source = ({page.relative_to(top) for page in top.rglob("*.md")} for top in (manual, ROOT / "docs"))
    assert installed > source
    assert "](../known-issues.md)" in (manual / "reference/limits.md").read_text()
    assert "](mesh-file.md)" in (manual / "install/guide.md").read_text()


@needs_root
def test_the_packages_alone_give_an_ordinary_user_the_demo_and_the_drill(tmp_path, package):
    (tmp_path / "scratch").mkdir()
    host = BareHost("laptop", tmp_path / "scratch", tmp_path / "home")
    user = "cd /tmp && setpriv --reuid nobody --regid nogroup --clear-groups"
    try:
        for file in package.parent.glob("*.deb"):
            shutil.copy(file, tmp_path / "home")
        host.run("apt-get install -y ./tallymesh_*.deb", timeout=300)
        assert "install the package tallymesh-lab" in host.run("tally sim --help", check=False)
        host.run("apt-get install -y ./tallymesh-lab_*.deb", timeout=300)
        assert "kansas-city is convicted" in host.run(f"{user} tally-demo", timeout=300)
        for command in re.search(r"```sh\n(.*?)```", (ROOT / "docs/operate/incident.md").read_text(), re.S)[1].splitlines():
            host.run(f"{user} {command}", timeout=120)
        eventually(lambda: "kansas-city is convicted" in host.run(f"{user} tally explain", check=False), "a conviction")
        assert "is pardoned" in host.run(f"{user} tally pardon kansas-city")
        host.run(f"{user} tally lab down", timeout=120)
    finally:
        host.close()


def test_the_package_brings_the_names_of_protocols_that_the_firewall_uses(package):
    assert "netbase" in output("dpkg-deb", "--field", package, "Depends").strip().split(", ")


def test_the_order_that_the_manual_gives_a_routing_daemon_makes_no_cycle_at_a_boot(tmp_path, package):
    output("dpkg-deb", "--extract", package, tmp_path)
    units = tmp_path / "usr/lib/systemd/system"
    manual = (ROOT / "docs/install/hosts.md").read_text()
    for daemon in ("FRR", "BIRD"):
        orders = re.findall(rf"(?<!never )give (?:a routing daemon|{daemon}) `(After=[^`]+)`", manual)
        unit = Path(f"/lib/systemd/system/{daemon.lower()}.service")
        (units / unit.name).write_text(unit.read_text() + "\n".join(["\n[Unit]", *orders]))
    (units / "boot.target").write_text("[Unit]\nWants=tallyd.service tallyd-discard.service frr.service bird.service\n")
    (units / "tallyd.service").write_text(re.sub("Condition.*", "", UNIT.read_text()))
    command = ["systemd-analyze", "verify", "--man=no", units / "boot.target"]
    said = subprocess.run(command, capture_output=True, text=True)
    assert "cycle" not in said.stderr and "not found" not in said.stderr


def test_systemd_rates_the_units_exposure_at_2_of_10_or_less():
    output("systemd-analyze", "security", "--offline=true", "--threshold=20", UNIT)


def test_the_example_and_the_manual_explain_every_key_that_tallyd_takes(tmp_path):
    (tmp_path / "odd.yaml").write_text("zzzzzzzzzzzz: 1")
    refusal = subprocess.run([BIN / "tallyd", "--check", "-c", tmp_path / "odd.yaml"], capture_output=True, text=True)
    assert refusal.returncode == 2 and "odd.yaml:1: unknown key" in refusal.stderr
    keys = set(refusal.stderr.split("use one of: ")[1].strip().split(", "))
    assert keys == set(yaml.safe_load((ROOT / "packaging" / "tallyd.yaml").read_text()))
    assert keys <= set(re.findall(r"\w+", (ROOT / "packaging" / "man" / "tallyd.yaml.5").read_text()))


def test_the_example_configuration_passes_the_check(tmp_path):
    (tmp_path / "mesh.yaml").write_text(re.search(r"```yaml\n(.*?)```", GUIDE, re.S)[1])
    output(BIN / "tally", "keygen", "mesh.yaml", "--out", ".", cwd=tmp_path)
    example = shutil.copy(ROOT / "packaging" / "tallyd.yaml", tmp_path / "routers" / "oslo")
    assert "is valid" in output(BIN / "tallyd", "--check", "--config", example)


def test_the_manual_lists_every_command_of_tally():
    commands = re.findall(r"^  ([a-z]+) {2,}", output(BIN / "tally", "--help"), re.M)
    listed = re.findall(r"^\.B ([a-z]+)$", (ROOT / "packaging" / "man" / "tally.1").read_text(), re.M)
    assert "keygen" in commands and set(commands) <= set(listed)
