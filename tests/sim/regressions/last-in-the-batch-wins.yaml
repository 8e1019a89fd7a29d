# Of three steady streams from one ingress, the last in each batch got twice the others' share.
name: "fuzz-11416"
seed: 11416
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0.002, wire_loss_burst: 5, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 5}
traffic:
  pps_per_router: 150
  customers: 5
  zipf: 0
  sizes: 64
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r4", to: "r0", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 6.286, attack: {routers: ["r5"], action: misroute, rate: 0.02, customer: "s1", cover: silence, also: [frame, block]}}
  - {when: first_verdict, partition: ["r8", "r0", "r1", "r2", "r3"], for_s: 0.07}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 13}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 28}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 31}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 36}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 2}
    - {ends: ["r6", "r5"], cost: 2, delay_ms: 20}
    - {ends: ["r7", "r6"], cost: 2, delay_ms: 13}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 33}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 38}
    - {ends: ["r8", "r5"], cost: 1, delay_ms: 7}
    - {ends: ["r5", "r0"], cost: 1, delay_ms: 26}
