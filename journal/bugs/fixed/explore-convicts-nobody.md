# explore-convicts-nobody: the lab's guide leads to no conviction

**State:** fixed.

**How it showed.** A tester followed that section.

**Cause.** A bare map gets `f` = 3, so a conviction by witnesses needs four. No router of Abilene has over three links.

**Fix.** The guide starts from `examples/demo.yaml`, where `f` is 1, and says what a bare map gives.

**Test.** `test_the_attack_that_the_labs_guide_suggests_ends_in_a_conviction`, in `tests/e2e/test_page_incidents.py`. It takes its commands from the guide.

**Cost.** None.
