# Wires that only the operator can name

**The problem.** The firewall keeps the mesh's packets off the devices that carry links. By default it left some of those open, at most with a warning from `tallyd --check`:
one to a neighbour [behind a gateway](../bugs/open/underlay-flood.md), one [without ARP](../bugs/fixed/wire-guess.md) that a wire had moved to, and one whose address had a label with no colon, such as `eth0vip`.
Of 20 packets from the mesh, 20 left by the last. `getifaddrs` gives the label in place of the device.

**What was done.** Addresses are read by netlink, with their device's index. A device that `underlay_devices` gives by an alternative name is guarded under its own: the check had found it, and the firewall had not.
The check warns of a listed port of a bridge or bond, which no rule would match. And where the wire cannot be told, the check fails and the router has the fault `unguarded` until the key is set. That is when a neighbour is:

- on no subnet of the host, and no wire to it is remembered;
- on the subnet of a device without ARP, which is its way or its route;
- on the subnet of one running device, but routed by another.

A wire that is merely down raises no doubt, since `systemctl reload` runs the check and must work during an outage. Nor do another host's files, known by a `listen` address that this one lacks.

| option | why not |
|---|---|
| Guard the gateway's device | It cuts off an egress to the Internet: see [underlay-flood](../bugs/open/underlay-flood.md) |
| Do not start until the key is set | An upgrade would stop a mesh that works |
| Always ask, and delete all guessing: ARP, the file `wires`, the wait for a session | Some 130 lines less. But each router of a mesh that follows the guide is guarded today, and would be open until its operator answered |
| Ask whenever a wire has moved, and delete only the wait for a session | Such a wire is guarded after 6 s today. It would stay open, and a wire that is only down would stop reloads |

So no guess was deleted: each one that is left guards a wire that the question would leave open. They moved from the firewall to `wires.cc`.

**Tests.** [test_unnamed_wires.py](../../tests/e2e/test_unnamed_wires.py). The two expected failures stay, as a wire is still open until the operator answers.

**Edited tests.** `test_the_operator_says_which_devices_are_wires_and_the_check_says_when_one_is_missing` demanded exit status 0 of the check in all four of its cases. With the key left out it now takes any, and demands the same words.
The new tests demand status 2 there. The ring of `test_link_through_the_mesh.py` peers through gateways, so it now names its wires. Its assertions are unchanged.

## A second reader

The list is whole. The first test **had become weaker**: with the key left out it took any exit status, even a crash's. It now demands 2 there, and 0 in the other three cases as before.
Naming the ring's wires changes nothing that its tests look at: the rules that keep a link out of the mesh do not depend on them.

Another reader read that repair. Each of the four cases now demands one exact status, with the same words, so the test is as strict as in 0.1.0.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `edge.md`, "Underlay devices":**

| if | then |
|---|---|
| a neighbour is behind a gateway, or on a device without ARP, such as a tunnel | You must set it. Until then `tallyd --check` fails, the router raises an alarm, and each device of the route to that neighbour counts as an underlay device: customers behind it get nothing from the mesh. They are spared until the link has first been up, and while it is down and the host lacks its address for it |

Without the setting, `tallyd` takes the device with the narrowest subnet that holds each neighbour, unless the neighbour has never answered ARP or neighbour discovery there.
If that device does not have the link's own address too, it is taken only as the link first comes up. Packets for the host and its customers are then dropped for a moment.
A device that loses its address is remembered, in `wires` in the state folder, until the link has been up on another for some seconds.
