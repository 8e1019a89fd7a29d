# pauses-excuse-every-outage: a judge that kept pausing rationed no outages

**State:** fixed.

**How it showed.** By reading, while [every credit and excuse](../../docs/limits.md#every-credit-and-excuse) was listed with its ration.

**Cause.** A router that has just paused, or that lags, may itself be why links fail, so it held no outage against a segment. It still credited the packets. While its host stayed slow, two faulty routers could drop everything before each reset of their link, without end.

**Fix.** The twelfth such outage, each within a minute of another, makes the segment `unstable`. Only a shortage of CPU among its neighbours, which faulty routers cannot feign, still excuses any number.

**Test.** `AnAccount.LaysOnlySoManyOutagesToItsOwnPauses`.

**Cost.** A router whose own pauses fail its links twelve times over calls its busy segments `unstable`. Its neighbours have long said so of those links.
