# A dropper on links so thin that one packet fills them. The checker was wrong.
name: "fuzz-14002435"
seed: 14002435
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0
  sizes: 200
  new_flows: 0.1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r9", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r10", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 4.082, attack: {routers: ["r0"], action: misroute, rate: 0.05, on_s: 3.443, off_s: 1.144, cover: congestion, ballast: false, also: [attract]}}
  - {when: first_verdict, drain: ["r6"], for_s: 0.349}
  - {at_s: 18.097, crash: ["r10", "r0", "r1", "r2", "r3", "r4", "r5", "r6", "r7", "r8", "r9"], for_s: 0.711, disk: torn}
  - {at_s: 8.667, crash: ["r4", "r0", "r1", "r2", "r3", "r5", "r6", "r7", "r8", "r9", "r10"], for_s: 0.242, disk: empty}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 6}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 3}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 4}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 9}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 10}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 6}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 6}
    - {ends: ["r9", "r8"], cost: 1, delay_ms: 5}
    - {ends: ["r10", "r9"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r2"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r3"], cost: 1, delay_ms: 8}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 8}
    - {ends: ["r0", "r5"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r6"], cost: 1, delay_ms: 5}
    - {ends: ["r0", "r7"], cost: 1, delay_ms: 4}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r9"], cost: 1, delay_ms: 9}
    - {ends: ["r0", "r10"], cost: 1, delay_ms: 7}
    - {ends: ["r6", "r1"], cost: 1, delay_ms: 10}
    - {ends: ["r3", "r8"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r5"], cost: 1, delay_ms: 1}
    - {ends: ["r7", "r9"], cost: 1, delay_ms: 9}
    - {ends: ["r8", "r6"], cost: 1, delay_ms: 4}
    - {ends: ["r7", "r4"], cost: 1, delay_ms: 4}
