# Traffic went back to a hub that kept resetting its links, to avoid mere suspects.
name: "fuzz-5002992"
seed: 5002992
duration_s: 80
protocol: {k: 2, max_compromised: 3, interval_s: 1}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 1472, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 0
  sizes: 64
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r6", to: "r2", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r7", to: "r2", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 2.383, attack: {routers: ["r0"], action: replace, rate: 0.3, cover: restart}}
  - {at_s: 6.033, impair: {links: [["r4", "r5"]], delay_ms: 1500}, for_s: 1.274}
  - {when: first_verdict, crash: ["r3"], for_s: 0.419}
  - {when: first_verdict, drain: ["r5"], for_s: 14.986}
  - {at_s: 13.544, cut: [["r4", "r3"]], for_s: 1.832}
  - {at_s: 3.941, cut: [["r5", "r4"]], for_s: 2.637, one_way: true}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 10}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 6}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 3}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 9}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 10}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 2}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 8}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 3}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 10}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 8}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 2}
