# Work that is built, and not in the product

Each patch brings its own pages of the journal, with its design and its runs. None has passed the whole suite.

| patch | does | lacks |
|---|---|---|
| [workers](unmerged-workers.patch) | An earlier state of [the control thread](control-thread.md), and several workers, in the simulator only. 490 random scenarios blamed no correct router | The daemon's side. Two of four planted bugs are not caught |
| [forward secrecy](forward-secrecy.md) | One exchange for each pair and boot, and new keys every 30 s | It added 14% of control bytes at 96 routers, in one run. [A second reader's find](../runs/second-reading-planes.md) is not mended |
