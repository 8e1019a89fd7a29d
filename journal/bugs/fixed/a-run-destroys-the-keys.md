# a-run-destroys-the-keys: a slip in `--out` cost the operator keys and files

**State:** fixed.

**How it showed.** `tally sim run --out mesh` replaced `operator.pub` with a key that anyone can derive, and a second run deleted the routers' keys. `tally lab up --dir`
overwrote `operator.key`, `tally keygen` signed a real mesh with a lab's key, `topology export` replaced a FIFO, and output to a full disk was a success.

**Cause.** `RunFolder::prepare` took any folder for its own.

**Fix.** Each of those is refused or reported. A folder that holds no run is refused if it has anything that a run would replace.

**Test.** `test_operators_files.py`: the six tests of those cases, and `test_a_simulation_replaces_no_file_of_the_operators_own`. All fail without the fix.

**Cost.** A scenario that is called `scenario.yaml` cannot be run into its own folder.

**Second reader.** The first mend guarded keys and evidence. A run still replaced the operator's own `scenario.yaml`, `topology.json` and `report.html`, which are now on the list with all its other files.
Another read every place where a run, a lab, a bundle or a merge removes files, and found none that reaches a folder made by `tally keygen`.
