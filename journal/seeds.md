# Tests that do not pass by luck

About 20 pinned scenarios failed on a large share of other seeds, so one extra random draw turned eight tests red.
Each such scenario now runs on 20 seeds, and is judged by how often it fails, against a count recorded from d0ea2076.
The counts are in `tests/sim/expected-failures.txt`, and the bounds in `tests/recorded_rate.h`.
