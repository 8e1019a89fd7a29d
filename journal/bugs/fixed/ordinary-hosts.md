# ordinary-hosts: five settings of a host that stopped a router, or lost its packets

**State:** fixed.

| the host had | what happened | cause | fix |
|---|---|---|---|
| `rp_filter=2` | 0 of 20 packets with another way back arrived, nor did "fragmentation needed" | On a device with no IPv4 address, Linux takes loose for strict | The TUN device gets a loopback address, which is never a source. The check warns of 1 |
| IPv6 switched off | The router did not start once any other had an IPv6 prefix | One refused route ended the start | It starts with an alarm, and keeps trying. A reload is refused only for a route that is new. The check warns |
| no AES-NI | A crash without a word | The cipher library left its functions null | `tallyd`, its check and the simulator refuse in words |
| no metrics address yet | The router did not start | `bind` failed | `IP_FREEBIND`. The check warns |
| a ledger that belongs to root | "disk I/O error", and advice to move it aside | SQLite's words were passed on | The message names the owner |

**Test.** tests/e2e/test_ordinary_hosts.py. The processor's has none in the suite, since it needs an emulator: it was tried by hand under QEMU.
A first version added the routes after the router had started. With 50,000 of them that was a stall of 1.3 s, which `test_prefixes.py` caught.

**A second reader.** The case `last_address` of `test_the_routes_into_the_mesh_come_back_with_the_device` had become weaker without an edit: the address that it deleted was no longer the last, so the kernel removed no route.
It now deletes the router's own address, which is the last. Its old commands stay as the case `other_address`.

Another reader read that repair. It is as strict as in 0.1.0: the deletion fails the test if the address is missing, and the assertions are unchanged.
