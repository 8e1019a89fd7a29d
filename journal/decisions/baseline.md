# The baseline: Fatih's judge on our chassis

Commit `17c73d6` has the judge that Mizrak, Cheng, Marzullo and Savage published, in place of ours; the next commit
reverts it. It is not an earlier version. It was built after the exact judge had been designed, on the same links,
flooding, daemon, lab and simulator, to be the yardstick. `scripts/bench baseline` builds it from the history.

## What it does

Both ends of every segment of 3 to k + 2 routers keep an 8-byte keyed fingerprint of each packet's SHA-256 digest, by
the 5 s interval of its stamp. They exchange the whole sets, signed, through the segment. An end accuses the segment if
the sets differ by too much, or none comes although the links stayed up. The accusation is stored, flooded and routed
around, and that commit's `tally-verify` checks it. There are no reports, notes, traces, route watch or convictions.
An attacker either signs its true sets, or signs that it and its accomplices forwarded everything.

The threshold was set before any run, as an operator who expects 1% congestion might. Allow twice that, which is also
the most that lets a 2% dropper stand out. Add six standard deviations and six packets, so that independent losses raise
a false alarm about once in 10^9 intervals. One altered or invented packet is always too many.

`first-drop.yaml` passes `scripts/check-run` with it for k = 1, 2 and 3, in the simulator and in the lab.

## Beside the exact judge (`686bc9a`)

`first-drop.yaml` as real processes, three times each, alternately, on a busy machine
([table](../runs/earlier-results/baseline-cost.md)). CPU includes the lab's own traffic and wires.

| | exact | threshold |
|---|---|---|
| time to bypass | 0.5 s | 7.1 to 8.4 s |
| CPU for a packet on a link | 4.0 to 4.2 µs | 4.8 to 5.3 µs |
| control bytes for each data byte | 0.15 to 0.60% | 9.5 to 10.2% |

In the simulator, two seeds each ([table](../runs/earlier-results/baseline.md)). All but the first row have
`one-customer.yaml`'s traffic, and no attacker covers up.

| | exact | threshold 2% | 5% | 10% |
|---|---|---|---|---|
| 10% of all transit dropped: bypass | 0.5 s | 5.8 s | 5.8 s | missed |
| 2% of one customer dropped: bypass | 0.5 s | missed | missed | missed |
| 1% congestion: correct segments accused | 0, 0 | 135, 47 | 0, 0 | 0, 0 |
| 5% congestion: correct segments accused | 0, 0 | 515, 409 | 2, 407 | 0, 0 |
| 5% congestion: delivered | 96%, 97% | 74%, 64% | 96%, 75% | 96%, 97% |

## What we learned

- No threshold both spares congestion and sees one customer's 2%. The one that survives 5% congestion misses a router
  that drops a tenth of everything.
- Our careful 2% was a wrong guess: 1% is the mean, and single segments lose more in single intervals. An operator who
  calibrated on this network would choose 5%, and be safe until the load grew.
- False accusations feed themselves. Displaced traffic congests other segments, so one seed ends with 2 and the next
  with 407.
- Being right has a price. With the attacker in `one-customer.yaml`, the exact judge convicts GEANT's hub, and the
  links around it were sized with the hub in use: over the run only 52% of all packets arrive. The threshold judge
  misses the attack, and delivers 96 to 99%.
