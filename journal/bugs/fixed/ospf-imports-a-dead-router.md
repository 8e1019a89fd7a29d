# ospf-imports-a-dead-router: `topology import` kept a dead router of a shared network

**State:** fixed.

**How it showed.** A tester unplugged one of four OSPF routers on an Ethernet. The import still had four routers and six links.

**Cause.** Only router LSAs were read. The dead router's stays for an hour, and the others' name the network and not their neighbours, so none of them changes. Only the network's LSA does.

**Fix.** The file also holds `show ip ospf database network json`, and a router counts on a network only if that lists it. Without it, a file in which three or more routers share a network is refused, with the command to run.
With two, the survivor's own LSA tells.

The tester's script saved only router LSAs, and wanted them taken before the fault and not after it. They are the same but for their age, so it now saves both kinds. What it demands is unchanged.

**Test.** `Import.ARouterThatItsEthernetNoLongerListsIsLeftOut`, on FRR's own output in the tester's case. It fails with the fix taken out.

**Cost.** The former command no longer does for such networks.

**Second reader.** The new script differs only in the command that saves the file, and is as strict: it still needs all four routers before the fault. It held on real FRR. So did the death of the designated router, `vrf all`, and a map with no shared network. Saved output was read with a BOM and CRLF, and in either order, and refused when cut short.
