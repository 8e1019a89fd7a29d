# avx-switched-off-crashes: two libraries used AVX where the system had switched it off

**State:** fixed.

**How it showed.** Found by a tester, on an emulated processor that lists AVX and has no XSAVE. `tallyd --check` passed, and the router died of SIGILL.

**Cause.** intel-ipsec-mb goes by CPUID alone. With that mended, the router linked up, and died all the same: HighwayHash's own choice took AVX2 too.

**Fix.** [fast.cc](../../../src/core/crypto/fast.cc) chooses for both, by the compiler's test, which also asks the system. AVX-512 that is switched off is masked in the same way; the emulator cannot show that.

**Test.** `test_a_router_forwards_on_a_processor_whose_avx_is_listed_but_switched_off` in [test_ordinary_hosts.py](../../../tests/e2e/test_ordinary_hosts.py), which fails with the programs of 6ca0de75, and with the first half of the fix alone.

**Cost.** None.
