# no-protocol-names: on a minimal Debian, a router with a TUN device did not start

**State:** fixed.

**How it showed.** A tester ran the suite in a bare Debian 12 root. Each `tallyd` with a TUN device ended with "cannot install the firewall ... Could not resolve protocol name". The demo has no such device, and worked.

**Cause.** [The firewall](laundering.md) names protocols, which nftables looks up in `/etc/protocols`. That is in `netbase`, which neither the package nor `scripts/setup` asked for.

**Fix.** Both do now.

**Test.** `test_guide.py -k names_of_protocols` fails without the fix. With `netbase` in that root, the tests that had failed there pass.

**Cost.** One more dependency.

**Second reader.** A tester read the change and found nothing. The test checks the package's dependencies only, and not the list that `scripts/setup` installs.
