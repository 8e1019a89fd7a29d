# alert-on-one-routers-word: one router's metrics paged the operator about a healthy one

**State:** fixed.

**How it showed.** One series in one router's metrics raised "a is convicted of harming traffic".

**Cause.** The rules took any router's word.

**Fix.** Every alert on a verdict needs more than half of the routers that are scraped, answering or not, and at least two. Each
counts once. Blame or `too_many_faulty` at fewer raises `TallymeshConvictionDisputed`, which names nobody. Prometheus cannot check
evidence, so the alerts send the operator to `tally explain`, which does.

**Test.** `tests/data/alerts_test.yaml`. One case fails without the first fix, and four more with only the first. "Each lasting
fault" now has its verdicts at two routers.

**Cost.** While half of the routers are down, or only one is scraped, a true conviction pages as disputed, a minute later, and
verdicts without blame raise nothing. Scrape at least 2f + 1 routers.

**Second reader.** The first fix covered convictions only: one router still raised the alerts for accused, lossy, unstable and too
many faulty, and had any router called congested. The only router that answered was a majority. And a liar could turn a true
conviction into a dispute with series called `up`. All are mended.
Another changed each threshold in turn. The tests missed two: a dispute over an accusation alone, and over too many faulty alone.
Each now has a case.
