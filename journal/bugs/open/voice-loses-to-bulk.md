# voice-loses-to-bulk: expedited traffic loses to another ingress's bulk

**State:** not reached.
**Known issue:** Expedited traffic (EF) goes first only within its ingress's share of a full link. Beyond that share it loses packets to another ingress's bulk.

**How it showed.** 6.7 Mbit/s of EF on a link of 10 lost 35% beside CS1 from another ingress. The manual said that it goes first, and now says where.

**Cause.** A link is shared among ingresses before any class counts, so that one which marks everything EF gains nothing. To go beyond its share, EF needs a contract that the operator certifies.

**Test.** `Queue.ExpeditedPacketsThatFitTheLinkLoseNothingToAnotherIngresssBulk`, expected to fail.
