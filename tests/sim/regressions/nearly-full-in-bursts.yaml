# A dropper whose queues never overflowed, on links that its bursts nearly filled. The checker was wrong.
name: "fuzz-11000154"
seed: 11000154
duration_s: 80
protocol: {k: 2, max_compromised: 3, interval_s: 5}
network: {clock_skew_ms: 0, congestion_loss: 0.01, wire_loss: 0, wire_loss_burst: 1, jitter_ms: 25, duplicate: 0, corrupt: 0, datagram_bytes: 9000, batch_ms: 10}
traffic:
  pps_per_router: 300
  customers: 20
  zipf: 0.8
  sizes: 64
  new_flows: 1
  burstiness: 5
  streams:
    - {name: "s0", customer: "s0", from: "r4", to: "r0", pps: 50, size: 64, burstiness: 1, start_s: 0}
    - {name: "s1", customer: "s1", from: "r3", to: "r4", pps: 20, size: 200, burstiness: 1, start_s: 0}
events:
  - {at_s: 10.449, attack: {routers: ["r2"], action: drop, rate: 0.3, cover: congestion, ballast: false, also: [frame]}}
  - {when: first_verdict, partition: ["r2", "r0", "r4"], for_s: 0.129}
  - {when: first_verdict, disk_full: ["r1"], for_s: 0.323}
  - {at_s: 18.609, crash: ["r4"], for_s: 0.271}
  - {when: first_verdict, impair: {links: [["r2", "r1"]], capacity_mbps: 0.05}, for_s: 0.39}
expect: {}
topology:
  routers:
    - {name: "r0"}
    - {name: "r1"}
    - {name: "r2"}
    - {name: "r3"}
    - {name: "r4"}
  links:
    - {ends: ["r1", "r0"], cost: 1, delay_ms: 2}
    - {ends: ["r2", "r1"], cost: 1, delay_ms: 0}
    - {ends: ["r3", "r1"], cost: 1, delay_ms: 9}
    - {ends: ["r4", "r2"], cost: 1, delay_ms: 4}
