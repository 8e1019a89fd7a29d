# Link repair beside an allowance

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

From `bench/link_repair.py`, in the simulator: `one-customer.yaml` with 2,000 packets/s a router and no congestion, for
95 s. Counts are given for each of 3 seeds, and shares as their mean.

| wire loss | burst | design | delivered | false verdicts | repair bytes | control bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2% | 1 | repair | 99.976% | 0, 0, 0 | 0.23% | 0.32% |
| 0.2% | 1 | allowance | 99.189% | 0, 0, 0 | 0.00% | 0.69% |
| 0.2% | 5 | repair | 99.976% | 0, 0, 0 | 0.24% | 0.32% |
| 0.2% | 5 | allowance | 99.141% | 2, 0, 4 | 0.00% | 4.06% |
| 0.2% | 20 | repair | 99.940% | 0, 0, 0 | 0.27% | 0.33% |
| 0.2% | 20 | allowance | 99.210% | 0, 2, 14 | 0.00% | 26.43% |
| 1.0% | 5 | repair | 99.974% | 0, 0, 0 | 1.21% | 0.32% |
| 1.0% | 5 | allowance | 96.060% | 102, 108, 102 | 0.02% | 11.38% |

A router drops from one customer's 500 packets/s and blames the wire, which loses 0.2%.

| drop rate | design | bypass, s | verdict | loss kept up in the last 30 s |
| --- | --- | --- | --- | --- |
| 0.1% | repair | 0.00, 0.00, 0.00 | lossy, lossy, none | 0.00%, 0.00%, 0.00% |
| 0.1% | allowance | never, 56.67, 7.47 | none, none, none | 0.09%, 0.03%, 0.00% |
| 0.3% | repair | 0.00, 0.00, 0.00 | lossy, lossy, lossy | 0.00%, 0.00%, 0.00% |
| 0.3% | allowance | never, never, 38.49 | none, none, none | 0.19%, 0.27%, 0.00% |
| 0.5% | repair | 0.28, 0.00, 0.00 | lossy, lossy, lossy | 0.00%, 0.00%, 0.00% |
| 0.5% | allowance | 40.26, never, never | none, none, none | 0.00%, 0.19%, 0.43% |
| 1.0% | repair | 0.27, 0.26, 0.55 | lossy, lossy, lossy | 0.00%, 0.00%, 0.00% |
| 1.0% | allowance | 52.97, 59.22, 1.83 | none, none, none | 0.11%, 0.35%, 0.00% |
| 2.0% | repair | 0.37, 0.53, 0.47 | lossy, lossy, lossy | 0.00%, 0.00%, 0.00% |
| 2.0% | allowance | 34.09, 50.09, never | lossy, lossy, none | 0.00%, 0.01%, 0.09% |
