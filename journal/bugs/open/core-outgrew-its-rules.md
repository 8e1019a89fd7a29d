# core-outgrew-its-rules: the core is larger and more tangled than its rules allowed

**State:** not reached.
**Known issue:** The data plane and the boundary have over 13,000 lines, where one cap allowed both 12,500. And 11 includes of the control plane point to a later folder, where none was allowed. No router behaves wrongly for either.

**How it showed.** The tests were changed to fit: the cap [became two](../../runs/second-reading-threads.md), and the rule on includes got [a list of exceptions](../../../tests/architecture/upward-includes.txt).

**To try.** Six of the includes are of `manage/event_writer.h` or from it, and it could move to an earlier folder.

**Test.** `test_a_core_folder_includes_only_those_before_it` and `test_the_two_together_keep_within_the_first_cap` are expected to fail.
