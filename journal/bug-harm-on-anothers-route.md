# harm-on-anothers-route: a router reported harm on routes that were not its own

**State:** fixed.

**How it showed.** A liar listed a victim on a route that began at another router, and `explain` showed it.

**Cause.** Only an ingress knows of harm, but nothing checked who was the ingress.

**Fix.** Harm counts only from the first router of its route. On the page, a link's failure counts only from its own end.

**Test.** `test_a_router_tells_of_harm_on_its_own_routes_only`, in `tests/e2e/test_proven_blame.py`, fails without the fix. In
`story_test.cc`, harm on a route from b now comes from b.
The rule for links on the page has no test of its own.

**Cost.** None. An ingress can still lie about its own customers, and `explain` says that the counts are its word.
