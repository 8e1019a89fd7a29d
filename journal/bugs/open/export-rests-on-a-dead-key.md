# export-rests-on-a-dead-key

**State:** not reached.
**Known issue:** An export of probes mixes rounds under a replaced key with those under the new one, with no warning. Given the pardon, `tally-verify` refuses the whole file.

**How it showed.** A tester replaced one end's key, handed over the pardon, and exported the link's case.

**Cause.** `certificates_of` in `probe_case.cc` looks at no pardon.

**To try.** Write the dead key's rounds to a file of their own, and warn.

**Test.** [Its script](../../../tests/finds/probes/export-rests-on-a-dead-key) is expected to fail.
