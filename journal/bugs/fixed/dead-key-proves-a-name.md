# dead-key-proves-a-name: whoever holds a pardoned router's old key can answer `tally` in its name

**State:** fixed.

**How it showed.** A tester read it in the code, and a test on real routers confirmed it. After x's pardon, another compromised router signed the challenge with x's old key, and `tally` took its answers for x's, without a warning.

**Cause.** The proof of a name asked only for a certificate by the operator, and nothing takes one back.

**Fix.** `tally` first collects the pardons of all the routers that it asks. A key that one of those has killed proves nothing, and its socket goes by its path.

**Test.** `test_a_key_that_a_pardon_has_killed_proves_no_name`, in `tests/e2e/test_weighed_words.py`.

**Cost.** One more question to each router. A pardoned router that still runs with its old key goes by its path too. If all that are asked lie, they can [withhold the pardon](liar-withholds-the-pardon.md).

**Second reader.** A tester pardoned a real router and left it running with its old key, cut off from the pardon. `tally agree` made it go by its path, warned, and did not show agreement. Reading the code gave no way for a liar to kill a key that is alive.
