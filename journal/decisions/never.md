# "Never" is a value of its own

**The problem.** About 130 members were written `Instant x{}`, to mean "this has not happened". `Instant` was a `time_point` of the monotonic clock, so they meant "at the host's boot".
On a host that had just booted, that was a moment ago: see [young-host-skips-the-pause](../bugs/fixed/young-host-skips-the-pause.md). Another 40 used `Instant::min()`, from which no age can be worked out without overflow.
A date from the disk that lay before the boot was also earlier than "never". The simulator showed none of it, as its hosts had always been up for 1,000 s.

| option | result |
|---|---|
| `std::optional<Instant>`, and no default constructor | Weighed only. Each use gets a branch, and members in the packet path double in size |
| Add a large offset where the daemon reads the clock | Weighed only. Every other maker of an `Instant`, the tests too, would have to remember it |
| `absl::Time`, with its infinite past | Weighed only. Its default is still its epoch, and it takes 12 bytes |
| **A class whose default is 200 years before the boot** | Chosen. It has the same size and instructions, and nothing has to be remembered. `min()` is gone |

The value is finite, so that `now - x < pause` and `x + pause > now` are right as they are written. It lies before 1970 by any clock that an epoch can hold, and its age fits nanoseconds.

**What it changed.** One place had meant the host's boot, in `TimeSource::on_start`, and now says `Instant(0s)`. 24 random scenarios gave the same digests before and after.

**Reboots in the simulator** now start the monotonic clock at 10 ms. First boots keep their 1,000 s, so both cases are run. A host that an attack may strike keeps its clock, as its intruder's plans outlive the reboot.
