# Two attackers kept advertising their link. A router two links away held its excuses against a correct neighbour.
name: "fuzz-702478024"
seed: 702478024
duration_s: 80
protocol: {k: 2, max_compromised: 3}
network: {clock_skew_ms: 200, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 1.5
  sizes: 200
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r0", to: "r6", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r7", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r1", to: "r4", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.31, attack: {routers: ["r3", "r6"], action: none, rate: 0.02, cover: congestion, ballast: false, also: [equivocate]}, for_s: 12.756}
  - {when: first_verdict, partition: ["r7", "r0", "r1", "r4", "r6", "r8"], for_s: 7.921}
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
    - {name: "r9"}
    - {name: "r10"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 7}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 1}
    - {ends: ["r3", "r2"], cost: 2, delay_ms: 0}
    - {ends: ["r4", "r0"], cost: 3, delay_ms: 6}
    - {ends: ["r5", "r2"], cost: 1, delay_ms: 2}
    - {ends: ["r6", "r3"], cost: 3, delay_ms: 3}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 5}
    - {ends: ["r8", "r1"], cost: 3, delay_ms: 3}
    - {ends: ["r9", "r2"], cost: 3, delay_ms: 9}
    - {ends: ["r10", "r0"], cost: 3, delay_ms: 7}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 8}
    - {ends: ["r10", "r2"], cost: 3, delay_ms: 5}
    - {ends: ["r4", "r5"], cost: 2, delay_ms: 4}
    - {ends: ["r4", "r6"], cost: 3, delay_ms: 8}
