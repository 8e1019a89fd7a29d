# many-prefixes-prevent-a-conviction: a router with a large certificate was never convicted

**State:** fixed.

**How it showed.** Found by a tester. With `f` = 3 and 6,500 prefixes on x and its neighbours, five links of x were accused, nobody was named, and no alarm was raised.

**Cause.** A finding holds each accusation's certificates, and the ledger refused one that did not fit into a message.

**Fix.** Such a finding crosses a link one accusation at a time. A `static_assert` shows that 33 witnesses fit, each with the longest segment of the largest certificates.

**Test.** `test_one_rule.py -k larger_than_a_message`. It fails on the programs of a01601c2. `TheLargestConviction` draws and carries the extreme case.

**Cost.** At that extreme a finding has 21 MiB, on the disk and as a file, and twice that in memory. A router that knows the certificates is sent none, except when a link comes up. A neighbour can have a router hold 561 true accusations for the length of a session.

**Second reader.** On seven processes, a finding of 21 MiB at `f` = 32 reached the others and an empty disk, while a neighbour was killed. It was exported, and verified.
One that needs far more than `f` + 1 accusations is [another bug](../open/finding-too-large.md).
