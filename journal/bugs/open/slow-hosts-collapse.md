# slow-hosts-collapse

**State:** not reached.
**Known issue:** If two hosts of eight lose half of their CPU, a mesh of 448 routers delivers little more than half of its packets, and an attacker is excluded late or never.

**How it showed.** A tester showed it on 28 of Harrowgate's sites, with three seeds of three. Without slow hosts 98% was delivered, and every attacker was excluded within 0.7 s. See also [collapse-at-640](collapse-at-640.md).

**Cause.** Four loops feed themselves.

1. A neighbour that says it is behind is given up like a dead one. The news of its links then costs every router CPU, the slow ones too.
2. A transit router with `batch_ms` cannot shed load, and its receipts and hellos wait behind data.
3. On a thin map no router has enough neighbours to see a shortage, so ingresses move and trace routes at full rate.
4. On a thin map the forwarding table overflows, and is emptied again and again.

**To try.** Keep a slow neighbour's link up for longer, give receipts and hellos a socket of their own, ration moves and traces, and let the forwarding table grow. A tester's trial of the first alone prevented the collapse on two seeds of three, and broke three tests.

**Test.** None in the suite: it takes 448 routers and 16 quiet cores. [slow-hub-is-lossy](slow-hub-is-lossy.md) shows one slow router.
