# java-refuses-the-nocs-certificate: the certificate around a key had no name

**State:** fixed.

**How it showed.** Found by a tester. Java 17 could not connect to the NOC's listener: "Empty issuer DN not allowed".

**Cause.** The certificate had neither issuer nor subject, and RFC 5280 demands an issuer.

**Fix.** Both are `CN=key`, for every router and client, so a stranger still learns nothing.

**Test.** `test_an_unknown_client_learns_nothing` in [test_noc.py](../../../tests/e2e/test_noc.py) demands those names. The tester's Java client was run once with the fix, and got as far as the router's key.

**Cost.** 28 bytes in each certificate.
