# Failed a check once: see journal/replaced/starving-flows.md.
name: "soak-9002912"
seed: 9002912
duration_s: 240
protocol: {k: 1, max_compromised: 2}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 10, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 5
  zipf: 1.5
  sizes: 200
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r2", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r1", to: "r0", pps: 50, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 172.396, pause: ["r1"], for_s: 11.146}
  - {at_s: 180.74, disk_full: ["r2"], for_s: 0.93}
  - {at_s: 140.75, drain: ["r2"], for_s: 0.369}
  - {at_s: 10.038, pause: ["r0"], for_s: 0.049}
  - {at_s: 170.489, disk_full: ["r1"], for_s: 10.734}
  - {at_s: 17.011, impair: {links: [["r1", "r2"]], capacity_mbps: 0.05}, for_s: 0.613}
  - {at_s: 57.227, disk_full: ["r3"], for_s: 0.018}
  - {at_s: 89.775, surge: {customer: "c0", factor: 4}, for_s: 7.714}
  - {at_s: 113.393, impair: {links: [["r0", "r3"]], capacity_mbps: 0.05}, for_s: 7.645}
  - {at_s: 64.171, clock_step: {routers: ["r0", "r2", "r3"], by_ms: -1000}, for_s: 5}
  - {at_s: 64.171, crash: ["r0", "r2", "r3"], for_s: 1.12}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
  links:
    - {ends: ["r1", "r0"], cost: 70, delay_ms: 5}
    - {ends: ["r2", "r1"], cost: 74, delay_ms: 9}
    - {ends: ["r3", "r2"], cost: 49, delay_ms: 10}
    - {ends: ["r0", "r2"], cost: 97, delay_ms: 3}
    - {ends: ["r0", "r3"], cost: 70, delay_ms: 4}
    - {ends: ["r3", "r1"], cost: 70, delay_ms: 5}
