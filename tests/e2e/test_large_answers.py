"""`tally explain` at a made-up router with f = 20, and more verdicts than a router's queries could name one by one."""
import subprocess

from labs import ROOT


def test_every_one_of_thousands_of_verdicts_is_borne_out():
    sizes = "--routers 2000 --accused 10 --blameless 2400 --congested 10 --repeats 1".split()
    said = subprocess.run([ROOT / "bench/explain.py", *sizes], stdout=subprocess.PIPE, text=True, check=True).stdout
    assert "status 0, 2440 of 2440 verdicts borne out" in said
