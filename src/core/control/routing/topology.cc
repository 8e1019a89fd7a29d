#include "control/routing/topology.h"

#include <algorithm>

#include "base/limits.h"

namespace tallymesh::routing {
namespace {

// `old` are the edges that the router of `out` had before.
void agree_on_capacity(Edge& out, Edge& back, std::span<const Edge> old) {
  if (const float certified = wire::lower_capacity(out.certified_bps, back.certified_bps); certified > 0) {
    out.capacity_bps = back.capacity_bps = certified;
    return;
  }
  const auto was = std::ranges::lower_bound(old, out.to, {}, &Edge::to);
  if (was != old.end() && was->to == out.to && was->certified_bps > 0) back.capacity_bps = 0;
}

// No less than one circuit, so that no liar can advertise away every floor.
std::vector<std::pair<RouterId, float>> reduced_in(const pb::Advertisement& says,
                                                   const wire::Certificate& certificate) {
  std::vector<std::pair<RouterId, float>> all;
  for (const auto& one : says.reduced()) {
    const auto circuits = certificate.circuits_to(wire::router_id(one.neighbor()));
    if (circuits.empty()) continue;
    const uint64_t least = std::ranges::min(circuits, {}, &wire::Circuit::capacity_bps).capacity_bps;
    all.emplace_back(wire::router_id(one.neighbor()), std::max(one.kbps() * uint64_t{1000}, least));
  }
  return all;
}

std::vector<Backlog> backlogs_in(const pb::Advertisement& says) {
  const auto in_seconds = [](uint32_t said) { return static_cast<uint8_t>(std::min<uint32_t>(said, UINT8_MAX)); };
  std::vector<Backlog> all;
  for (const auto& one : says.backlogs())
    all.push_back({wire::router_id(one.neighbor()), in_seconds(one.waited_s()), in_seconds(one.busy_s())});
  return all;
}

// Only if both ends say so.
void agree_on_circuits(Edge& out, Edge& back, const Node& near, const Node& far) {
  const auto ours = std::ranges::find(near.reduced, out.to, &std::pair<RouterId, float>::first);
  const auto theirs = std::ranges::find(far.reduced, back.to, &std::pair<RouterId, float>::first);
  if (ours != near.reduced.end() && theirs != far.reduced.end())
    out.capacity_bps = back.capacity_bps = std::min(out.capacity_bps, std::max(ours->second, theirs->second));
}

}  // namespace

void Topology::install(Instant now, std::shared_ptr<const wire::Certificate> certificate, const pb::Advertisement& says,
                       const pb::Signed& envelope) {
  std::vector<Edge> edges;
  edges.reserve(certificate->links.size());
  size_t highest = number(certificate->id);
  for (const auto& link : certificate->links) {
    const size_t index = edges.size();
    const bool advertised = index / 8 < says.up().size() && (says.up()[index / 8] >> index % 8 & 1);
    const auto bps = static_cast<float>(link.capacity_bps);
    edges.push_back({link.neighbor, static_cast<uint16_t>(link.cost), 0, advertised, false, bps, bps});
    highest = std::max<size_t>(highest, number(link.neighbor));
  }
  std::ranges::sort(edges, {}, &Edge::to);
  for (const auto& measured : says.measured()) {
    const auto edge = std::ranges::find(edges, wire::router_id(measured.neighbor()), &Edge::to);
    if (edge != edges.end() && edge->capacity_bps == 0)
      edge->capacity_bps = static_cast<float>(std::max(measured.kbps() * uint64_t{1000}, limits::kLeastMeasuredBps));
  }
  nodes_.reserve(std::min<size_t>(certificate->mesh_size, number(kAnyRouter)));
  arrivals_.reserve(nodes_.capacity());
  nodes_.resize(std::max(nodes_.size(), highest + 1));
  arrivals_.resize(nodes_.size());

  const RouterId router = certificate->id;
  Node& node = writable(router);
  const Instant certified = node.certificate == certificate ? arrivals_[number(router)].certificate : now;
  denials_.erase(router);
  node.reduced = reduced_in(says, *certificate);
  if (node.certificate != certificate) note_added_links(now, router, edges);
  set_edges(now, router, std::move(edges), certified);
  arrivals_[number(router)] = {now, certified, node.certificate ? arrivals_[number(router)].first_certificate : now};
  if (node.certificate != certificate || node.drained != says.drained()) ++revision_;
  if (node.certificate != certificate) {
    ++certificates_seen_;
    last_certificate_ = now;
    highest_f_seen_ = std::max(highest_f_seen_, certificate->max_compromised);
    certified_ += !node.certificate;
    node.former = std::exchange(node.certificate, std::move(certificate));
  }
  node.advertisement.set_body(envelope.body());
  node.advertisement.set_signature(envelope.signature());
  node.version = {says.serial(), says.sequence()};
  if (std::exchange(node.boot, BootId{says.boot()}) != BootId{says.boot()}) ++boots_seen_;
  features_seen_ |= node.features = says.features();
  node.drained = says.drained();
  node.observes_only = says.observes_only();
  node.time_basis = static_cast<Clock::Basis>(says.time_basis());
  node.shift = limits::shift_of(says.shift_s());
  node.signed_in = static_cast<Epoch>(says.sequence() / 1000 - says.sequence_lead_s());
  constexpr int64_t kAllTimeMs = limits::kLatestMeshTime.time_since_epoch() / 1ms;
  node.ahead_of_host = std::clamp<int64_t>(says.ahead_of_host_ms(), -kAllTimeMs, kAllTimeMs) * 1ms;
  node.dissent.reset();
  if (says.has_dissent() && wire::is_router_id(says.dissent().neighbor())) {
    node.dissent = {wire::router_id(says.dissent().neighbor()),
                    std::clamp<int64_t>(says.dissent().ahead_ms(), -kAllTimeMs, kAllTimeMs) * 1ms};
  }
  if (std::exchange(node.cannot_deliver, says.cannot_deliver()) != says.cannot_deliver()) ++revision_;
  node.slowest = std::min<Duration>(says.slowest_ms() * 1ms, limits::kLargestSkew);  // no slower link comes up
  node.backlogs = backlogs_in(says);
  node.was_absent = says.was_absent();
  if (std::exchange(node.may_have_old_key, says.may_have_old_key()) != says.may_have_old_key()) ++revision_;
  const auto retired_keys = static_cast<uint16_t>(std::min<uint32_t>(says.retired_keys(), UINT16_MAX));
  if (std::exchange(node.retired_keys, retired_keys) != retired_keys) ++revision_;
  set_drains(now, node.certificate->id, says);
  set_refused(router, says);
}

void Topology::set_refused(RouterId router, const pb::Advertisement& says) {
  if (refused_.empty() && says.refused().empty()) return;
  Refused present;
  for (const Edge& out : node(router).edges) {
    if (std::ranges::count(says.refused(), number(out.to)) > 0) present.emplace(router, out.to);
  }
  const auto first = refused_.lower_bound({router, {}});
  const auto end = refused_.upper_bound({router, kAnyRouter});
  if (std::equal(first, end, present.begin(), present.end())) return;
  ++revision_;
  refused_.erase(first, end);
  refused_.merge(present);
}

// An advertisement with no link up ends no drain. It draws no traffic, and a router's first may come before a
// neighbour has noticed the restart.
void Topology::set_drains(Instant now, RouterId router, const pb::Advertisement& says) {
  if (drains_.empty() && !says.drained() && says.drained_links().empty()) return;
  const auto first = drains_.lower_bound({router, {}});
  const auto end = drains_.upper_bound({router, kAnyRouter});
  const Drains before(first, end);
  Drains present = says.up().find_first_not_of('\0') == std::string::npos ? before : Drains();
  const auto add = [&](RouterId far_end) {
    const auto known = before.find({router, far_end});
    present[{router, far_end}] = known == before.end() ? now : known->second;
  };
  if (says.drained()) add(router);
  for (const auto& link : certificate(router)->links) {
    if (std::ranges::count(says.drained_links(), number(link.neighbor)) > 0) add(link.neighbor);
  }
  if (present == before) return;
  ++revision_;
  drains_.erase(first, end);
  drains_.merge(present);
}

void Topology::withdraw_links(Instant now, RouterId router) {
  if (!certificate(router)) return;
  std::vector<Edge> edges = node(router).edges;
  for (Edge& edge : edges) edge.advertised = false;
  set_edges(now, router, std::move(edges), arrivals_[number(router)].certificate);
}

// `certified` is about to become the time of arrival of the router's certificate.
void Topology::set_edges(Instant now, RouterId router, std::vector<Edge> edges, Instant certified) {
  for (Edge& out : edges) {
    if (edge(out.to, router)) {
      join(now, router, out, certified);
    } else {
      times_.erase(link_between(router, out.to));
    }
  }
  for (const Edge& was : node(router).edges) {
    if (std::ranges::binary_search(edges, was.to, {}, &Edge::to) || !edge(was.to, router)) continue;
    times_.try_emplace(link_between(router, was.to), times_of(was.to, router));
    writable(was.to, router).up = false;  // no longer certified
  }
  writable(router).edges = std::move(edges);
}

// Makes the two ends of a link agree. The router's node still has its old edges.
void Topology::join(Instant now, RouterId router, Edge& out, Instant certified) {
  const Edge was = *edge(out.to, router);
  Edge back = was;
  out.cost = back.cost = std::max(out.certified_cost, back.certified_cost);
  agree_on_capacity(out, back, node(router).edges);
  agree_on_circuits(out, back, node(router), node(out.to));
  out.up = back.up = out.advertised && back.advertised;
  if (back != was) writable(out.to, router) = back;

  LinkTimes times = times_of(out.to, router);
  if (out.up != was.up) {
    ++revision_;
    times.changed = now;
    last_change_ = std::max(last_change_, now);
    if (!out.up) times.failed = now, ++failures_, note_denial(now, router, out.to);
  }
  if (times == LinkTimes{std::max(certified, arrivals_[number(out.to)].certificate)}) {
    times_.erase(link_between(router, out.to));
  } else {
    times_[link_between(router, out.to)] = times;
  }
}

void Topology::note_denial(Instant now, RouterId witness, RouterId router) {
  Denial& denial = denials_.try_emplace(router, Denial{now, witness, witness}).first->second;
  denial.latest = now;
  if (witness != denial.first_witness) denial.other_witness = witness;
}

Node& Topology::writable(RouterId router) {
  ++writes_;
  std::shared_ptr<Node>& held = nodes_[number(router)];
  if (held.use_count() != 1) held = std::make_shared<Node>(node(router));
  is_written_.resize(size());
  if (!is_written_[number(router)]) written_.push_back(router);
  is_written_[number(router)] = true;
  return *held;
}

Edge& Topology::writable(RouterId from, RouterId to) {
  return *std::ranges::lower_bound(writable(from).edges, to, {}, &Edge::to);
}

void Topology::share(const NodePool& pool) {
  for (const RouterId router : std::exchange(written_, {})) {
    is_written_[number(router)] = false;
    nodes_[number(router)] = pool(std::move(nodes_[number(router)]));
  }
}

void Topology::note_added_links(Instant now, RouterId router, const std::vector<Edge>& edges) {
  const bool is_first = !certificate(router);
  if (is_first && (certified_ < 2 || now < filling_at_ + limits::kSettling)) return void(filling_at_ = now);
  for (const Edge& added : edges) {
    if (edge(router, added.to)) continue;
    if (!is_first) added_[link_between(router, added.to)] = now;
    if (edge(added.to, router)) later_links_.emplace_back(router, added.to);
  }
}

std::string Topology::name_of(RouterId router) const {
  if (const wire::Certificate* own = certificate(router)) return own->name;
  for (const auto& other : nodes_) {
    if (other && edge(other->certificate->id, router)) return other->certificate->name_of(router);
  }
  return "#" + std::to_string(number(router));
}

}  // namespace tallymesh::routing
