# site-lost-collapses: on a busy host, the loss of three sites cost half of all packets

**State:** not reached. What is left is [collapse-at-640](collapse-at-640.md).

In [one run of `site-lost`](../../runs/harrowgate-0.4.0.md) on a busy host, 50% of packets were lost, signature checks rose to the end, and one router did not seal. On a quiet host it misses two limits.
A tester saw the same on 40 machines, of which a few were slow: 183 sound links and segments got verdicts, 27 routers stopped sealing, and the mesh had not recovered 40 s after the sites were back.
