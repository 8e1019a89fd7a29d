# full-harm-list: a full list of harm passes for all of it

**State:** fixed.

**How it showed.** A second reader gave `tally explain` an ingress with 256 counts of harm, none through the convict. The answer had no caveat. Only a sentence under `Unknown` told of the limit.

**Cause.** The limit was known only to the text of one verdict, and `Hurt` said that no ingress reported damage.

**Fix.** `explain` names such ingresses on standard error and in `caveats`, and `Hurt` says "Not known". The status stays 0, as for an ingress that is silent: the verdicts are whole, and no other router has those counts.

**Test.** `test_a_full_list_of_harm_is_a_caveat`, in `tests/e2e/test_whole_answers.py`, and `AnIngressWithAFullBook.IsNotSaidToHaveSeenNoDamage`.

**Cost.** None.
