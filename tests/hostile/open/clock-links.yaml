# No attacker. All routers reboot with clocks that are near enough on every link but j-a, where they are 1.4 s apart.
# The ring is one island, so nobody steps; a and j slew 0.2 s each, and their sites (a b w x, i j y z) hold them there.
# The only link with room stays down for good.
# Control: the same file without the four clock_step lines holds.
name: clock-links
seed: 1
duration_s: 90
protocol: {k: 2, max_compromised: 3}
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: d}, {name: e}, {name: f}, {name: g}, {name: h}, {name: i}, {name: j},
            {name: w}, {name: x}, {name: y}, {name: z}]
  links:
    - {ends: [a, b], cost: 1, delay_ms: 2}
    - {ends: [b, c], cost: 1, delay_ms: 2, capacity_mbps: 0.5}
    - {ends: [c, d], cost: 1, delay_ms: 2}
    - {ends: [d, e], cost: 1, delay_ms: 2}
    - {ends: [e, f], cost: 1, delay_ms: 2}
    - {ends: [f, g], cost: 1, delay_ms: 2}
    - {ends: [g, h], cost: 1, delay_ms: 2}
    - {ends: [h, i], cost: 1, delay_ms: 2}
    - {ends: [i, j], cost: 1, delay_ms: 2}
    - {ends: [j, a], cost: 1, delay_ms: 2}
    - {ends: [a, w], cost: 1, delay_ms: 2}
    - {ends: [a, x], cost: 1, delay_ms: 2}
    - {ends: [b, w], cost: 1, delay_ms: 2}
    - {ends: [b, x], cost: 1, delay_ms: 2}
    - {ends: [w, x], cost: 1, delay_ms: 2}
    - {ends: [i, y], cost: 1, delay_ms: 2}
    - {ends: [i, z], cost: 1, delay_ms: 2}
    - {ends: [j, y], cost: 1, delay_ms: 2}
    - {ends: [j, z], cost: 1, delay_ms: 2}
    - {ends: [y, z], cost: 1, delay_ms: 2}
traffic:
  pps_per_router: 0
  streams: [{name: across, customer: across, from: a, to: j, pps: 500, size: 1000}]
events:
  - {at_s: 2, clock_step: {routers: [c, d], by_ms: 350}}
  - {at_s: 2, clock_step: {routers: [e, f], by_ms: 700}}
  - {at_s: 2, clock_step: {routers: [g, h], by_ms: 1050}}
  - {at_s: 2, clock_step: {routers: [i, j, y, z], by_ms: 1400}}
  - {at_s: 5, crash: [a, b, c, d, e, f, g, h, i, j, w, x, y, z], for_s: 0.1}
