# import-flattens-small-weights: `topology import` made all small costs 1

**State:** fixed.

**How it showed.** A tester's weights of 0.01, 0.02 and 0.14 became 1, 1 and 1, which changed the shortest way.

**Cause.** Fractions were always multiplied by 10.

**Fix.** The factor is the least power of ten that makes all costs whole, or else the most that 16 bits allow. A cost that must still be raised to 1 gets a note.

**Test.** `Import.CostsKeepTheirRatioHoweverSmallTheyAre`. It fails with the fix taken out.

**Cost.** Maps with two decimals or more get larger costs than before.
