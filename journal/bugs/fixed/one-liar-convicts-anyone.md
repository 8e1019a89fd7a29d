# one-liar-convicts-anyone: `tally` called a healthy router convicted on another router's word

**State:** fixed.

**How it showed.** A liar listed `convicted:c` five times. `tally explain` said "c is convicted ... Held by 5 of the 5", and
`tally pardon c` killed its key.

**Cause.** Verdicts were merged by id, took their names from the first answer, and were believed by a count of entries.

**Fix.** A first fix checked ids and counted routers. Now no count makes blame true or false. It is shown only if some router
hands over evidence that verifies under the operator's key, that no pardon voids, and that holds at the f of the latest
certificates (`src/cli/incident/scrutiny.cc`). Pardons and certificates come from the key's folder and from every router asked, by
the new command `credentials`. All else is `unproven`, in `explain`, `show`, `watch`, `agree`, `--json` and the page, and `tally
pardon` refuses it. A router is set aside only on such proof. Blame that has ended needs most of those heard, and its evidence or
more than f of them. A route's reason is printed as "a says: ...". What liars can still do when no one else is asked is
[liar-withholds-the-pardon](liar-withholds-the-pardon.md).

**Test.** `tests/e2e/test_lying_router.py` has the first case: it fails without the first fix, and passes.
`tests/e2e/test_proven_blame.py` fails with only the first fix. In `test_commands.py`, the check that escape codes are made
harmless now uses a `lossy` verdict too, since the words of unproven blame are no longer printed. The three `Accounts` tests of
`story_test.cc` now say what is proven.

**Cost.** With no `operator.pub` at hand, all blame is `unproven`; `TALLY_KEYS` says where it is. Each router is asked once for
the evidence of each verdict that it holds or remembers, and once more for credentials. A liar can waste 3 s of that with false
evidence, and 20 s with true. A pardon that is signed and not yet handed over already makes its verdict `unproven` beside that
folder. JSON has the new verdict `unproven`.

**Second reader.** Broke the first fix in six ways: a liar as the only socket, or the only one to answer; two liars of three, who
also had the honest router set aside and so hid a true conviction; forged evidence, shown as "Proven"; pardoned evidence;
certificates with a smaller f; and a made-up past conviction. The rule above is that reader's.
Another got no false blame shown, but had true blame called `unproven` in two ways. A liar showed a certificate from before f was
lowered: now f + 1 routers are asked for the latest of such certificates. And a correct router that was slow with its evidence was
taken to have none: now it counts as not heard. Two liars of three also made a good pardon fail with "sign a new pardon". All three
are mended, with tests in `tests/e2e/test_weighed_words.py`. `explain` was also run from `/etc/tallymesh`, on two routers, on 640
sockets (1 s), and against routers of the previous version.
