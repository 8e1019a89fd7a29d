# harm-on-anothers-route: a router reported harm on routes that were not its own

**State:** fixed.

**How it showed.** A liar listed a victim on a route that began at another router, and `explain` showed it.

**Cause.** Only an ingress knows of harm, but nothing checked who was the ingress.

**Fix.** Harm counts only from the first router of its route. On the page, a link's failure counts only from its own end.

**Test.** `test_a_router_tells_of_harm_on_its_own_routes_only`, in `tests/e2e/test_proven_blame.py`, fails without the fix. In
`story_test.cc`, harm on a route from b now comes from b.
The rule for links on the page is `test_on_the_page_a_links_failure_counts_only_from_its_own_end`, in
`tests/e2e/test_weighed_words.py`.

**Cost.** None. An ingress can still lie about its own customers, and `explain` says that the counts are its word.

**Second reader.** A socket's name was its own word, so a liar got round the rule by calling itself c, if c was not asked.

**Second fix.** `tally` sends each socket a random challenge (`prove_name`). The router signs it as a `NameProof`, a type of its own, so the signature passes for nothing else. It must verify under a certificate
for that name, and the certificate under the operator's key. A socket that fails goes by its path, with a warning, so no route begins at it; and the true router keeps its name.
`test_a_liar_cannot_speak_for_a_router_that_is_not_asked` fails without it. `test_a_name_takes_a_fresh_proof_by_the_certified_key` tries another's key, a taped proof and another operator's certificate.
It costs one more question for each socket, and with another mesh's key at hand all sockets go by their paths. As for blame, nothing can be checked without the operator's public key, and whoever has stolen one of c's keys is c.

A tester asked real routers across a pardon and a change of key, with one paused, with no key at hand and with another mesh's. No true name was refused under the right key. Under the wrong one, `tally path` and `tally drain NAME` know no names either.
