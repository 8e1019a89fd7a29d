# long-routes-are-refused: tallyd refused a file that `tally keygen` had written

**State:** fixed.

**How it showed.** Found by a second reader. With 140 edges of 6,500 prefixes each, `tally keygen` wrote a `tallyd.yaml` of 17 MB for an edge without `routes`. `tallyd` refused it, though it had read such files before.

**Cause.** [The limits on files](files-without-a-limit.md) gave that one 16 MiB, and it lists all other routers' prefixes.

**Fix.** It has the limit of any other file, like the roster, which lists them too.

**Test.** `test_settings_as_long_as_the_routes_to_140_full_edges_are_read`. `test_a_file_at_a_reload` has the new limit.

**Cost.** A router takes about 35 times the size of its `routes` in memory while it reads them, as it did before there were limits.
