# What the compiler gains

**The problem.** After [the pipeline](packet-pipeline.md), the profile of 640 processes was flat: our own code took 52% of the CPU, and its 90 slowest instructions only 11.
So it no longer waited for memory. It ran too many instructions, through small functions in a dozen libraries.

**The method.** Builds were dealt out among the 96 routers of `bench/costs.py --sites 6 --batch-ms 20`, at rest, and then rotated, on six cores of a busy Xeon.
Two copies of one build differed by 0.1%. The profile was recorded on another cut and seed.

| each on top of the last | CPU for a packet and hop | at core routers | at edges |
|---|---|---|---|
| the log's fingerprints are GHASH alone, three parsers no longer stall, repeats fetch ahead, and `NDEBUG` | 0.937 | 0.942 | 0.931 |
| a profile, and `memset` in place of `rep stos` | 0.935 | 0.943 | 0.929 |
| optimisation across libraries, and no PLT | 0.946 | 0.959 | 0.934 |
| **all, measured again** | **0.833** | 0.855 | 0.814 |
| *alone:* across libraries, with no profile | 0.965 | 0.982 | 0.955 |
| *alone:* that and a profile | 0.891 | 0.915 | 0.876 |

The parts of the first row were not timed apart. 24 random simulations gave the same records before and after all three. They were no quicker.

**The log.** Its fingerprints never leave the router, so they need no pseudorandom function, and SipHash fell from 5.3% of the profile to 1.8.
GHASH is XOR-universal. Two stamps collide with a chance of about 2^-63, and two full packets of one stamp with 2^-49, where it was 2^-56. An attacker learns only that two have collided.

**`NDEBUG`** had never been set, so that our assertions would hold in a release. But without it Abseil puts half of a table's entries at the far end of their group, on purpose,
where its own prefetch does not reach. That is why "half still miss" stood in our code. Our checks are now `INVARIANT`, in every build. Those of the libraries run under the sanitizers.

## A profile in the repository

| option | |
|---|---|
| record it in every build | Two builds, of 16 and 11 CPU minutes, and a lab between them. No two builds would be alike |
| only for the package | The suite would test other programs than users get |
| **commit it** | 400 kB of generated data, as Go projects keep a `default.pgo`. Every release build is the same, and the compiler's cache works. It must be recorded again now and then |

It is trained on a cut of the main job, and on TCP through plain routers. What it never saw is optimised as usual.

## What failed

- With mold, GCC 12 crashed in linking `tallyd`. So the two routers use GNU ld.
- Debian 12's mold also aborted in linking `tally`, at two commits, with "ConcurrentMap is full". It estimates how many strings it will merge, so any commit can meet that. All other programs are linked with lld.
- Another library for GHASH, which is 14% of the CPU where there is no AVX-512. For 76, 588 and 8,000 bytes, intel-ipsec-mb takes 31, 96 and 1,049 ns with AVX2, and OpenSSL 72, 136 and 917.
- One pass for a link's tag and the log, in thought only: the neighbour knows the link's key, and could then aim at collisions.
