# neighbours-pause-is-a-relapse: one router's pause kept traffic off its neighbour for 48 s

**State:** fixed.

**How it showed.** In tests/sim/regressions/seed-9000016.yaml, with no attacker, a stream got a fifth of its packets for 20 s beside a roomy way.

**Cause.** Honest failures had made the router on that way a suspect. The starving stream went back to it, and then the egress paused. The suspect's
link to the egress failed with all the egress's others, and that counted as a relapse, which made its pause 48 s. Only a first failure was ever
checked for being part of a crash.

**Fix.** A further failure of a suspect's link counts at once, as before. It is taken back if, within 1.15 s, the router at either side of the
suspect cannot be reached.

**Test.** tests/sim/relapse_test.cc. The stream gets 17% without the fix, and over 90% with it. The rest is lost in short visits to the thin way,
which belong to [starving-streams](../open/starving-streams.md). `seed-9000016` holds again.

**Cost.** A suspect whose accomplice beside it takes all its own links down is not shunned for longer for that. The accomplice becomes `unstable`.

**Second reader.** By reading only. A suspect cannot make the router beside it look gone while any other way leads there. Of two suspects side by side, the one that takes all its links down
excuses the other, but not itself, so their route is still shunned for longer.
