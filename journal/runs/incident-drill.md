# The incident drill

Done at 9aab621 by someone who had only the README, the pages that it links to, and `--help`; as the user `nobody`, on a
machine with a load average of about 100 on 32 cores.

**The drill worked at the first try.** From `tally lab up` to evidence that `tally-verify` accepted took five seconds of
commands. `explain` named the router, the victim (6 packets), what that rests on, and the old and new paths. The live
page showed the same on one screen. Five seconds after the pardon, traffic crossed the router again.

`scripts/demo` took 27 s after the build, and reads as one story.

## Stumbles

| what happened | what was done |
|---|---|
| Observe-only could be rehearsed only by editing eleven files and signalling eleven processes | `tally lab up --observe-only` |
| In that mode no conviction came, only an accused link. No page said that there is no cross-examination | The guide and the protocol say so |
| `explain` then showed an "old path" and a "path now" that were the same, and gave no hint that harm goes on | It says `NOT MOVED`, and how to end the harm |
| The drill said "nothing below is urgent", which is false in that mode | Qualified |
| `explain`, pasted straight after the attack, said "No verdict is in force" | The drill says to give it three seconds |
| After the pardon, `explain` no longer tells who was hurt, and the old evidence still verifies | The drill saves the story first, and explains `--pardon` |
| "Run `tally` on any router", but a pardon needs the key that must never be on one | The pages say: on the laptop, through a forwarded socket |
| After `lab down`, `explain` advised to "check that tallyd is running" | It points to `--run` |
| `lab up` did not say how to look at the lab | It names `explain` and `web` |
| "Held by 1 of the 1 routers heard, the last 0.00 s after the first" | "Only one router was heard" |
| `explain` said 10 of 10, and `show exclusions` 11 of 11 | The drill says why: one leaves out the culprit's word |
| The demo said "sent 2505 packets and received 2506" | Running totals, since packets in flight cross each period's edge |
| The demo's `bypass_s` and the like were unexplained | A line explains the three that matter |
| An unwritable `--out` gave the C++ library's own message | "cannot write FILE: Permission denied" |

Left as they are: `tally-verify --key operator.key`, the private key by mistake, calls good evidence invalid, as both
files are 64 hex digits. `tally agree` exits with 0 when a router is silent, though it names it.

## Bad input

Each of these gave one clear line and no trace: an unknown router, action, key or command; a missing socket, and a file
that is none; a folder without a lab or a run; a second lab in one folder; a pardon for a healthy router; a truncated
certificate or pardon. Evidence that was empty, cut short or had one bit flipped was `INVALID`, with the reason. With the
ingress paused, `explain` answered in 2 s and said that the harm which only that router knows was missing.

Not tried: real hosts, `ssh` and a real page from Prometheus.
