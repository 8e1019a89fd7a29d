# pauses-excuse-every-outage: a judge that kept pausing rationed no outages

**State:** fixed.

**How it showed.** By reading, while [every credit and excuse](../../../docs/reference/limits.md#every-credit-and-excuse) was listed with its ration.

**Cause.** A router that has just paused, or that lags, may itself be why links fail, so it held no outage against a segment. It still credited the packets. While its host stayed slow, two faulty routers could drop everything before each reset of their link, without end.

**Fix.** The twelfth such outage, each within a minute of another, makes the segment `unstable`. Only a shortage of CPU among its neighbours, which faulty routers cannot feign, still excuses any number.

**Test.** `AnAccount.LaysOnlySoManyOutagesToItsOwnPauses`.

**Cost.** A router whose own pauses fail its links twelve times over calls its busy segments `unstable`. If its neighbours pause too, no verdict on those links comes first.

**Second reader.** Real routers were each stopped for 0.14 s every second, and for 1.6 s about every 15 s, for 150 s. A ring of six lost 28% of its packets, and four of its segments became `unstable`, the first after 81 s. Without the fix none did: with two neighbours, no router can see a shared shortage.
Seven routers with three to five links each got no verdict. Nor did 20 pauses of all routers at once. It was not run with 640 processes. The test fails without the fix.
Géant, starved of CPU in the simulator until it lost 72% and 92% of its packets, got as many verdicts with the fix as without.
