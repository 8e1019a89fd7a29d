# Beside FRR's OSPF with BFD

*The first table was measured on the first version (before `bb59a2c`). Its crash is out of date: see [failover](failover.md).*

`sudo scripts/bench frr` at `9b1f4a6`, about four minutes.
One stream of 1,000 packets/s crosses west - near - east, and there is a
dearer way round. Then `near` fails. Packets lost, as best / median / worst of five runs; 1,000 are one second's worth.

| `near` | watched for | FRR, default BFD (3 x 300 ms) | FRR, BFD at 3 x 50 ms | Tallymesh |
|---|---|---|---|---|
| crashes | 5 s | 673 / 697 / 800 | **123 / 129 / 146** | 232 / 240 / 243 |
| drops 2% | 60 s | 1,128 / 1,176 / 1,199, and goes on | 1,161 / 1,191 / 1,241, and goes on | **6 / 8 / 14** |
| drops all transit, keeps its hellos | 60 s | 59,981 / 59,985 / 59,990, and goes on | 59,977 / 59,987 / 59,990, and goes on | **908 / 912 / 919** |

- OSPF and BFD test whether a neighbour answers, not whether it forwards, so they never leave a dropper.
- Tallymesh leaves a router that drops everything more slowly than one that drops 2%. With nothing arriving, the egress
  sees no gap to report, and the ingress has to wait for a report to be overdue.

## How it was measured

FRR 8.4.4 runs in network namespaces joined by veth pairs, and the kernel forwards. Its faults are nftables rules in
`near`: a crash silences it in both directions and leaves the carrier up, as behind a switch. Tallymesh runs as four
processes in `tally lab`, on loopback. Its crash is SIGKILL, and its dropper sits inside the router and signs that it
passed everything on. An nftables rule would not do there: it would look like a bad wire, which link repair makes good.
Neither network adds delay or other traffic. The 32-core machine was busy with other work, at a load of 17 to 27.
