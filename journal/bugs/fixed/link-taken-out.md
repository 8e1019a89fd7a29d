# link-taken-out: the operator removed a link, and correct routers became `lossy`

**State:** fixed.

**How it showed.** A second reader of [packets-outrun-a-certificate](packets-outrun-a-certificate.md) reloaded a router without one of its links,
while a stream crossed it. Four sound segments before that link, and with k = 1 two correct routers as a whole, became `lossy`. There was no attacker.

**Cause.** The certificate travelled against the stream. Each router refused the route at once, while the one before it was still sending, and gave no
credit as all the links of its segments were up.

**Fix.** For 3 s after a certificate has taken a link out, routes over it are credited but not refused, as with a new verdict. Their packets are lost
at that link, where a link that is down explains it.

**Test.** `ALinkThatIsTakenOut` in tests/hostile/removed_link_test.cc. It is one of 36 cases that were run (k, the delay, which ends are reloaded, and
where the other way begins): 4 gave false verdicts without the fix, and none with it. `ARouteOverALinkThatWasTakenOut` shows that the refusal comes.

**Cost.** A router keeps each other router's last certificate but one. For those 3 s a faulty ingress can still send toward the link that is gone.

**Second reader.** Read the change for a way to blame, or to earn the credit at will, and found none: only a new certificate begins the 3 s, and only the operator signs one. Ran no attack.
