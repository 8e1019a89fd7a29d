# The daemon: when to wake, and what to believe of a disk

## When to wake

A router that wakes for every datagram spends its time in system calls, and 640 of them must share one machine. One
that wakes on a clock adds delay at each hop. Both are built, behind `batch_ms`. `bench/batching.py` runs three plain
routers in a row on 1,500-byte cables, with 20,000 packets/s of 400 bytes for the CPU figure. These are the ranges of
three runs on a busy machine (load 30 to 60 on 32 cores), so the TCP figures are rough.

| `batch_ms` | transit CPU, µs a packet | ping, ms | one TCP flow, Mbit/s |
|---|---|---|---|
| 0 | 12.2 to 15.1 | 0.6 to 0.8 | 599 to 1,194 |
| 1 | 5.1 to 6.2 | 2.9 to 7.0 | 984 to 1,308 |
| 5 | 3.0 to 3.7 | 15.2 to 15.4 | 746 to 1,047 |
| 10 | 2.7 | 30.3 to 30.4 | 526 to 574 |

The transit router held 17 or 18 MB throughout. Neither way wins everywhere: a real router has its own core, so the
default is 0; a large lab batches.

Either way the clock is read before the socket, and the socket is emptied before the router's timers run. Otherwise a
process that was kept off its core would take its own backlog for a neighbour's silence. For the same reason the bound
on one turn's reading is in bytes, not in time.

## The store

SQLite with `synchronous=FULL`, 200 commits of 900 bytes, twice each:

| journal | fsyncs | median commit |
|---|---|---|
| rollback | 806 | 0.59 and 0.65 ms |
| write-ahead log | 207 | 0.49 ms both times |

On this disk it hardly matters. The log won because a verdict waits for one commit at every hop, and on a disk where
an fsync is slow that is one wait instead of four. Its price is a second file: a damaged database cannot simply be
replaced, since the old log would be played into the new file. So the replacement is finished under another name
first, and the swap can be repeated after a crash.

To see that the fsync is real, a test copies a loop device's image from under a killed router, which loses all that was
only in the file system's cache. The verdict is there; with `synchronous=OFF` it is not.

## What was wrong at first

- **Damage is not only `SQLITE_CORRUPT`.** A test that spoils each byte of the header found that byte 18 makes the file
  read-only, which was taken for a passing fault and retried for ever. Now every error is damage unless it is on a short
  list of passing ones.
- **A disk can hang without failing.** A write that never returned was never reported, so the router would have gone on
  connecting others while it could relay no verdict. Two seconds without a confirmation now count as a failure. The test
  freezes a real ext4.
- **Events were written on the loop thread.** Beside 21 writers that kept calling fsync, the slowest append took 0.5 ms
  and the slowest new file 6.4 ms, so this disk gave no reason to change. But on a hung disk the loop would stop at the
  next epoch's line, and could raise no alarm. They now have a thread. The price: SIGKILL can lose the last lines of
  `events.jsonl`, though never their order, and never the ledger.

## Left as it is

A full status of 640 routers and 9,000 links is 770 kB, and making its JSON holds the loop for 26 ms. That is well
within the dead time, but a client that polls it hard slows its router.

## Under systemd

The tests start `tallyd` through a stand-in for `systemctl`, without the unit's sandbox. So the package was once
installed in a fresh Debian 12 root, booted with `systemd-nspawn` (systemd 252), with a second router in a network namespace.
`tallyd` ran as its own user with `CAP_NET_ADMIN` alone, a read-only root and the system call filter, made its TUN device
and carried pings. It was restarted after SIGKILL, a bad file failed `reload` and left it running, and a bad file at
start was not retried. Nothing needed changing. `DevicePolicy` was not put to the test: the container had the device cgroup read-only.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `recovery.md`, "A lost or damaged disk":**

| if | the router | you |
|---|---|---|
| `store.db` is damaged, has an entry that fails its checksum, or has fewer commits than the file `commits` counts | keeps it as `store.db.damaged-N`, and recovers the latest blame and pardons from a spare copy in `commits`, or from its journal | need do nothing |
