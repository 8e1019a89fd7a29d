# No attacker. Router x restarts once, and takes transit again before it has fetched the certificates of a mesh of 106.
name: restarted-without-certificates
seed: 1
duration_s: 25
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: z, pps: 50, size: 64}
events:
  - {at_s: 12, crash: [x], for_s: 3}
topology:
  routers: [{name: x}, {name: b}, {name: c}, {name: y}, {name: l0}, {name: l1}, {name: l2}, {name: l3}, {name: l4}, {name: l5}, {name: l6}, {name: l7}, {name: l8}, {name: l9}, {name: l10}, {name: l11}, {name: l12}, {name: l13}, {name: l14}, {name: l15}, {name: l16}, {name: l17}, {name: l18}, {name: l19}, {name: l20}, {name: l21}, {name: l22}, {name: l23}, {name: l24}, {name: l25}, {name: l26}, {name: l27}, {name: l28}, {name: l29}, {name: l30}, {name: l31}, {name: l32}, {name: l33}, {name: l34}, {name: l35}, {name: l36}, {name: l37}, {name: l38}, {name: l39}, {name: l40}, {name: l41}, {name: l42}, {name: l43}, {name: l44}, {name: l45}, {name: l46}, {name: l47}, {name: l48}, {name: l49}, {name: l50}, {name: l51}, {name: l52}, {name: l53}, {name: l54}, {name: l55}, {name: l56}, {name: l57}, {name: l58}, {name: l59}, {name: l60}, {name: l61}, {name: l62}, {name: l63}, {name: l64}, {name: l65}, {name: l66}, {name: l67}, {name: l68}, {name: l69}, {name: l70}, {name: l71}, {name: l72}, {name: l73}, {name: l74}, {name: l75}, {name: l76}, {name: l77}, {name: l78}, {name: l79}, {name: l80}, {name: l81}, {name: l82}, {name: l83}, {name: l84}, {name: l85}, {name: l86}, {name: l87}, {name: l88}, {name: l89}, {name: l90}, {name: l91}, {name: l92}, {name: l93}, {name: l94}, {name: l95}, {name: l96}, {name: l97}, {name: l98}, {name: l99}, {name: a}, {name: z}]
  links:
    - {ends: [a, b], cost: 1, delay_ms: 2}
    - {ends: [b, x], cost: 1, delay_ms: 2, capacity_mbps: 0.12}
    - {ends: [x, c], cost: 1, delay_ms: 2, capacity_mbps: 0.12}
    - {ends: [c, z], cost: 1, delay_ms: 2}
    - {ends: [b, y], cost: 5, delay_ms: 2}
    - {ends: [y, c], cost: 5, delay_ms: 2}
    - {ends: [y, l0], cost: 1, delay_ms: 1}
    - {ends: [y, l1], cost: 1, delay_ms: 1}
    - {ends: [y, l2], cost: 1, delay_ms: 1}
    - {ends: [y, l3], cost: 1, delay_ms: 1}
    - {ends: [l0, l4], cost: 1, delay_ms: 1}
    - {ends: [l0, l5], cost: 1, delay_ms: 1}
    - {ends: [l0, l6], cost: 1, delay_ms: 1}
    - {ends: [l0, l7], cost: 1, delay_ms: 1}
    - {ends: [l1, l8], cost: 1, delay_ms: 1}
    - {ends: [l1, l9], cost: 1, delay_ms: 1}
    - {ends: [l1, l10], cost: 1, delay_ms: 1}
    - {ends: [l1, l11], cost: 1, delay_ms: 1}
    - {ends: [l2, l12], cost: 1, delay_ms: 1}
    - {ends: [l2, l13], cost: 1, delay_ms: 1}
    - {ends: [l2, l14], cost: 1, delay_ms: 1}
    - {ends: [l2, l15], cost: 1, delay_ms: 1}
    - {ends: [l3, l16], cost: 1, delay_ms: 1}
    - {ends: [l3, l17], cost: 1, delay_ms: 1}
    - {ends: [l3, l18], cost: 1, delay_ms: 1}
    - {ends: [l3, l19], cost: 1, delay_ms: 1}
    - {ends: [l4, l20], cost: 1, delay_ms: 1}
    - {ends: [l4, l21], cost: 1, delay_ms: 1}
    - {ends: [l4, l22], cost: 1, delay_ms: 1}
    - {ends: [l4, l23], cost: 1, delay_ms: 1}
    - {ends: [l5, l24], cost: 1, delay_ms: 1}
    - {ends: [l5, l25], cost: 1, delay_ms: 1}
    - {ends: [l5, l26], cost: 1, delay_ms: 1}
    - {ends: [l5, l27], cost: 1, delay_ms: 1}
    - {ends: [l6, l28], cost: 1, delay_ms: 1}
    - {ends: [l6, l29], cost: 1, delay_ms: 1}
    - {ends: [l6, l30], cost: 1, delay_ms: 1}
    - {ends: [l6, l31], cost: 1, delay_ms: 1}
    - {ends: [l7, l32], cost: 1, delay_ms: 1}
    - {ends: [l7, l33], cost: 1, delay_ms: 1}
    - {ends: [l7, l34], cost: 1, delay_ms: 1}
    - {ends: [l7, l35], cost: 1, delay_ms: 1}
    - {ends: [l8, l36], cost: 1, delay_ms: 1}
    - {ends: [l8, l37], cost: 1, delay_ms: 1}
    - {ends: [l8, l38], cost: 1, delay_ms: 1}
    - {ends: [l8, l39], cost: 1, delay_ms: 1}
    - {ends: [l9, l40], cost: 1, delay_ms: 1}
    - {ends: [l9, l41], cost: 1, delay_ms: 1}
    - {ends: [l9, l42], cost: 1, delay_ms: 1}
    - {ends: [l9, l43], cost: 1, delay_ms: 1}
    - {ends: [l10, l44], cost: 1, delay_ms: 1}
    - {ends: [l10, l45], cost: 1, delay_ms: 1}
    - {ends: [l10, l46], cost: 1, delay_ms: 1}
    - {ends: [l10, l47], cost: 1, delay_ms: 1}
    - {ends: [l11, l48], cost: 1, delay_ms: 1}
    - {ends: [l11, l49], cost: 1, delay_ms: 1}
    - {ends: [l11, l50], cost: 1, delay_ms: 1}
    - {ends: [l11, l51], cost: 1, delay_ms: 1}
    - {ends: [l12, l52], cost: 1, delay_ms: 1}
    - {ends: [l12, l53], cost: 1, delay_ms: 1}
    - {ends: [l12, l54], cost: 1, delay_ms: 1}
    - {ends: [l12, l55], cost: 1, delay_ms: 1}
    - {ends: [l13, l56], cost: 1, delay_ms: 1}
    - {ends: [l13, l57], cost: 1, delay_ms: 1}
    - {ends: [l13, l58], cost: 1, delay_ms: 1}
    - {ends: [l13, l59], cost: 1, delay_ms: 1}
    - {ends: [l14, l60], cost: 1, delay_ms: 1}
    - {ends: [l14, l61], cost: 1, delay_ms: 1}
    - {ends: [l14, l62], cost: 1, delay_ms: 1}
    - {ends: [l14, l63], cost: 1, delay_ms: 1}
    - {ends: [l15, l64], cost: 1, delay_ms: 1}
    - {ends: [l15, l65], cost: 1, delay_ms: 1}
    - {ends: [l15, l66], cost: 1, delay_ms: 1}
    - {ends: [l15, l67], cost: 1, delay_ms: 1}
    - {ends: [l16, l68], cost: 1, delay_ms: 1}
    - {ends: [l16, l69], cost: 1, delay_ms: 1}
    - {ends: [l16, l70], cost: 1, delay_ms: 1}
    - {ends: [l16, l71], cost: 1, delay_ms: 1}
    - {ends: [l17, l72], cost: 1, delay_ms: 1}
    - {ends: [l17, l73], cost: 1, delay_ms: 1}
    - {ends: [l17, l74], cost: 1, delay_ms: 1}
    - {ends: [l17, l75], cost: 1, delay_ms: 1}
    - {ends: [l18, l76], cost: 1, delay_ms: 1}
    - {ends: [l18, l77], cost: 1, delay_ms: 1}
    - {ends: [l18, l78], cost: 1, delay_ms: 1}
    - {ends: [l18, l79], cost: 1, delay_ms: 1}
    - {ends: [l19, l80], cost: 1, delay_ms: 1}
    - {ends: [l19, l81], cost: 1, delay_ms: 1}
    - {ends: [l19, l82], cost: 1, delay_ms: 1}
    - {ends: [l19, l83], cost: 1, delay_ms: 1}
    - {ends: [l20, l84], cost: 1, delay_ms: 1}
    - {ends: [l20, l85], cost: 1, delay_ms: 1}
    - {ends: [l20, l86], cost: 1, delay_ms: 1}
    - {ends: [l20, l87], cost: 1, delay_ms: 1}
    - {ends: [l21, l88], cost: 1, delay_ms: 1}
    - {ends: [l21, l89], cost: 1, delay_ms: 1}
    - {ends: [l21, l90], cost: 1, delay_ms: 1}
    - {ends: [l21, l91], cost: 1, delay_ms: 1}
    - {ends: [l22, l92], cost: 1, delay_ms: 1}
    - {ends: [l22, l93], cost: 1, delay_ms: 1}
    - {ends: [l22, l94], cost: 1, delay_ms: 1}
    - {ends: [l22, l95], cost: 1, delay_ms: 1}
    - {ends: [l23, l96], cost: 1, delay_ms: 1}
    - {ends: [l23, l97], cost: 1, delay_ms: 1}
    - {ends: [l23, l98], cost: 1, delay_ms: 1}
    - {ends: [l23, l99], cost: 1, delay_ms: 1}
