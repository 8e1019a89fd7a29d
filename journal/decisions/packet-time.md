# Packet time

**The problem.** A wrong mesh must find the true time within a minute of NTP's return. But [its step](knowing-the-time.md) closed every link, and [lost up to a second of traffic](../bugs/fixed/step-loses-packets.md).
So errors of up to 45 s were slewed, for hours.

**Chosen.** The clock has two readings. Mesh time dates epochs, records and orders, and must be true. Packet time dates packets, intervals and admissions, and need only agree between neighbours.
They differ by the *shift*, a whole number of seconds that begins at 0. A step of the whole mesh changes only that. The proof of blame rests on packet time alone, and so is untouched.

A link needs both readings to agree. So one vote still settles all differences, and records never cross between two calendars, but for the moment of the step.
All routers now step together, also those whose hosts have no NTP, by the median error of the hosts that ask for it.

These were weighed, and not built:

| option | why not |
|---|---|
| Hold customers' packets at the ingress during the step | Seconds of delay, and at 30 Gbit/s gigabytes of memory |
| Accept packets of both times for a while | Sessions would outlive a jump of the time by which they count, so blame would need a new proof |
| Slew faster | Nothing that a packet can bear mends 45 s in a minute |
| Let links ignore mesh time | Verdicts and orders would cross between routers that date them differently |

**Cost.** The shift stays, so each router keeps it on its disk. A site that is cut off during the step, or takes another by itself, follows by the vote when it returns. That begins its own links anew, as it always has.
A host's clock says nothing of the shift, so against a liar that shows a false one the witness is the shift that most routers advertise.
