# empty-disk-seals-twice: an epoch is sealed twice, differently

**State:** open.
**Known issue:** If the whole mesh reboots with its clocks over ten minutes behind, a router that has also lost its disk seals old epochs again, perhaps with another set.

**How it showed.** Four routers reboot 700 s behind, one with an empty disk. It seals 100 epochs a second time, and 30 of them with a newer verdict. The run's own check missed it, as it keeps only each router's last seal of an epoch.

**Cause.** A router believes its neighbours about 600 spent epochs at most, since a liar could otherwise stop its sealing for ever. The liar and the only survivor send the same message.

**Tried.** Not yet attempted. The lead: let that message carry proof. Each router signs its time once a minute, all keep the latest of `f` + 1 signers on disk, and spent epochs are believed up to the earliest of those and a minute more.

**Test.** `ARouterWithAnEmptyDiskInAMeshWhoseClocksWentBack.SealsNoEpochASecondTime` is expected to fail. On seeds 1 to 6, 30 epochs are in dispute. It reads every seal in the records itself. Its scenario is `tests/hostile/open/empty-disk-seals-twice.yaml`.
