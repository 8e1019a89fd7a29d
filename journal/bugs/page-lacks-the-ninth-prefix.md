# page-lacks-the-ninth-prefix

**State:** not reached.
**Known issue:** The page's search knows only the first eight prefixes of each router.

**How it showed.** A tester showed it on real routers, with a control that passes.

**Cause.** A status has only `kMostPrefixesShown` of each router's.

**Test.** [The tester's script](../../tests/finds/clients/page-lacks-the-ninth-prefix) is expected to fail. It has the steps.
