# An attacker reset its link, which harm.jsonl does not show. The checker was wrong.
name: "fuzz-14002042"
seed: 14002042
duration_s: 80
protocol: {k: 2, max_compromised: 2}
network: {clock_skew_ms: 0, congestion_loss: 0, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 0, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 30
  customers: 5
  zipf: 0
  sizes: imix
  new_flows: 1
  burstiness: 3
  streams:
    - {name: "s0", customer: "s0", from: "r1", to: "r4", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
    - {name: "s2", customer: "s2", from: "r2", to: "r0", pps: 20, size: 64, burstiness: 1, start_s: 0}
events:
  - {at_s: 7.978, attack: {routers: ["r1"], action: misroute, rate: 0.02, on_s: 0.135, off_s: 1.418, cover: restart, also: [equivocate, attract, block]}}
  - {at_s: 2.306, disk_full: ["r2"], for_s: 0.141}
  - {at_s: 1.261, pardon: ["r1"]}
  - {at_s: 12.235, crash: ["r3", "r2"], for_s: 2.561, disk: torn}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 1}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 5}
    - {ends: ["r3", "r2"], cost: 1, delay_ms: 9}
    - {ends: ["r4", "r3"], cost: 1, delay_ms: 0}
    - {ends: ["r0", "r4"], cost: 1, delay_ms: 6}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 8}
