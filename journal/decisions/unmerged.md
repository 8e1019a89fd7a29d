# Work that is built, and not in the product

Each patch brings its own pages of the journal, with its design and its runs. None has passed the whole suite.

| patch | does | lacks |
|---|---|---|
| [workers](unmerged-workers.patch) | An earlier state of [the control thread](control-thread.md), and several workers, in the simulator only. 490 random scenarios blamed no correct router | The daemon's side. Two of four planted bugs are not caught |
| [scale](unmerged-scale.patch) | Routes keep off a site until it has returned whole, and naming takes short steps. At 3,200 routers the busiest then carried 15 to 18 times the mean, an ingress's longest step took 20 to 35 ms, and control 1.32 to 1.34 MB | No run reached the judge. Full delivery came a second later after the return, which is not traced. Harrowgate has not run |
| [forward secrecy](forward-secrecy.md) | One exchange for each pair and boot, and new keys every 30 s | It added 14% of control bytes at 96 routers, in one run. [A second reader's find](../runs/second-reading-planes.md) is not mended |
