"""One lab over several hosts, here three loopback addresses whose wall clocks disagree."""
import json
import os
import random
import shutil
import subprocess

import pytest
from labs import check_run, events, routers_in, rows, scenario_file, tally, wait_until

SKEWS_MS = [0, -300, 200]

# libfaketime would also shift the daemon's monotonic timers.
SKEWED_CLOCK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  long ns = time->tv_sec * 1000000000 + time->tv_nsec + atol(getenv("SKEW_MS")) * 1000000;
  if (clock == CLOCK_REALTIME) *time = (struct timespec){ns / 1000000000, ns % 1000000000};
  return result;
}
"""


def start(bundle, skew_ms):
    """With a bare environment, as on a host that has nothing but the bundle."""
    environment = {"PATH": os.defpath, "LD_PRELOAD": bundle.parent / "skew.so", "SKEW_MS": str(skew_ms)}
    return subprocess.Popen(["sh", bundle / "start"], env=environment)


def second_reached(bundle):
    beats = rows(bundle / "records/host.jsonl")
    return beats[-1]["t"] - beats[-1]["started_at"] if beats else -1


@pytest.fixture(scope="module")
def played(tmp_path_factory):
    """Host 1 dies after the verdict and rejoins with a clock that is an hour out. Host 2 is lost with its records."""
    folder = tmp_path_factory.mktemp("hosts")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "skew.so"], input=SKEWED_CLOCK.encode(), check=True)
    attack = {"routers": [{"stream": "acme", "hop": 2}], "action": "drop", "rate": 0.2, "cover": "lie", "customer": "acme"}
    scenario = scenario_file(folder, duration_s=26, events=[{"at_s": 1, "attack": attack}], expect={"excluded_s": 10})
    network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    tally("lab", "bundle", scenario, "--hosts", f"{network}.1,{network}.2,{network}.3:9000", "--out", folder,
          "--place", "a=0,b=1,c=1,d=0,e=0,f=2")
    bundles = [folder / f"host{i}" for i in range(3)]
    hosts = [start(bundle, skew) for bundle, skew in zip(bundles, SKEWS_MS)]
    try:
        wait_until(lambda: second_reached(bundles[1]) > 6)
        hosts[1].kill()
        hosts[1].wait()
        wait_until(lambda: routers_in(bundles[1] / "work") == {})
        hosts[1] = start(bundles[1], -3_600_000)
        wait_until(lambda: second_reached(bundles[2]) > 12)
        hosts[2].kill()
        assert [host.wait(timeout=120) for host in hosts[:2]] == [0, 0]
    finally:
        for host in hosts:
            host.kill()
            host.wait()
    shutil.rmtree(bundles[2])
    tally("lab", "merge", bundles[1] / "records", bundles[0] / "records", "--out", folder / "run")
    return scenario, folder / "run"


def test_the_merged_records_pass_the_outside_judge(played):
    check_run(*played)


def test_a_dead_hosts_routers_count_as_crashed_for_as_long_as_it_was_dead(played):
    start = rows(played[1] / "run.json", whole=True)["started_at"]
    crashes = {tuple(f["routers"]): f for f in rows(played[1] / "faults.jsonl") if f["kind"] == "crash"}
    assert 6 < crashes["b", "c"]["t"] - start < crashes["b", "c"]["until"] - start < 20
    assert crashes["f",]["t"] - start > 11 and crashes["f",]["until"] is None


def test_all_records_keep_one_time_whatever_the_wall_clocks_say(played):
    run = played[1]
    start = rows(run / "run.json", whole=True)["started_at"]
    # A run goes on for 17 s, for its last seals alone.
    for event in (one for name in "abde" for one in rows(run / "routers" / name / "events.jsonl")):
        assert -60 < event["t"] - start < 30 + (17 if event["event"] in ("epoch", "superseded") else 0)
    first_harm = min(row["t"] for row in rows(run / "harm.jsonl"))
    assert start + 1 <= first_harm < min(e["t"] for name in "abde" for e in events(run, name, "stored"))


def test_the_rejoined_routers_still_hold_the_verdict(played):
    status = rows(played[1] / "routers/b/status.json", whole=True)
    assert status["uptime_s"] < 22 and any("c" in exclusion["routers"] for exclusion in status["exclusions"])


@pytest.fixture(scope="module")
def emptied(tmp_path_factory):
    """Host 1 dies, and rejoins with its records but an empty work folder. Gives the bundles and its earlier beats."""
    folder = tmp_path_factory.mktemp("emptied")
    scenario = scenario_file(folder, duration_s=12, events=[{"at_s": 1, "crash": ["f"], "for_s": 1}], expect={})
    network = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    tally("lab", "bundle", scenario, "--hosts", f"{network}.1,{network}.2", "--out", folder,
          "--place", "a=0,b=0,c=0,d=0,e=0,f=1")
    bundles = [folder / "host0", folder / "host1"]
    hosts = [subprocess.Popen(["sh", bundle / "start"]) for bundle in bundles]
    try:
        wait_until(lambda: second_reached(bundles[1]) > 3)
        hosts[1].kill()
        hosts[1].wait()
        wait_until(lambda: routers_in(bundles[1] / "work") == {})
        earlier = rows(bundles[1] / "records/host.jsonl")
        shutil.rmtree(bundles[1] / "work")
        hosts[1] = subprocess.Popen(["sh", bundles[1] / "start"])
        assert [host.wait(timeout=120) for host in hosts] == [0, 0]
    finally:
        for host in hosts:
            host.kill()
            host.wait()
    return bundles, earlier


def test_a_host_with_an_emptied_work_folder_keeps_its_earlier_records(emptied):
    bundles, earlier = emptied
    beats = rows(bundles[1] / "records/host.jsonl")
    assert beats[: len(earlier)] == earlier and beats[-1]["finished"]


def test_merge_takes_each_host_at_its_word_on_its_own_attackers(emptied, tmp_path):
    shares = [shutil.copytree(bundle / "records", tmp_path / bundle.name) for bundle in emptied[0]]
    own = [min(path.parent.name for path in share.glob("routers/*/events.jsonl")) for share in shares]
    for share, router in zip(shares, own):
        attack = {"t": rows(share / "faults.jsonl")[0]["t"], "until": None, "kind": "attack", "routers": [router], "event": 99}
        with open(share / "faults.jsonl", "a") as faults:
            faults.write(json.dumps(attack) + "\n")
    tally("lab", "merge", *shares, "--out", tmp_path / "run", check=False)
    assert set(own) <= set(json.loads((tmp_path / "run/run.json").read_text())["compromised"])


def test_starting_a_finished_run_again_is_refused_and_loses_no_records(emptied):
    bundle = emptied[0][1]
    logs = {log: rows(log) for log in (bundle / "records").rglob("*.jsonl")}
    assert logs[bundle / "records/faults.jsonl"]
    shutil.rmtree(bundle / "work")
    assert subprocess.run(["sh", bundle / "start"], timeout=120).returncode == 2
    assert {log: rows(log) for log in logs} == logs


def test_merge_keeps_what_arrived_in_a_second_whose_sender_left_no_count(emptied, tmp_path):
    shares = [shutil.copytree(bundle / "records", tmp_path / bundle.name) for bundle in emptied[0]]
    counts = [row for row in rows(shares[0] / "endpoints.jsonl") if row["second"] != 2]
    counts.append({"second": 2, "stream": "acme", "delivered": 5, "damaged": 1})
    (shares[0] / "endpoints.jsonl").write_text("".join(json.dumps(row) + "\n" for row in counts))
    assert tally("lab", "merge", *shares, "--out", tmp_path / "run", check=False).returncode == 1
    uncounted = [row for row in rows(tmp_path / "run/streams.jsonl") if row["sent"] == 0]
    assert [(row["delivered"], row["damaged"]) for row in uncounted] == [(5, 1)]
