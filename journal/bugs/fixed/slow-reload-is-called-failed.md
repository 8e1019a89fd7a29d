# slow-reload-is-called-failed: a reload that took over 10 s got no answer

**State:** fixed.

**How it showed.** A tester suspected it by reading. With a configuration file that took 12 s to read, `tallyd --reload` failed after 10 s, though the router went on to apply the file.

**Cause.** The control socket gave a whole session 10 s, the router's own work included. `tallyd --reload` means to wait for 80 s.

**Fix.** A client has 10 s to ask and 10 s to take the answer. The router has 90 s between the two.

**Test.** `ControlServer.AnswersARequestThatTakesLongerThanAClientMayToAsk`.

**Cost.** While the disk hangs, a command that waits for it holds a descriptor for 90 s.
