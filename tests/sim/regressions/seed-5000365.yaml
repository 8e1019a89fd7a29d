# Failed a check once: see journal/decisions/random-simulation.md.
name: "fuzz-5000365"
seed: 5000365
duration_s: 80
protocol: {k: 3, max_compromised: 4}
network: {clock_skew_ms: 0, congestion_loss: 0.05, wire_loss: 0.002, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0
  sizes: imix
  new_flows: 1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r4", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r10", to: "r4", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 7.218, attack: {routers: ["r9", "r8", "r5"], action: misroute, rate: 0.3, customer: "s1", cover: congestion, ballast: false}}
  - {at_s: 13.496, disk_full: ["r1"], for_s: 7.978}
  - {at_s: 11.977, impair: {links: [["r2", "r1"]], capacity_mbps: 0.05}, for_s: 0.219}
  - {at_s: 17.467, crash: ["r3"], for_s: 0.365}
  - {at_s: 5.17, disk_full: ["r0"], for_s: 2.27}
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
    - {name: "r11"}
  links:
    - {ends: ["r1", "r0"], cost: 73, delay_ms: 11}
    - {ends: ["r2", "r1"], cost: 40, delay_ms: 2}
    - {ends: ["r3", "r2"], cost: 72, delay_ms: 2}
    - {ends: ["r4", "r3"], cost: 20, delay_ms: 15}
    - {ends: ["r5", "r4"], cost: 31, delay_ms: 33}
    - {ends: ["r6", "r5"], cost: 100, delay_ms: 6}
    - {ends: ["r7", "r6"], cost: 79, delay_ms: 1}
    - {ends: ["r8", "r7"], cost: 33, delay_ms: 24}
    - {ends: ["r9", "r8"], cost: 31, delay_ms: 5}
    - {ends: ["r10", "r9"], cost: 3, delay_ms: 17}
    - {ends: ["r11", "r10"], cost: 45, delay_ms: 7}
    - {ends: ["r0", "r11"], cost: 11, delay_ms: 26}
    - {ends: ["r7", "r0"], cost: 90, delay_ms: 10}
    - {ends: ["r1", "r3"], cost: 25, delay_ms: 6}
    - {ends: ["r1", "r4"], cost: 87, delay_ms: 22}
    - {ends: ["r8", "r5"], cost: 20, delay_ms: 10}
    - {ends: ["r5", "r3"], cost: 92, delay_ms: 17}
    - {ends: ["r2", "r0"], cost: 48, delay_ms: 29}
