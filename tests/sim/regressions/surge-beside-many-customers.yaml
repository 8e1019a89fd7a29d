# No attacker. s2 surges, was claimed as a victim, and took four fifths of r3's link to r1. The twenty-one customers of
# r3 then all lost alike, so none of them was claimed. Cut down from soak-88100049: see journal/bugs/open/starving-streams.md.
name: surge-beside-many-customers
seed: 1
duration_s: 25
protocol: {k: 1, max_compromised: 1}
network: {congestion_loss: 0.01, datagram_bytes: 1472, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0
  sizes: 64
  new_flows: 1
  streams:
    - {name: s0, customer: s0, from: r3, to: r2, pps: 20, size: 200}
    - {name: s1, customer: s1, from: r2, to: r3, pps: 50, size: 64}
    - {name: s2, customer: s2, from: r0, to: r2, pps: 50, size: 200}
events:
  - {at_s: 5, surge: {customer: s2, factor: 16}, for_s: 15}
topology:
  routers: [{name: r0}, {name: r1}, {name: r2}, {name: r3}]
  links:
    - {ends: [r1, r0], cost: 1, delay_ms: 0}
    - {ends: [r2, r1], cost: 2, delay_ms: 1}
    - {ends: [r3, r1], cost: 2, delay_ms: 0}
    - {ends: [r3, r0], cost: 2, delay_ms: 1}
