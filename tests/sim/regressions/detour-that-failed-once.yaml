# A flow stayed with a dropper because a link on the detour had failed once.
name: "fuzz-5000077"
seed: 5000077
duration_s: 80
protocol: {k: 1, max_compromised: 2, interval_s: 5}
network: {clock_skew_ms: 50, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 150
  customers: 1
  zipf: 0.8
  sizes: 64
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r8", to: "r6", pps: 20, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r8", to: "r1", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r3", to: "r7", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 0.806, attack: {routers: ["r0"], action: misroute, rate: 0.02, customer: "s1", cover: congestion, ballast: false, also: [attract]}}
  - {at_s: 23.602, impair: {links: [["r0", "r1"]], wire_loss: 0.1}, for_s: 0.278}
  - {at_s: 23.596, partition: ["r0", "r2"], for_s: 1.266}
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
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 9}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 4}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 2}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 2}
    - {ends: ["r5", "r4"], cost: 1, delay_ms: 4}
    - {ends: ["r6", "r5"], cost: 1, delay_ms: 7}
    - {ends: ["r7", "r6"], cost: 1, delay_ms: 7}
    - {ends: ["r8", "r7"], cost: 1, delay_ms: 6}
    - {ends: ["r0", "r8"], cost: 1, delay_ms: 5}
    - {ends: ["r2", "r5"], cost: 1, delay_ms: 9}
    - {ends: ["r2", "r7"], cost: 1, delay_ms: 5}
