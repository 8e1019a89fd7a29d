# The cost beside a loss threshold

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

From `bench/baseline.py --cost`: `first-drop.yaml` as real processes, 3 times each, alternately. CPU is the whole routers', with the lab's traffic and wires, for each packet on each link.

| judge | bypass, s | CPU, µs a packet | control bytes | largest router, MB |
| --- | --- | --- | --- | --- |
| this version | 0.50, 0.50, 0.50 | 3.99, 4.00, 4.18 | 0.60%, 0.15%, 0.34% | 56, 42, 36 |
| threshold 2% | 8.42, 7.45, 7.07 | 5.25, 5.15, 4.83 | 9.47%, 10.18%, 9.77% | 45, 54, 44 |
