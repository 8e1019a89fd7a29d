# check-passes-a-taken-tun: `tallyd --check` passed a TUN device that another program holds

**State:** fixed.

**How it showed.** A tester let another program hold `tally0`. The check exited with 0, and the start with 3.

**Cause.** The check went by the device's hardware type. That also passed a device with several queues.

**Fix.** If the device exists, the check asks the kernel for it as the start does, and lets it go. It spares the router's own: that of one which runs, or which systemd holds after a crash.

**Test.** `test_the_check_fails_on_a_tun_device_only_while_another_program_holds_it` in `test_service.py`, and the case `multi_queue` there. Both fail with the released programs.

**Cost.** A persistent device that nobody holds has a carrier for a moment, and gets the flags that the start would give it.
