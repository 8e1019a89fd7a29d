# aggregate-takes-a-gateway: a tenant's packets came out at another site

**State:** fixed.

**How it showed.** A tenant's table led to the gateway of `blue`, and `red` had an aggregate that covers that address. `blue` crashed, and 20 of 20 of its packets came out at `red`.

**Cause.** A gateway fell to the next shorter prefix, as a destination does.

**Fix.** A gateway resolves only by its longest prefix. That alone leaves two ways open, so see [whose prefix it is](../../decisions/prefix-owners.md): the owner's key is being replaced, or no router has its certificate.

**Test.** `test_a_tenants_packets_reach_no_other_site_while_its_egress_is_down` in `test_prefix_owners.py`. All three cases fail without the fix. The last line of `EgressesTest.AnotherNextHop...` demanded the leak, and now forbids it.

**Cost.** Such packets are dropped. A new edge within an aggregate also changes the certificate of that aggregate's owner. A mesh needs one `tally keygen` for that.
