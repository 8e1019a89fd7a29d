# A wire lost nearly all its capacity. Probes are small, so its link stayed up, while all that it carried was given up or
# had expired, and no report told the ingress to leave.
name: choked-link
seed: 1
duration_s: 50
protocol: {k: 2, max_compromised: 1}
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: d}, {name: e}]
  links:
    - {ends: [a, b], cost: 1, delay_ms: 5}
    - {ends: [b, c], cost: 1, delay_ms: 5}
    - {ends: [c, d], cost: 1, delay_ms: 5}
    - {ends: [a, e], cost: 5, delay_ms: 5}
    - {ends: [e, d], cost: 5, delay_ms: 5}
traffic:
  pps_per_router: 100
  streams: [{name: across, customer: across, from: a, to: d, pps: 20, size: 1000}]
events:
  - {at_s: 10, impair: {links: [[b, c]], capacity_mbps: 0.05}, for_s: 15}
expect: {outage_s: 2}
