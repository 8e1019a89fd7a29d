# fast-clock-erases-counts: one boot with a fast clock deletes all customers' counts

**State:** fixed.

**How it showed.** A tester found it on real routers. An ingress booted once with its clock 31 days ahead. All its earlier counts were gone.

**Cause.** Files were deleted by their age on the host's clock, and ordered by it.

**Fix.** That rule is deleted. Files are numbered in the order of writing, and go only when all fill 64 MB.

**Test.** `test_old_files_are_not_deleted_by_their_age`, and `CustomerFiles.AreNeitherDeletedNorHiddenByAWrongClock`. The test on real routers fails with 0.2.0.

**Cost.** A quiet ingress keeps its counts for longer than 30 days.
