# tallyd's configuration, with every key. `tally keygen` writes one for each router from the mesh file, so change a
# setting there if it is to last. Relative paths start from this file's folder.
#
# `tallyd --check` checks it, and `systemctl reload tallyd` applies all but the keys marked "restart".

# Who this router is. The certificate holds its name, links, costs, capacities and prefixes.
operator_key: operator.pub   # restart, unless it has replaced the one in use by `tally key rotate`
key: router.key              # restart; refused unless only its owner has access
# A mesh.roster beside the certificate, if there is one, speeds up the start.
certificate: router.cert     # restart, for another key, k or max_compromised, or a first prefix

# The UDP socket for all links. "[::]:7475" takes both IPv4 and IPv6 on every address.
listen: 192.0.2.1:7475       # restart, for another port

# Where to send: one address for each link in the certificate. Further parallel circuits are bergen/2, bergen/3, ...
neighbors:
  bergen: 192.0.2.2:7475
  tromso: 192.0.2.3:7475

# The address from which to send to a neighbour, if `listen` is every address. Left out, or while the host lacks that
# address, the kernel chooses.
sources:
  bergen: 192.0.2.1

# The neighbours whose links are probed, to find a faulty box on the way. Each has its circuit's id, or "".
probed_links:
  tromso: X-4711

# Probes a second in each circuit, as far as 1% of its capacity allows, and what they are spread over.
probe: {pps: 200, source_ports: 64, sizes: [64, 64, 64, 1472], dscps: [0, 8, 10, 18, 26, 34, 46]}

# The device for customers' packets. Leave it out on a router that only carries transit: it then needs no privilege.
tun: tally0                  # restart

# Prefixes that tallyd routes into that device. Leave it out to manage the kernel's routes yourself.
routes: [10.0.0.0/8, "2001:db8::/32"]

# Also route the prefixes of every router that comes into reach. `tally keygen` sets it if the mesh file has no `routes`.
learn_routes: false

# Route in parts what would take this router's own prefixes or neighbours from the host's routes. learn_routes implies it.
split_routes: false

# While tallyd is not running, packets for its routes are discarded. Those for the routes within these prefixes take the
# host's other routes instead, unencrypted.
fallback_routes: []

# The devices that carry links, and no customers: tallyd's firewall lets nothing from the mesh out by them. Left out,
# they are those whose subnet holds a neighbour. It is needed if one is behind a gateway, or on a device without ARP.
# Write [] if customers are reached by the same device as a neighbour.
underlay_devices: [eth0]

# Customers, by source address. Loss is summed for each, so that 2% of a small one is not hidden by a large one.
customers:
  acme: [10.1.7.0/24, "2001:db8:1:7::/64"]

# Record verdicts and raise alerts, but move no traffic because of them.
observe_only: false

# Serve Prometheus's /metrics here. Off if left out. There is no authentication, so choose a management address.
# An edge answers only its own host, its underlay devices, and the device of an address that is outside its prefixes.
metrics: 127.0.0.1:9475      # restart

# Answer the questions of `tally` on other hosts here, over TLS, and take no orders. Off if left out.
noc: 127.0.0.1:7477
# Who may ask: for each such host a label, and what `tally key new` printed there.
noc_keys: {}

# The ledger. Its disk must honour fsync. Left out, these four lie beside this file.
state_dir: /var/lib/tallymesh                 # restart
evidence_dir: /var/lib/tallymesh/evidence
events: /var/log/tallymesh/events.jsonl       # restart
control_socket: /run/tallymesh/control.sock   # restart

# Names the ledger's last commit, and so proves after a restart that it is no backup. Kept only if it is on tmpfs.
# Left out, it is the control socket's path with ".mark".
mark: /run/tallymesh/control.sock.mark        # restart

# The router seals and answers only once its host's synchronised clock, or `tally resume`, has borne out the mesh's time.
# Set this to false on hosts without NTP. It then seals by whatever time the mesh has, which a liar may have chosen.
require_ntp: true

# Of the JSON lines on standard error: debug, info, warning or error.
log_level: info

# The largest UDP payload that every link carries: the links' MTU less 28 over IPv4, or less 48 over IPv6.
# The same at every router. It fixes the TUN device's MTU, which `tallyd --check` prints.
datagram_bytes: 1472         # restart
# While it is being changed, one router at a time: the larger of the two sizes.
accept_datagram_bytes: 1472  # restart

# How often an egress reports on a route where nothing went wrong. The same at every router.
# From 256 routers on, ordinary packets are reported on half as often.
interval_s: 3                # restart

# How long a neighbour may leave traffic unanswered, beyond the round trip, before its link is down.
dead_time_ms: 250            # restart

# The most that is kept of customers' latest packets, to repeat them on a backup route. Fast reroute needs about
# 10 MiB for each Gbit/s that enters the mesh here. With less, traffic leaves a dead link only after the dead time.
reroute_buffer_mib: 16       # restart

# 0 forwards at once. N wakes only every N ms, up to 20: each hop adds up to that delay, and uses less CPU.
batch_ms: 0                  # restart

# The most threads that carry packets, up to 16. A router calls in as many as its load needs and it has cores for, and
# with batch_ms none. min_threads are used whatever the load, which costs CPU.
threads: 4
min_threads: 1

# The DSCP of every datagram to a neighbour, customers' packets and control alike: 0 to 63.
dscp: 0                      # restart

# Hand the kernel many datagrams, or TCP segments, as one, where it can take them. The wire is the same either way, but
# this host's own packet filters and captures see them joined.
offloads: true               # restart
