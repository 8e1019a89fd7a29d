# Work that does not fall with the load

## The problem

Harrowgate as 640 processes needed about 35 cores, and about 45% of that is paid by the turn, link, route and segment. The aim was to take 3 cores of it away, and to bring control under 0.45% of data.
**About half of the first was reached, by estimate from cuts. Control's bytes are as they were.** Nothing here was timed as 640 processes, and nothing changes what a router sends.

## Where it went

Call stacks at 5c65faeb, on a busy Xeon in a virtual machine, without the compiler's profile. Shares of all samples, with what each function calls, from one run each.
The cut is seven sites as processes on four cores, in seconds 29 to 39, and it shed packets. The whole is the simulator's first 32 s with `batch_ms: 20`, which has no daemon and checks each signature once.

| % | the cut | the whole |
|---|---|---|
| reports, with what steering learns from them | 3.5 | 3.7 |
| waking | 3.0 | |
| admissions, with their checks and events | 2.0 | 0.4 |
| the disk's thread | 1.6 | |
| counting shed packets for their customers | 1.5 | |
| events: their JSON, and three writes each | about 1.5 | |
| signing summaries | 1.1 | 0.8 |
| the rest of exchanges, less parsing their messages | 1.2 | 0.9 |
| posting slates at each tick | 0.9 | 1.1 |
| fetching links ahead | 0.9 | 1.3 |
| the tallies' polls | 0.2 | 0.6 |

So no mechanism is large. What they share is that each begins with cold caches **and a cold TLB**, and the largest gain came from that.

## What each change gains

As in [packet-pipeline](packet-pipeline.md#how-we-measured), two builds were dealt out among the routers of one run and then swapped: 112 routers at 9,000 packets/s, or 160 at 5,000, on four cores. One such pair each, good to about 1%.
Smaller gains are read from the symbols of those runs, or of the whole in the simulator, and are upper bounds: a cache miss that one function no longer takes can fall to the next.

| change | CPU | |
|---|---|---|
| The program's code in huge pages | **-2.9%** | It is aligned and padded to 2 MB, which makes the file 4 MB larger. The pages are the file's own, so routers still share them |
| The start of each region of the heap in huge pages | **-3.5%** | [The advice](working-memory.md) came too late for the first 4 MB, which hold mimalloc's tables and the first blocks of each size. A router now takes about 1.5 MB more |
| A turn's events are written together, straight from their fields | not timed alone | 640 routers logged 8,700 events a second, three quarters of them for admissions. The lab also tells its launcher less |
| these three, both builds with the compiler's profile | **-4.2%** | That profile had packed the hot code already. Four other commits lay between the two |
| The loop keeps its last 15 freed blocks of each small size | -0.3 to -0.6%, by symbols | mimalloc uses a freed block last. With another `malloc` preloaded this is off, so the test that counts allocations sees them all |
| An ingress looks at a calm run twice a second, and not at each poll | 0.45% to 0.27, in the whole | |
| A report asks the map for capacities only if something was dropped or slow | 0.30% to 0.06, in the whole | |
| A thin segment's packets are added up once an interval | 0.15% to 0.07, in the whole | |
| Only the polled part of a link is fetched ahead | 1.38% to 1.15 | |
| Keys are prepared only after a new certificate; offers take a turn only if one waits | 0.15% to 0.07; 0.07 to 0.01 | |
| Shed packets are counted in an array; cases and waiting traces are swept only when one can end | not timed | Both matter only in a shortage, and the pairs had none. The first had 0.4% of 640 processes, and walking trees 0.5 |

The last seven together gave 0.3 to 0.5% in the pairs, which is within their error.
The simulator's records stayed identical on 100 random scenarios for each step, and on ten sites through the attacks.

Huge pages need Linux 6.1, with transparent huge pages not set to `never`. For the code the file system must also cache in large folios, or the kernel have `READ_ONLY_THP_FOR_FS`. Elsewhere nothing is gained or lost.

## What gained nothing

| | CPU | |
|---|---|---|
| linking Protocol Buffers, libsodium and Abseil statically, into the huge pages | -0.3% | |
| no address randomisation, so that routers share the branch predictor's entries | -1.0% | Within the error, and only a lab could have it |
| [sleeping in `epoll_wait`'s own timeout](fixed-work-no-timer.patch), without two calls to set a timer | 0 | The timer's functions lost 0.5%, and those that replaced them took 0.5: whoever runs first after a sleep pays |
| fetching all of `Router::Parts` at the start of a turn | +0.5%, by symbols | It has 34 kB, and a turn reads little of it |
| serving admissions only on links that are owed one | 0 | |
| sweeping waiting traces once a second | | It changed one run in a hundred, so the sweep now comes when an entry ends |

## Not built

- **Summaries without a signature,** until one is needed as evidence. Signing is now measured: 0.8 to 1.1% of the CPU, and a signature is a third of a summary's bytes, or 0.03 to 0.05% of data. That is the most that it could gain, and the method says that summaries are signed.
- **A faster Ed25519.** A search of Debian 12's packages showed no candidate, and none was timed. One that took half as long would save about 1%.
- **Fewer bytes.** The whole had 0.452% of control in its first 32 s: reports 0.18, summaries 0.08, records 0.065, hellos 0.04. A report averaged 50 bytes, about 20 of them losses and notes.
  By estimate [short answers](control-work.md#short-answers-built-and-left-out) would save 0.01, and a note's position and flags in one byte 0.008. Each redraws every simulation.

## A second reader

Tried on real processes, with three threads. Nothing broke.

| | |
|---|---|
| huge pages off for the process; all `madvise` refused; no writable code; glibc's allocator preloaded | `test_memory_settings.py` |
| a transit router with `setcap`, as `nobody`, whose program is then replaced | Once. Its code lay in huge pages. The TUN device was closed to that user, so no edge router was tried |
| systemd's filter | There was no systemd to run the unit. A trace had no call that the unit forbids, but for `fchown`, which SQLite makes only as root |
| the kept blocks | No sanitizer sees them, so `tests/allocator` is new: every size, and threads that free each other's blocks |
| SIGKILL with `batch_ms: 20`, as soon as a neighbour has the verdict | The router had it again from its own disk in 24 runs of 24 |

**A cost that was not told.** In all 24, the killed router's event log said nothing of the verdict that it had passed on. The manual now says so.
