# Beside a loss threshold

*Measured on the first version (`bb59a2c` or earlier), and not repeated since the router was rewritten.*

From `bench/baseline.py`, in the simulator; one figure for each of 2 seeds. The last three cases have `one-customer.yaml`'s network and traffic, and the attacker does not cover up.

| case | judge | bypass, s | verdicts on correct routers only | delivered | control bytes |
| --- | --- | --- | --- | --- | --- |
| first-drop | this version | 0.50, 0.50 | 0, 0 | 99.9%, 99.9% | 0.51%, 0.59% |
| first-drop | threshold 2% | 5.80, 5.70 | 0, 0 | 99.6%, 99.7% | 9.55%, 9.58% |
| first-drop | threshold 5% | 5.80, 5.70 | 0, 0 | 99.6%, 99.7% | 9.55%, 9.58% |
| first-drop | threshold 10% | never, never | 0, 0 | 96.9%, 98.1% | 8.41%, 9.03% |
| 2% of one customer | this version | 0.54, 0.45 | 0, 0 | 52.1%, 52.3% | 0.61%, 0.57% |
| 2% of one customer | threshold 2% | never, never | 71, 30 | 95.7%, 98.9% | 12.42%, 13.36% |
| 2% of one customer | threshold 5% | never, never | 0, 0 | 99.0%, 99.2% | 12.16%, 13.32% |
| 2% of one customer | threshold 10% | never, never | 0, 0 | 99.0%, 99.2% | 12.16%, 13.32% |
| no attacker, 1% congestion | this version | -, - | 0, 0 | 99.0%, 99.3% | 0.09%, 0.09% |
| no attacker, 1% congestion | threshold 2% | -, - | 135, 47 | 95.7%, 98.9% | 12.42%, 13.36% |
| no attacker, 1% congestion | threshold 5% | -, - | 0, 0 | 99.0%, 99.3% | 12.16%, 13.32% |
| no attacker, 1% congestion | threshold 10% | -, - | 0, 0 | 99.0%, 99.3% | 12.16%, 13.32% |
| no attacker, 5% congestion | this version | -, - | 0, 0 | 96.1%, 97.1% | 0.14%, 0.13% |
| no attacker, 5% congestion | threshold 2% | -, - | 515, 409 | 73.5%, 63.8% | 13.18%, 13.80% |
| no attacker, 5% congestion | threshold 5% | -, - | 2, 407 | 96.0%, 75.0% | 12.16%, 14.09% |
| no attacker, 5% congestion | threshold 10% | -, - | 0, 0 | 96.0%, 96.7% | 12.16%, 13.31% |
