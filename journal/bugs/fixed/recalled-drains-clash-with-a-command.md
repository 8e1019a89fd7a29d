# recalled-drains-clash-with-a-command: a drain that was just confirmed ended when the links came up

**State:** fixed.

**Found by.** A second reader, on real routers.

**How it showed.** A router started from an older disk, with a drain that had since been undone. `drain` or `drain --keep` was confirmed before its links were up, and the neighbours' copy then ended it. On an empty disk, `--undo` or `--link` at that time lost all the other lasting drains.

**Cause.** The fix for [lost-disk-ends-a-drain](../open/lost-disk-ends-a-drain.md) had one version for all drains, and the later side won whole. A command that changed nothing on the disk got no version.

**Fix.** The router remembers the commands since its start, and applies them on top of what it is handed. If it restarts once more before it hears a neighbour, the later side wins whole again. Giving every early `--keep` a version was tried: it rewrites an old store that `test_upgrades.py` wants unchanged.

**Test.** `test_a_command_before_the_drains_are_back_changes_only_what_it_names`, and the test after it, in `test_lost_disk.py`.

**Cost.** None.
