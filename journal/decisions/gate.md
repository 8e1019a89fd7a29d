# The test gate

## The problem

`scripts/test` took 47 minutes on 32 cores, with its stages in a row and no record of where the time went. The aim is 15
minutes with a cold compiler cache, and 5 for `scripts/test quick`.

[On an EPYC of family 26 both aims are met](#timed-on-an-epyc), now that `quick` starts no real routers. On a slower Xeon the first is out of reach.

## After the first round

One run of each at 516b3c0b, on a quiet machine with 32 virtual EPYC cores, a cold cache and the packages installed. `quick` took
**314 s**. The whole gate was **stopped at 895 s**, when only `asan` was still running, so its time is an estimate: 16 to 17 minutes.
The `asan` job had not been seen to finish with Clang when this was written.

| job | start, s | wall, s | CPU, s |
|---|---|---|---|
| build | 0 | 69 | 1,671 |
| asan-build, tsan-build, fuzz-build | 70, 254, 317 | 184, 63, 70 | 2,108, 732, 677 |
| unit; its tests with threads | 387; 70 | 208; 37 | 3,411; 88 |
| tidy | 596 | 95 | 1,086 |
| asan; its tests with threads | 691; 254 | over 204; 44 | over 6,000; 239 |
| scenarios; the two large ones | 70; 70 | 592; 803 | 3,643; 4,380 |
| python; `alone`; model | 70; 236; 70 | 166; 86; 66 | 884; 58; 155 |
| tsan; fuzz; the two labs | 317; 411; 323 | 93; 21; 52 | 534; 228; 26 |

About a tenth of the cores' time was idle, most of it at the ends of the jobs in the lane `bulk`. Three changes followed, and
**are not yet timed**: `tidy` left that lane, the large scenarios run side by side, and the longest Python case starts first.

A first whole run, at b78faa9c with a cold cache, passed in **1,013 s**, with 24,600 CPU seconds, while five to seven of the 32 cores did other work. `asan` took 204 s and 4,650 CPU seconds.
The small scenarios had grown to 6,800 CPU seconds, as two now run on 20 seeds, and were the longest job at 950 s. So they now get three eighths of the cores, and not a quarter.

## What each change gains by itself

CPU seconds, single runs on a busy machine, good to about a fifth.

| change | measured on | before | after |
|---|---|---|---|
| Unity build | `core/audit`; `testbed/attack`; `daemon`; `tests/attack` | 46; 89; 129; 66 | 19; 26; 60; 31 |
| clang-tidy on units | `core/audit`; `testbed/attack` | 112; 224 | 21; 44 |
| ASan with Clang `-O2`, not GCC `-O1` | 13 attack tests; building `test_attack` | 164; 586 | 105; 511 |
| TSan only where threads start | build and run | about 6,200 (an estimate) | 1,270 |
| The demo builds three programs, as units | cold build | 2,990 | 600 |
| pytest by case, on 16 workers | wall seconds | about 500 (an estimate) | 122 to 170 |
| No more processes than cores | the small scenarios in the whole gate | 4,306 | 3,643 |

Units cost `tallyd` no speed that can be measured. A relay at 100,000 packets/s was busy 0.38 to 0.47 of the time before, and 0.39
to 0.47 after (five runs each, in turn). One TCP flow cost 6.4, 6.5 and 7.6 ns a byte before, and 6.0, 6.3 and 8.5 after.

## Decisions

- **Units are concatenated, with `#line`.** CMake's own unity files hold absolute paths, which miss the cache in another checkout,
  and `#include` hides files from some checks of clang-tidy. Large folders are cut alphabetically, so a new file moves no other.
  The price: private names must differ, and a `using namespace` reaches the following files.
- **CTest runs the graph**, with fixtures for builds and resource locks for lanes. Compilers and simulations run at idle priority,
  threads and fuzzers at nice 10, and real routers at normal priority. No core is reserved. The `alone` cases now run beside the
  idle jobs. They passed in both runs above, and on six cores of a machine with a load of over 150.
- **A guard in `pthread_create`** fails a test that starts a thread and is not listed for ThreadSanitizer.
- **The linters exempt a list of old files**, which a test keeps from growing.

## What failed

- *Letting the kernel share the cores between all jobs at full width.* Over 100 processes were runnable, and it took 774 s without
  the ASan tests. Four copies of one simulation on one core took 11.7 s each, against about 9.3 s on cores shared by fewer.
- *Generating units inside each library's target.* CMake then waited for all the libraries that it links, and compiled them in a row.
- *Tuning ASan's runtime* (`malloc_context_size=4`, huge pages for the shadow): no gain. A quarantine of 16 MB was slower.
  A higher inlining threshold with no use-after-return code ran 6% faster and compiled 10% slower. Huge pages for `malloc`: no gain.

## What is left

Simulations are about 20,000 of the 28,000 CPU seconds. In samples, libsodium took a third of the C++ suite and 43 to 72% of the first
seconds of the large scenarios, where every router verifies the same signatures. Remembering them would help, but some tests measure
a router's CPU, and must not see it.

## Edited tests

| test | before | now | why it is as strict |
|---|---|---|---|
| `ALinkThatKeepsOrder.TakesEachPacketInOrderOrGivesItUpWhateverTheWireDoes` | a lambda captured `from` by reference | it copies that pointer, for Clang 14 | the same value and checks |
| C++ tests that start no thread | ran under ThreadSanitizer too, but for `attack` and `hostile` | do not | it finds nothing on one thread, and the guard holds |
| the `alone` cases | ran on an empty machine | run beside jobs of lower priority | the same limits |

## A second reader

Compared the three rows with the diffs, and the jobs with the stages of the old `scripts/test`. No sanitizer was run for this. Every old stage has a job, and no limit or assertion changed.

- **The lambda** is the same test.
- **ThreadSanitizer** runs all of `daemon`, `incident` and `lab`, and three patterns of `sim`. The guard is linked into every test program of the plain build, so an unlisted thread fails `unit`. It does not see a thread in a program that a test starts.
  Less strict only in this: the tests of one thread no longer get that sanitizer's check of the order of locks.
- **The `alone` cases** are the same four, with the same limits, and still run one at a time with no other real routers. Other load can turn them red more often, and hides nothing that was found.
- **Missing from the table:** `asan` is built by Clang at `-O2`, and was built by GCC at `-O1`. That is a little less strict. The optimiser may remove a faulty access before it is checked, and no address or undefined-behaviour sanitizer now sees the code of the compiler that builds the release.
  No planted fault was tried on both.

## Three tests that each failed once on a crowded machine

Their output was not kept. We ran each beside compilers on three cores, and with every router stopped at random for 60 or 220 ms in the mean, every 0.3 s.

| test | runs | cause | now |
|---|---|---|---|
| the bluffer of `test_congested.py` | 8 of 8 passed beside compilers; 5 of 5 failed with stalls | The product. A stall bunches the packets of a link that is an eighth full, and its far end then told the operator that it "saw it full" | That takes half of the capacity over half a second. The audit's own vouching is unchanged, and so is the test |
| the dashboard of `test_prometheus.py` | about 50 of 50 passed | By reading: with a scrape timeout of 1 s, a stall empties the panel for a moment. Pausing five routers before the last query does fail it so. We do not know that this is what happened | The test was wrong to ask at any moment. It still asks once, but at a moment when all six have been scraped for 3 s |
| `[spoiled]` of `test_failing_disks.py` | about 140 of 140 passed, also with waits of up to 13 s between its steps, and the router's writes delayed by up to 0.9 s | not found | unchanged |

**A second reader** read the dashboard's test. It still asserts once, and waits only for the scrapes, not for the answer. It no longer fails for a router that is slow to be scraped at that moment.

## On a slower machine

At 381e6652, on 32 cores of a Xeon, the gate took **2,033 s** and 39,000 CPU seconds, of which `asan` had 11,600 and `scenarios` 6,700. So the aim of 15 minutes is missed: that work alone fills 20.
For about ten minutes all waited for [one search for a seed](../bugs/open/home-through-the-unstable.md), which now takes 2 s. One test failed, by [a bug in planned work](planned-work.md#a-restart-between-two-ticks).

## The second round

With a cold cache the gate needed about 38,500 CPU seconds on the Xeon. A run of 1,273 s had shown 34,100, but it found the three sanitizers' builds in the cache.
900 s of 32 cores are 28,800. That run kept only 26.8 cores busy, and yet `tidy` got 4.3 cores for its eight processes: cores were idle at some times, and shared by two or more at others.

### What each change gains by itself

CPU seconds on three cores of the busy Xeon. Runs of simulations are the mean of three, side by side, with the cores rotated. They differ by up to 12% from round to round, and far less within a round.
"The mix" is one test each of `attack`, `hostile` and `sim`.

| change | measured on | before | after | gives up |
|---|---|---|---|---|
| clang-tidy skips the system's headers, by [a plug-in](../../scripts/gate/own_code.cc) | all of `scripts/lint`; before, in the crowded gate | 3,170 | 800 | Checks that compare our declarations with the system's. On two files, with further checks, all 531 findings were the same |
| ASan's compiler options: traps for undefined behaviour, no checks of provably safe locals, more inlining, no dead code for use after return | two attack tests | 8.9 | 6.8 | The words for the kind of undefined behaviour, unless `TALLYMESH_UB_MESSAGES` is on |
| `malloc_context_size=2` in the job `asan` | the same | 8.9 | 8.6 | The whole stacks of `new` and `delete` in the gate's report |
| No thread clock in tests | its share in a profile of the same | 6% | 0 | `longest_step_ms`, which no test reads |
| *those three together* | the mix under ASan | 20.0 | 14.3 | |
| mimalloc in the tests that simulate | the mix | 5.8 | 5.7 | |
| that, and huge pages | the mix | 5.8 | 5.3 | |
| huge pages | 14 s of `long-flows` | 21.4 | 19.6 | |

The four compiler options were not timed apart. On `core/link`, the traps cut the code from 501 to 409 kB, and the second and the last to 377. With all four, `asan-build` took 2,650 CPU seconds; it had taken 3,000 in the crowded gate.
Sixteen [planted errors](../../tests/sanitizers/planted_test.cc) are still reported. Twelve random scenarios gave the same records before and after.

The order of jobs changed too. **That was tried only with jobs that sleep,** as it takes the whole machine:

- `asan-build` starts at once, in the 14 cores that `build` leaves idle.
- `tidy` is back in the lane `bulk`, whose builds take 14 cores and not 20. The scenarios run about 13 processes, where their pools within workers came to over 30.
- `unit` starts its longest tests first even in a fresh clone, by [a list of durations](../../scripts/gate/durations.txt).

### The roofline of what stays

Estimates: the last cold figures, less the gains above, and for `unit` and `scenarios` some of what crowding cost.

| job | before, CPU s | now | divided by 32, s |
|---|---|---|---|
| `asan` | 10,900 | 7,800 | 244 |
| `scenarios`, of which `long-flows` on 20 seeds is 2,500 | 7,000 | 5,800 | 181 |
| the three sanitizers' builds | 5,150 | 5,400 | 169 |
| `unit` | 4,400 | 3,500 | 109 |
| `build` | 2,100 | 2,100 | 66 |
| `scenarios-large` | 2,050 | 1,900 | 59 |
| Python and the model | 1,800 | 1,800 | 56 |
| threads, labs and fuzzers | 1,900 | 1,800 | 56 |
| `tidy` | 3,170 | 900 | 28 |
| all | 38,500 | 31,000 | **970** |

So **900 s is out of reach on this Xeon with a cold cache**, even with no idle core. With the sanitizers' builds in the cache the roofline is about 840 s.
`quick` needs 8,400 CPU seconds, or 260 s, but **takes about 540 s**: 95 for the build, 266 for the real routers, which mostly wait, and 180 for the `alone` cases in a row. This round did not shorten that chain.

### What failed, or was left

| option | result |
|---|---|
| `malloc_context_size=0` | LeakSanitizer then reports no leak at all. The planted one showed it |
| ASan never gives memory back to the kernel | 1%, which is noise |
| `tally-lab` optimised across libraries | 4.5% of the scenarios, about 320 s, for a link of 200 s |
| The simulator's trays keep their memory | 2.4%. But ASan would see fewer stale pointers to datagrams |
| glibc's allocator in huge pages | 4.5%, against 8.4% with mimalloc |
| Tests' own files at `-O0` under ASan | One compiled in 19 s, not 39. Not run: the linker would take their slow copies of shared templates. `-O1` saves under a tenth |
| Clang 19 for ASan, with traps and no more inlining | 4% quicker than Clang 14 with all options, and builds in 17% less: about 800 s in all. Left, as its new checks need a whole run first. **The best next step** |
| Precompiled headers | Not tried. Parsing is a quarter of a unit's time, but the compiler cache refuses them unless it is told to be sloppy |
| Signatures that the process made itself are taken as valid | Not tried. Public keys are a tenth of `unit`, and this would save perhaps half of that |

The simulator's profile is otherwise flat. No function has over 8%, and the checkers, the JSON records and `scripts/check-run` do not show.

### A second reader

Nine more errors on the stack were planted in a small program: views of temporaries, a captured local, and overruns at either end. The old and the new options both reported all nine. Neither reported a tenth, a use after return.
So the gate sees what it saw. What is lost is that `detect_stack_use_after_return` can no longer be turned on by hand. No test measures memory through glibc, so mimalloc blinds none.

The two renewed planted bugs plant what they did before, and name the same checks. `-Wno-uninitialized` holds only for GCC with the profile; Clang's builds still warn.

## Timed on an EPYC

One run each, in a fresh clone with a cold cache, on 32 cores of family 26.

| | commit | wall, s | CPU, s |
|---|---|---|---|
| the whole gate | 8def1ead | 786 | 21,300 |
| the same in a fresh Debian 12 root, of which 112 s installed packages | 00c48ddc | 834 | 19,500 |
| `quick` | 31b356d2 | 168 | 4,400 |

**`quick` met its aim by doing less.** The tests on real routers take 490 s, mostly in waiting, so they now run only in the stage `python` and in the whole gate.

In that root `scripts/demo` passed first. The gate failed one check: the linter guessed a fuzzer's options from the file with the closest name, and a new test had become that. The fuzzers now have their own.

## The last runs for 0.4.0

They ran in a Debian 12 root that debootstrap had just made, and that held only a clone. There `scripts/demo` took 203 s at 3bd4ff5f, and named its attacker.

| commit | s | what failed |
|---|---|---|
| 3bd4ff5f, beside other load | 1,661 | Clang refused a loop in a new test, so AddressSanitizer's jobs did not run; with that mended, all their tests passed. And `rolling-upgrade`, [on seed 101](fragile-limits.md#wider-detours-round-a-drain) |
| 643b46ff | stopped | Every test on real routers: our wrapper had given the root an empty `/run` |
| 0a5d36f2, with the packages and compiler's cache of those | about 1,300 | The two below. Its last job, `tsan-lab`, was cut short by our mistake |

- `test_whatif.py` expected the shortest way round a drain, and the forecast rightly gave the wider one. The expected link has changed. A second reader found the test weaker on those wider links, so it now also demands that the traffic has moved. A first form, with two links within 2.5 points, failed once in ten runs on a busy host, and was not traced.
- ThreadSanitizer reported a race inside `shared_ptr`. That build undefines `__SANITIZE_THREAD__` for protobuf's sake, so libstdc++ kept a shortcut that it drops under that sanitizer. `_GLIBCXX_TSAN` is now defined.
