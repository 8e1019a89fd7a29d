# dead-key-upheld: a pardon could uphold the conviction of a correct router

**State:** fixed.

**How it showed.** A second reader tried to break the first mend of [stale-pardon](../open/stale-pardon.md). x's key was dead, and a and y were compromised.
Asked through a's socket, `tally pardon y` signed that the correct b was convicted, on evidence signed by a, y and x's dead key. Routers take such a finding once it is upheld.
And after `keygen --replace y`, `keygen --replace x --uphold y` upheld y's *new* key, which nobody had convicted, and not the old one.

**Cause.** The tool checked the evidence's signatures, but not the pardons. `replace_key` took the generation from the operator's folder.

**Fix.** `tally pardon NAME` upholds no conviction whose evidence is voided by a pardon in the folder or at a router asked, and takes the generation from the evidence. `--uphold NAME` needs
`:GENERATION` if that router has had several keys. What the operator upholds by hand is still the operator's word.

**Test.** `test_no_pardon_upholds_a_conviction_that_a_liar_has_made_from_a_dead_key` and `test_keygen_upholds_no_key_but_the_one_that_is_convicted`
in `test_pardons.py`. Both fail without the fix.

**Cost.** Keep `mesh/pardons` whole.

**Second reader.** Read against a liar that brings evidence from a dead key, and against the generation of a key that was replaced meanwhile. Neither gets into a pardon that the tool signs,
if the folder or any router asked has the earlier pardon. Where the tool only advises `--uphold`, the advice is no better than the routers asked.
