# Growth

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

`scripts/bench growth --pps 2000 --threads 8`, seed 1. Harrowgate's own rate is 20,000 packets/s a router.
Rates, CPU and memory are means for one router, and the last two include the simulator's own.
[Why control grows](../../replaced/growth.md#control-bytes).

| routers | 160 | 640 | 2560 |
| --- | --- | --- | --- |
| links | 2018 | 8302 | 32826 |
| checks | held | held | held |
| converged, s | 0.80 | 1.00 | 1.50 |
| bypass, s | 0.62 | 0.50 | 1.13 |
| excluded, s | 0.55 | 0.69 | 1.35 |
| named, s | 6.98 | 11.05 | 10.49 |
| sound links called lossy | 0 | 0 | 0 |
| lost in queues, % | 4.97 | 4.55 | 2.00 |
| packets/s | 1,947 | 1,927 | 1,970 |
| control, kB/s | 8.64 | 16.17 | 41.80 |
| control, % of data | 1.32 | 2.49 | 6.28 |
| CPU, % of a core | 1.28 | 1.57 | 1.46 |
| memory, MB | 2.95 | 5.07 | 11.43 |
| real time, s | 11.88 | 64.76 | 403 |

![](growth.png)

Commit 534a0d5, on virtual machines of 8 cores, whose speeds differ by up to a factor of 2. The largest run needs about
30 GB. **In it the victim's stream got under half for 4 s**; for 1 s in the smallest.
