# way-back-loops-own-customers: one of the guide's ways back to 0.2.0 cut an edge off from its customers

**State:** fixed.

**How it showed.** Found by a tester. One router's aggregate covered another's prefix. After the upgrade and its `tally keygen`, the tester went back by taking the later settings out of `tallyd.yaml`. That edge's host then routed its own customers into `tally0`.

**Cause.** This release writes `routes` whole, and `tallyd` splits them. In 0.2.0 only `tally keygen` did, so the file is wrong for it with no later setting in it.

**Fix.** That way is gone from [the guide](../../../docs/operate/maintenance.md#upgrading). It says to put back the saved file, or to have the older `tally keygen` write new ones into a scratch folder, which needs no key and also serves a mesh that has changed since.

The tester had also read in the code that 0.2.0 deletes counts that are over 30 days old, though the guide said that all come back. It does. The guide now says to copy them, and to put them back.

**Test.** The suite has no programs of 0.2.0. `test_a_scratch_folder_gives_the_same_settings_so_the_way_back_needs_no_key` compares a scratch folder's files with recorded ones of that release. With its programs, the tester's case was run by the new way, with a router added after the upgrade: the customer was reached, and no alarm was raised at its edge. Counts with a date of 40 days ago were deleted, and were told again once put back.

**Cost.** None.

**Second reader.** The tester's script plays the way that is gone, so it cannot hold. The new way is sound: after a removal, a new key and a rotation, 0.2.0 split the aggregate in its scratch files, and its `tallyd --check` took them beside the real keys.
