# overcertified-link: a link that is certified for more than it carries becomes `lossy`

**State:** impossible.
**Known issue:** A full link whose certified capacity is more than its wire carries, even for a second or two, becomes `lossy`, though both its routers are correct: certify less, or nothing.

**How it showed.** docs/limits.md admitted it, and the test below shows it.

**Cause.** The queue shapes to the certified figure, so the excess is lost on the wire, where it cannot be pleaded as overflow.

**Why it stays.** A dropper on a link with room can delay and withhold datagrams exactly as a slower wire would, so both ends' neighbours see the same in either case. One of the two must be misjudged.
To [measure](uncertified-link.md) certified links too would pass the test below, but every dropper could then escape exclusion on every link, and no floor could be relied on.
So the operator chooses for each link: a certified capacity is held to, and a link without one is measured. The verdict blames nobody, and `tallyd` raises an alarm with the rate that it found.

**Test.** `AFullWire.GivesNoVerdictIfItIsCertifiedForTooMuch` is expected to fail. Its scenario is `tests/hostile/open/overcertified-link.yaml`.

**Second reader.** A tester agrees that no rule can both spare this link and exclude a dropper that mimics it. Which to give up is a choice, and on uncertified links it is made the other way.
The argument covers the verdict, but not the outages: a real wire of 10 Mbit/s, certified for 50 and offered 20, failed every 2.5 s and delivered about a fifth. The alarm came after 4 s.

**The outages are mended.** A certified link is [paced](../../decisions/pace.md) too once its wire has lost datagrams beyond repair. It advertises nothing, and its overflow is still confirmed only by the certificate, so a dropper gains no excuse.
In 100 simulated seconds a wire of 3 Mbit/s, certified for 10 and offered 6, failed 30 times and delivered 30% of its rate. It now stays up and delivers 97%. `AWireThatIsCertifiedForTooMuch.StaysUpAndIsKeptBusy` fails without that.

**What that costs.** A second reader shaped a real wire, certified for 100 Mbit/s and offered 29, to 5 for 1.2, 2 and 3 s. The link used to fail, which excused the loss, and there was no verdict. Now it stays up, and its segment was `lossy` each time.
To pace a certified link only after it has failed once or twice was tried. In the simulator, 20 dips of 0.8 to 5 s then gave 11 verdicts, against 13 with the pace and 12 with none. It was not kept.

**Traced.** The test's `lossy:a:p:q` is true. Of 3,232 packets in its interval 2,505 were counted out of the segment, and of the next 4,252 only 1,085. No plea counted, as q had not seen the link full.
