# blank-noc-keys-pass: a mapping with no value passed for an empty one

**State:** fixed.

**How it showed.** A tester left `noc_keys:` with nothing under it, which shuts every NOC out. `tallyd --check` passed it, and `customers:` and `sources:` too.

**Cause.** Only the two lists were asked whether they had a value.

**Fix.** The mappings are too, and so is each customer's list.

**Test.** `KeygenTest.EverySettingWithNoValueIsRefused` goes through every setting. It fails with the fix taken out.

**Cost.** A file that meant none must say `{}`.
