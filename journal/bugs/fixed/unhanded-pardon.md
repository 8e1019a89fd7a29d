# unhanded-pardon: a pardon that no router has makes a sound conviction look void

**State:** fixed.

**How it showed.** Seen by a tester, and again in another's case. `tally pardon --file` rightly refused a pardon. `tally show exclusions` then said of a conviction in force: "the operator has signed a pardon that voids its evidence. Do not act on their word."

**Cause.** Pardons are also read from the key's folder, so that [liars cannot withhold one](liar-withholds-the-pardon.md). Nothing there says whether it was handed over.

**Fix.** If more than `f` of the routers asked hold the conviction, and none of those asked has a pardon that voids it, a correct router enforces it. It is then shown as in force, with a warning that names the pardon in the folder.
`tally pardon` still does not uphold it: the pardon may have been handed over behind a partition, and these routers may have [believed the dead key](../open/dead-keys-convict.md).
With `f` holders or fewer it stays `unproven`, as they may all be [withholding the pardon](liar-withholds-the-pardon.md).

**Test.** `test_a_pardon_that_no_router_has_casts_no_doubt_on_another_conviction`, in `tests/e2e/test_pardons.py`, is the first case, and fails without the fix. `test_nor_is_a_conviction_upheld_that_such_a_pardon_voids` guards the limit.

**Cost.** A field `awaits_pardon` in the JSON of `tally explain`.

**Second reader.** A tester repeated the case on real routers: `show exclusions` and `explain` give the conviction with the warning, and `tally pardon` refuses to lift it. `tally agree` still called it `unproven`. It now goes by the same rule: `test_pardons.py -k agree_on` fails without that.
Another tester read that change and reran its test, which asserts what the expected failure did, and also that two holders are not enough. Nothing was found.
