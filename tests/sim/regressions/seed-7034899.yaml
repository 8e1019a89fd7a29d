# A stream got under two thirds of its fair share for 6 s, in a deeply congested mesh.
name: "fuzz-7034899"
seed: 7034899
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0.01, corrupt: 0, datagram_bytes: 9000, batch_ms: 5}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 1.5
  sizes: imix
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r4", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r0", to: "r8", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r6", to: "r8", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 1.437, attack: {routers: ["r0"], action: replace, rate: 0.05, on_s: 2.994, off_s: 0.333, cover: silence}}
  - {at_s: 1.51, drain: ["r8"], for_s: 0.368}
  - {at_s: 23.148, crash: ["r5"], for_s: 0.046}
  - {when: first_verdict, impair: {links: [["r1", "r2"]], delay_ms: 150}, for_s: 1.493}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
    - {name: "r5"}
    - {name: "r6"}
    - {name: "r7"}
    - {name: "r8"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 2}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 9}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 5}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 5}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 8}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 5}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 9}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 7}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r8"], cost: 1, delay_ms: 7}
    - {ends: ["r1", "r3"], cost: 1, delay_ms: 7}
