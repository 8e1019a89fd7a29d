# evidence-file-names: a verdict could get no evidence file, or share one

**State:** fixed.

**How it showed.** It was suspected from reading. The name for a segment of routers with long names passes 255 bytes, so no file could be written. `accused:a_b:c` and
`accused:a:b_c` had one name, so a run's folder kept only one of them.

**Cause.** The daemon, the tool and the test bed each made the name by putting `_` for `:`.

**Fix.** One rule for all three, in `src/operator/evidence_file.cc` and [evidence.md](../../../docs/reference/evidence.md#files): such a name is cut to fit, and gets a digest of the id.
The audit of a run looks for files by the same rule. A damaged file under the second name no longer stops the evidence from being written.

**Test.** `EvidenceFile.HasANameOfItsOwnThatFitsWhateverTheRoutersAreCalled` and `EvidenceFile.IsWrittenAgainBesideACopyThatIsDamaged`. Both fail with the old rule put back.

**Cost.** Accusations of routers with `_` in their names get new file names. Old files stay.

**Second reader.** Gave 15,000 random ids with long names, `_` and `*` to the rule and to the audit's copy of it. They agreed on all, and no name passed 222 bytes.
The clashes that were looked at all need an accusation of a single router, which does not exist. The audit still wants one exact file for each verdict.
