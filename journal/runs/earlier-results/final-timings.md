# Timings of `9b1f4a6`, beside the threshold baseline

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

One dropper (`first-drop.yaml`), as real processes on an otherwise idle virtual 32-core AMD EPYC. Three runs of each
commit, alternately, with no warm-up; every run is here. `scripts/check-run` passed all six.

| | [threshold judge](../../decisions/baseline.md), `17c73d6` | exact judge, `9b1f4a6` | ratio of medians |
|---|---|---|---|
| bypass, s | 5.93, 4.62, 8.23 | 0.501, 0.502, 0.502 | 0.085 |
| excluded everywhere, s | 5.78, 4.42, 3.12 | 0.403, 0.416, 0.407 | 0.092 |
| named, s | never | 0.403, 0.416, 0.407 | |
| wrongly blamed | 0, 0, 0 | 0, 0, 0 | |
| control, MB | 479, 517, 507 | 3.4, 16.0, 22.3 | 0.032 |
| of that, copies for cross-examination | | 2.1, 14.7, 21.0 | |
| control, % of data | 9.62, 10.35, 10.12 | 0.07, 0.32, 0.44 | 0.031 |
| CPU, s | 69.2, 75.5, 76.9 | 65.7, 63.0, 63.5 | 0.84 |
| packets forwarded, millions | 14.60, 14.65, 14.68 | 14.84, 14.79, 14.79 | |
| CPU for a packet and hop, µs | 4.74, 5.15, 5.24 | 4.43, 4.26, 4.29 | 0.83 |

CPU includes the lab's own traffic and wires. The commits differ in more than the judge, so that gain is not its alone.
The copies vary from run to run; at `f01195a` control was 2.2 to 7.0 MB in all.

To repeat, on Debian 12, in a checkout of each commit:

```sh
sudo apt-get install $(grep -v '^#' scripts/packages.txt)
cmake --preset release && ninja -C build tally tallyd tallyd-lab
out=$(mktemp -d)/run
build/bin/tally lab run examples/scenarios/first-drop.yaml --out $out
scripts/check-run examples/scenarios/first-drop.yaml $out
python3 -c "import json; print(json.load(open('$out/report.json'))['totals'])"
```

## A transit router's crash

`scripts/bench crash`, three runs of each commit on machines of the same kind. Each kills 20 routers of GEANT in turn, at
full load, and measures the longest silence at a stream's receiver.

| | `8c03320` | `9b1f4a6` | target |
|---|---|---|---|
| crashes that interrupted a stream with another path | 20, 20, 20 | 19, 20, 20 | |
| median, ms | 332, 304, 306 | 296, 309, 309 | |
| slowest, ms | 427, 382, 414 | 423, 408, 431 | 500 |
| false link failures | 0, 0, 0 | 0, 0, 0 | 0 |
| packets/s a router | 19,727, 19,958, 19,932 | 20,216, 20,078, 20,060 | |

At `f01195a` the slowest of 59 took 498 ms.
