# harm-on-anothers-route: a router reported harm on routes that were not its own

**State:** partly fixed.
**Known issue:** A compromised router's socket can take the name of a router that is not asked, and tell of harm and failed links in that name; it cannot blame anyone so.

**How it showed.** A liar listed a victim on a route that began at another router, and `explain` showed it.

**Cause.** Only an ingress knows of harm, but nothing checked who was the ingress.

**Fix.** Harm counts only from the first router of its route. On the page, a link's failure counts only from its own end.

**Test.** `test_a_router_tells_of_harm_on_its_own_routes_only`, in `tests/e2e/test_proven_blame.py`, fails without the fix. In
`story_test.cc`, harm on a route from b now comes from b.
The rule for links on the page is `test_on_the_page_a_links_failure_counts_only_from_its_own_end`, in
`tests/e2e/test_weighed_words.py`.

**Cost.** None. An ingress can still lie about its own customers, and `explain` says that the counts are its word.

**Second reader.** A socket's name is its own word, so a liar gets round the rule by calling itself c, if c is not asked:
`test_a_liar_cannot_speak_for_a_router_that_is_not_asked` is expected to fail. A fix is not yet attempted. The lead is to have each
router sign a fresh number with its certified key, which needs a new signed message.
