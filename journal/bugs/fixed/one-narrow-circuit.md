# one-narrow-circuit: a link kept sending large datagrams that one of its circuits lost

**State:** fixed.

**How it showed.** Found by a tester. One of two circuits began to lose datagrams of over 1,400 bytes. The router named that MTU, but 20 s later still repaired once for each packet, and the link was `lossy`.

**Cause.** A full-sized probe that any circuit answered ended small datagrams for the whole link. And probes left only from the first source port, so they tried one member of a bundle.

**Fix.** Small datagrams end only when no circuit in use is in doubt. Each new doubt is probed from the next source port, and the search stays with that port until the full size has crossed. A probe from any port is laid to the circuit that has its address.

**Test.** `test_a_link_fits_the_one_of_its_cables_that_loses_large_datagrams`, for circuits and for a bundle.

**Cost.** All circuits of the link carry small datagrams meanwhile. A bundle's ports are tried one a second, so one narrow member among many may take long enough to find that the link is `lossy` first.

**Second reader.** Its script holds on real routers, with its control, and the edited tests are as strict as before. One narrow member of 4 or 8 was found within 10 s, with no verdict.
