# control-stall-sheds: while its control thread stalls, a busy ingress sheds most packets, though its worker is free

**State:** not reached.
**Known issue:** An ingress whose control thread stalls again and again sheds 76 to 89% of its large streams, though the thread that carries packets is free. The same stalls cost a transit router nothing. That breaks row 21 of the promises.

**How it showed.** [The check from outside](../../runs/last-check-0.4.0-outside.md) of 0.4.0, in both plays of `stalls`. Only the manual was changed. In the simulator it takes a busy ingress: 10,000 packets a second are shed from, and 500 are not.

**Cause.** `Overload::on_poll` takes the control plane's lag for the router's, and shedding frees no time on that thread.

**To try.** With the planes apart, shed by the worker's own lag.

**Test.** `ALateControlPlane.CostsABusyIngressNoMoreThanATransitRouter` is expected to fail.
