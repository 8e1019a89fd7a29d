# files-without-a-limit: a huge file took all of a router's memory, or held up its start

**State:** fixed.

**How it showed.** We listed every input and its limit. Files had none, but for the counts and `tally-verify`'s evidence. With gigabytes of zeros after a key, a certificate or `tallyd.yaml`, a reload read them all into the running router.
A start did the same with the files beside the ledger, and searched the events file for its last line at one system call a byte.

**Cause.** `read_file` read to the end, and three readers took lines of any length.

**Fix.** `read_file` refuses over 256 MiB. A file that a router can do without then counts as missing. An unfinished event is sought in the last MiB only; if no line ends there, nothing is cut off.

**What has no limit.** The ledger, which a router holds in memory, and whose records are bounded by the protocol. The record of a key folder's unfinished change, which must be finished whatever its size. The lines that a lab has recorded.

**Test.** `test_oversize_input.py`.

**Cost.** A larger file is refused. A `tallyd.yaml` of 16 MiB that is made to be costly, of 8 million letters in a list, takes 4.8 GB and 17 s to refuse, and a longer one more.

**Second reader.** `tallyd.yaml` first had a limit of its own, which [a real file passed](long-routes-are-refused.md).
