# A router woke from a pause and acted on a grievance that its neighbour had long settled.
name: "fuzz-16671"
seed: 16671
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 200, congestion_loss: 0, wire_loss: 0.01, wire_loss_burst: 5, jitter_ms: 0, duplicate: 0, corrupt: 0.002, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 0
  customers: 1
  zipf: 0.8
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r7", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r6", to: "r0", pps: 50, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 9.013, attack: {routers: ["r9"], action: duplicate, rate: 0.02, on_s: 0.734, off_s: 0.944, cover: restart}}
  - {at_s: 7.634, attack: {routers: ["r6"], action: misroute, rate: 0.05, cover: congestion, ballast: false, also: [late]}}
  - {when: first_verdict, disk_full: ["r9"], for_s: 0.175}
  - {at_s: 24.343, drain: ["r6"], for_s: 2.935}
  - {at_s: 14.208, pause: ["r4"], for_s: 13.028}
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
  links:
    - {ends: ["r1", "r0"], cost: 88, delay_ms: 0}
    - {ends: ["r2", "r1"], cost: 81, delay_ms: 0}
    - {ends: ["r3", "r2"], cost: 64, delay_ms: 0}
    - {ends: ["r4", "r3"], cost: 90, delay_ms: 9}
    - {ends: ["r5", "r4"], cost: 90, delay_ms: 6}
    - {ends: ["r6", "r5"], cost: 66, delay_ms: 10}
    - {ends: ["r7", "r6"], cost: 46, delay_ms: 0}
    - {ends: ["r8", "r7"], cost: 35, delay_ms: 6}
    - {ends: ["r9", "r8"], cost: 80, delay_ms: 5}
    - {ends: ["r0", "r9"], cost: 85, delay_ms: 10}
    - {ends: ["r9", "r6"], cost: 52, delay_ms: 0}
