# one-question-stops-a-router: one large question from a NOC, and a reload, stop a router for 24 s

**State:** fixed.

**How it showed.** A tester's NOC sent one line of 330,000 empty objects. The listener answered nobody for half a minute, and a reload that closed it stopped forwarding meanwhile.

**Cause.** The JSON parser, when given a callback, walks a whole list after each object in it. To close the listener, the loop waited for that thread, which could also be waiting 5 s for the disk.

**Fix.** One function reads requests for the listener and the control socket, with no callback, and then checks their depth. The listener's thread waits for nothing: an answer from the disk is handed to it when it is there. So the loop waits at most for one question to be parsed, or one answer to be written. An exception in a reload's steps on the loop now fails the reload, and not the process.

**Test.** `test_a_megabyte_of_small_objects_is_answered_at_once_and_ten_are_refused` in tests/e2e/test_noc.py. It fails with the earlier programs. The fuzz target `request` is new.

**Cost.** A request that is nested over 16 deep is refused. The listener used to leave the deep parts out.
