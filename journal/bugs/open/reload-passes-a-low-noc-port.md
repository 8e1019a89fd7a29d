# reload-passes-a-low-noc-port

**State:** not reached.
**Known issue:** A reload that adds `noc` on a port under 1024 exits with 0, though nothing then listens. There is an alarm, and `tallyd --check` in a shell refuses the file.

**How it showed.** A tester gave a router port 443 under systemd 252, with the package's unit.

**Cause.** The unit's `ProcSubset=pid` hides `/proc/sys`, so `require_ports_for_service` passes when the unit runs it. And `Loop::refusal_of` tries the port only if there was a `noc` before.

**To try.** Try the port at every reload that adds or changes it.

**Test.** [Its script](../../../tests/finds/hosts/reload-passes-a-low-noc-port) is expected to fail. It runs without systemd, and so shows the second cause.
