# explore-convicts-nobody: the lab's guide leads to no conviction

**State:** not reached.
**Known issue:** The attack under "Explore" in docs/lab.md gets links accused, but never convicts the router.

**How it showed.** A tester followed that section.

**Cause.** A bare map gets `f` = 3, so a conviction by witnesses needs four. No router of Abilene has over three links.

**Test.** `test_the_attack_that_the_labs_guide_suggests_ends_in_a_conviction`, in `tests/e2e/test_page_open_bugs.py`, is expected to fail. It takes its commands from the guide.
