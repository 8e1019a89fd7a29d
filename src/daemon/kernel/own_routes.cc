#include "daemon/kernel/own_routes.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "daemon/firewall/nftables.h"
#include "daemon/kernel/host_routes.h"
#include "daemon/kernel/interfaces.h"
#include "daemon/kernel/netlink.h"
#include "daemon/log.h"
#include "daemon/process.h"
#include "operator/mesh_routes.h"

namespace tallymesh {
namespace {

// The kernel walks its whole table to list a few routes, so beside a full one the looks are rarer.
constexpr Duration kShortestPause = 1s;
constexpr Duration kLongestPause = 10s;
constexpr int kPausePerWork = 100;
constexpr Duration kBurstOfNews = 5ms;
constexpr Duration kTimeToMissRoutes = 1s;

// Earlier versions gave it to addresses that they copied to the device, which outlives an upgrade.
constexpr uint32_t kFormerMetric = 2048;

bool is_for_lack_of_ipv6(const std::system_error& error) {
  return error.code() == std::errc::permission_denied || error.code() == std::errc::operation_not_supported;
}

// No metric beats a null route of FRR's without making FRR withdraw it, and so hide it. The prefix's halves do.
std::vector<PlainRoute> routes_for(const OwnRoutes::Prefixes& prefixes, const MeshSources& sources,
                                   LastResorts& last_resorts) {
  std::vector<PlainRoute> routes;
  absl::flat_hash_set<wire::Prefix> seen;
  const auto add = [&](const wire::Prefix& prefix) {
    if (!seen.insert(prefix).second) return;
    routes.push_back({prefix, OwnRoutes::kMetric});
    const auto& source = wire::is_ipv4(prefix.address) ? sources.ipv4 : sources.ipv6;
    const bool must_outrank = last_resorts.of(prefix).is_ranked_lower;
    if (source || must_outrank)
      routes.push_back({prefix, must_outrank ? LastResorts::kRank : OwnRoutes::kMetricWithSource, source});
  };
  for (const wire::Prefix& prefix : prefixes) {
    add(prefix);
    if (prefix.length < 128 && last_resorts.of(prefix).is_null_routed) std::ranges::for_each(halves_of(prefix), add);
  }
  return routes;
}

}  // namespace

OwnRoutes::Terms::Terms(const DaemonConfig& config) {
  if (config.tun.empty()) return;
  routes = config.routes;
  fallbacks = config.fallback_routes;
  certified = certified_prefixes(config);
  for (const auto& [name, endpoint] : config.neighbors) neighbors.push_back({endpoint.address, 128});
  learns = config.learn_routes;
  splits = config.splits_routes();
}

OwnRoutes::OwnRoutes(unsigned device, const DaemonConfig& config, KernelRoutes& copy, Alarm alarm)
    : device_(device), alarm_(std::move(alarm)), last_resorts_(copy), terms_(config), discards_(config) {}

void OwnRoutes::start() {
  look_and_report();
  thread_ = std::jthread(std::bind_front(&OwnRoutes::follow, this));
}

void OwnRoutes::reconfigure(const DaemonConfig& config) {
  const std::lock_guard lock(mutex_);
  Terms old = std::exchange(terms_, Terms(config));
  try {
    if (!look(/*is_trial=*/true).empty()) on_news();
  } catch (const std::system_error&) {
    terms_ = std::move(old);
    look(/*is_trial=*/false);
    throw;
  }
}

void OwnRoutes::set_certified_to_others(Prefixes prefixes) {
  const std::lock_guard lock(mutex_);
  others_ = std::move(prefixes);
  on_news();
}

void OwnRoutes::on_all_known() {
  const std::lock_guard lock(mutex_);
  discards_.account_for_all();
  on_news();
}

void OwnRoutes::on_news() {
  const std::lock_guard lock(news_mutex_);
  has_news_ = true;
  news_.notify_one();
}

void OwnRoutes::note(std::atomic<bool>& fact) {
  if (!fact.exchange(true)) on_news();
}

void OwnRoutes::follow(const std::stop_token& stop) {
  for (Duration work{};;) {
    std::unique_lock lock(news_mutex_);
    news_.wait_for(lock, stop, std::clamp(kPausePerWork * work, kShortestPause, kLongestPause),
                   [this] { return has_news_; });
    news_.wait_for(lock, stop, std::clamp(work, kBurstOfNews, kShortestPause), [] { return false; });
    if (is_device_back_.exchange(false)) {
      lock.unlock();
      withdraw();
      lock.lock();
      news_.wait_for(lock, stop, kTimeToMissRoutes, [] { return false; });
    }
    if (stop.stop_requested()) return;
    has_news_ = false;
    lock.unlock();
    const Duration before = processor_time(CLOCK_THREAD_CPUTIME_ID);
    look_and_report();
    work = processor_time(CLOCK_THREAD_CPUTIME_ID) - before;
  }
}

// A device that goes down takes its IPv4 routes along in silence. If it is soon back, FRR puts its own back only once
// it has heard that the route to their next hop is gone. So that is put back, and removed for all to hear.
void OwnRoutes::withdraw() {
  look_and_report();
  const std::lock_guard lock(mutex_);
  try {
    for (const PlainRoute& route : read_own_routes()) remove_route(device_, route);
  } catch (const std::system_error&) {
    return;  // the next look tells why
  }
}

void OwnRoutes::look_and_report() {
  const std::lock_guard lock(mutex_);
  std::string refusal;
  try {
    refusal = look(/*is_trial=*/false);
  } catch (const std::system_error& error) {
    refusal = error.what();
  }
  if (std::exchange(last_refusal_, refusal) == refusal || refusal.empty()) return;
  write_log(LogLevel::err, {{"event", "routes_missing"}, {"detail", refusal}});
  alarm_(refusal);
}

// Returns why, if the kernel refuses a route: that must not keep the others out. The old ones go last, so that no
// packet finds neither.
std::string OwnRoutes::look(bool is_trial) {
  const MeshSources sources = mend_addresses();
  absl::flat_hash_map<std::pair<wire::Prefix, uint32_t>, PlainRoute> found;
  const std::vector<PlainRoute> own = read_own_routes();
  for (const PlainRoute& route : own) found[{route.prefix, route.metric}] = route;
  std::string refusal;
  absl::flat_hash_set<wire::Prefix> held;
  absl::flat_hash_set<wire::Prefix> refused;
  last_resorts_.begin_look(own);
  const Prefixes prefixes = wanted_prefixes();
  const Prefixes discarded = not_within(prefixes, terms_.fallbacks);
  const absl::flat_hash_set<wire::Prefix> has_discard(discarded.begin(), discarded.end());
  for (const PlainRoute& route : routes_for(prefixes, sources, last_resorts_)) {
    const auto there = found.extract({route.prefix, route.metric});
    const bool is_main = route.metric == kMetric;
    if (!there && is_main && held_.contains(route.prefix)) has_lost_ = true;
    try {
      if (!there && route.metric == LastResorts::kRank && has_discard.contains(route.prefix)) {
        DiscardRoutes::put_before(device_, route);
      } else if (!there || there.mapped().source != route.source) {
        add_route(device_, route);
      }
      if (is_main) held.insert(route.prefix);
    } catch (const std::system_error& error) {
      if (!is_main) continue;  // as when its source has just gone
      const bool is_new = !held_.contains(route.prefix) && !refused_.contains(route.prefix);
      if (is_trial && is_new && !is_for_lack_of_ipv6(error)) throw;
      refused.insert(route.prefix);
      refusal = error.what() + std::string(is_for_lack_of_ipv6(error) ? "; is IPv6 switched off?" : "");
    }
  }
  held_ = std::move(held);
  refused_ = std::move(refused);
  if (std::string why = put_discards_under(discarded); !why.empty()) refusal = std::move(why);
  for (const auto& [key, route] : found) remove_route(device_, route);
  is_first_look_ = false;
  return refusal;
}

// While the routes above them are there, or one would stop packets that a shorter route takes into the mesh.
std::string OwnRoutes::put_discards_under(const Prefixes& prefixes) {
  if (!terms_.learns) discards_.account_for_all();
  for (const Prefixes* known : {&terms_.routes, &terms_.fallbacks, &terms_.certified, &others_})
    discards_.account_for(*known);
  discards_.make_way_for(terms_.neighbors);
  awaits_all_ = discards_.has_inherited();
  return discards_.keep_only(prefixes, last_resorts_);
}

// Each reason counts for good, and so does FRR, as it may only be restarting.
void OwnRoutes::borrow_if_needed(MeshSources& sources, bool has_borrowed) {
  if (!sources.ipv4) return;
  has_translated_ = has_translated_ || translates_to_devices_addresses();
  if (!sources.would_mislead_frr) {
    const bool serves_routes = (has_borrowed && !has_read_all_) || has_route_without_source_;
    if (has_translated_ || has_legacy_nat() || (sources.is_certified && serves_routes))
      std::swap(sources.borrowed, sources.ipv4);
    return;
  }
  const bool is_wanted = sources.is_certified && has_translated_;
  if (is_wanted && is_frr_running()) has_seen_frr_ = true;
  const bool is_unserved = is_wanted && has_seen_frr_;
  if (is_wanted && !is_unserved) std::swap(sources.borrowed, sources.ipv4);
  if (std::exchange(is_translation_unserved_, is_unserved) || !is_unserved) return;
  alarm_(
      fmt::format("this host's `masquerade` or `redirect` may lose packets on {0}, which cannot borrow {1} beside FRR; "
                  "put a certified address on lo or {0}, or use `snat` and `dnat`",
                  device_name(device_), to_text(*sources.ipv4)));
}

// The former ones go last, or the device would be left with none.
MeshSources OwnRoutes::mend_addresses() {
  const auto is_current = [&](const AssignedAddress& one) {
    return !is_first_look_ || one.device != device_ || one.metric != kFormerMetric || is_lent(one.subnet);
  };
  std::vector<AssignedAddress> current, former;
  for (const AssignedAddress& one : read_addresses()) (is_current(one) ? current : former).push_back(one);
  MeshSources sources = sources_into_mesh(current, device_, terms_.certified, others_);
  const bool has_borrowed = std::ranges::any_of(
      current, [&](const AssignedAddress& one) { return one.device == device_ && one.address == sources.ipv4; });
  const bool lacks_address = sources.ipv4 && !has_borrowed;
  borrow_if_needed(sources, has_borrowed);
  lend_address(current, device_, sources.borrowed);
  if (lacks_address && sources.borrowed && (has_translated_ || has_legacy_nat()))
    end_masquerades_without_address(read_addresses(), device_);
  for (const AssignedAddress& one : former)
    remove_address(device_, one.address, one.address, "take an address from " + device_name(device_));
  return sources;
}

OwnRoutes::Prefixes OwnRoutes::wanted_prefixes() {
  Prefixes whole = terms_.routes;
  if (terms_.learns) std::ranges::copy(routes_into_mesh(others_, terms_.certified), std::back_inserter(whole));
  if (!terms_.splits) return whole;
  Prefixes kept_out = terms_.certified;
  std::ranges::copy(terms_.neighbors, std::back_inserter(kept_out));
  HostRoutes host(last_resorts_);
  return route_around(whole, kept_out, std::bind_front(&HostRoutes::length_for, &host));
}

std::vector<PlainRoute> OwnRoutes::read_own_routes() const {
  std::vector<PlainRoute> routes = read_plain_routes(device_);
  std::erase_if(routes, [](const PlainRoute& route) { return !is_own(route.metric); });
  return routes;
}

}  // namespace tallymesh
