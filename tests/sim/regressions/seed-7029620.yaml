# Failed a check once: see journal/replaced/starving-flows.md.
name: "fuzz-7029620"
seed: 7029620
duration_s: 80
protocol: {k: 1, max_compromised: 1}
network: {clock_skew_ms: 50, congestion_loss: 0.05, wire_loss: 0, wire_loss_burst: 2, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 20}
traffic:
  pps_per_router: 300
  customers: 1
  zipf: 1.5
  sizes: imix
  new_flows: 0.1
  burstiness: 1
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r4", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r2", to: "r3", pps: 50, size: 200, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r4", to: "r1", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 6.112, surge: {customer: "c0", factor: 4}, for_s: 10.822}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 2, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 3, delay_ms: 3}
    - {ends: ["r3", "r2"], cost: 3, delay_ms: 5}
    - {ends: ["r4", "r3"], cost: 2, delay_ms: 9}
    - {ends: ["r0", "r4"], cost: 3, delay_ms: 2}
    - {ends: ["r2", "r0"], cost: 2, delay_ms: 9}
