# Testers' leads on counts, keys and orders, and how each ended

All were judged by reading the code, unless a tester saw them.

| lead | end |
|---|---|
| Counts may be written only once a minute with a few dozen customers | True, and no wrong answer: the time goes by rows, and each cause and place of a loss is one. What a crash costs is told as a gap. `customers.md` said 600 customers, and now says rows |
| "Customers now lose" leaves out drops at an egress, the TUN queue and failed links | True. That figure is what crowding costs on the routes in use, and `explain --customer` has the rest. The sentence did not say so, and now does. Not shown on real routers |
| Between the install of 0.3.0 and the restart, a reload is applied though its check fails | True: the running 0.2.0 does not know `failed_check`. It still applies its own checks, as it always has. The upgrade's steps now say not to reload then |
| `keygen` lists a router that `--replace` has brought back as `changed`, and not under `restart` | Seen. `--replace` itself has named it under `restart`, and the folder cannot know whether that was done. Left as it is |
| Back on 0.2.0, the counts that 0.3.0 wrote are left out | Seen. The answer says that some could not be read, and they return with the upgrade. `upgrading.md` now says so |
| A `drain --keep` passes to a new router on a removed one's state folder | True: the entry names no router. The host stays out of service, `tally show status` says so, and `--undo` ends it. Left as it is |
