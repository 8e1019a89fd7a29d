# What segment summaries cost

From `bench/summaries.py --cost`: the last 20 s of `harrowgate.yaml` in the simulator. Bytes count once for each link, without the datagrams' overhead. A segment and its reverse are one.

| Harrowgate with | bytes, of the data | segments | most at one router | its signatures/s | its kB/s | most on one link |
| --- | --- | --- | --- | --- | --- | --- |
| no congestion | 0.078% | 39,519 | 336 | 40 | 47 | 167 |
| 1% congestion | 0.200% | 192,760 | 3,596 | 175 | 112 | 422 |
| five convictions | 0.425% | 523,682 | 11,200 | 409 | 218 | 1076 |
