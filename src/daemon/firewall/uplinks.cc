#include "daemon/firewall/uplinks.h"

#include <fstream>

#include "operator/endpoint.h"

namespace tallymesh {

Uplinks::Uplinks(std::filesystem::path file, std::function<void()> on_read)
    : file_(std::move(file)), on_read_(std::move(on_read)) {
  std::ifstream words(file_);
  for (std::string word; words >> word;) {
    if (const auto prefix = wire::Prefix::parse(word)) own_[{prefix->address, prefix->length}] = true;
  }
}

void Uplinks::save() {
  if (found_.prefixes == saved_) return;
  std::string text;
  for (const wire::Prefix& prefix : found_.prefixes) text += to_text(prefix) + "\n";
  if (std::ofstream(file_) << text << std::flush) saved_ = found_.prefixes;  // or the next look tries again
}

bool Uplinks::wants_reading() const {
  const std::lock_guard lock(mutex_);
  return reading_ != Reading::kDone;
}

void Uplinks::begin_reading() {
  const std::lock_guard lock(mutex_);
  if (reading_ == Reading::kWanted) reading_ = Reading::kBegun;
}

void Uplinks::end_reading() {
  const std::lock_guard lock(mutex_);
  if (reading_ != Reading::kBegun) return;
  reading_ = Reading::kDone;
  on_read_();
}

void Uplinks::see(const nlmsghdr& message, const RouteChange& route) {
  const std::lock_guard lock(mutex_);
  if (!discards(message)) note(route.prefix, route.table, [&] { return ways_in(message); });
}

// A route to one address is no way to a prefix: it may be the host's own, on a dummy device.
void Uplinks::note(const wire::Prefix& route, uint32_t table, const std::function<Ways()>& ask) {
  const bool is_main = table == RouteChange::kMainTable;
  if (is_main && is_default_route(route)) return with_default_.merge(ask().devices);
  std::vector<bool*> overlapped;
  covering_.any_match(route.address, [&](const wire::Prefix& one) {
    overlapped.push_back(&own_[{one.address, one.length}]);
    return false;
  });
  for (auto one = own_.lower_bound({route.address, route.length}); one != own_.end(); ++one) {
    if (wire::Prefix::covering(one->first.first, route.length) != route) break;
    if (wire::is_ipv4(one->first.first) == wire::is_ipv4(route.address)) overlapped.push_back(&one->second);
  }
  if (overlapped.empty()) return;
  Ways ways = ask();
  if (ways.devices.empty() && !ways.objects.empty()) ways.devices.insert(0);
  std::erase_if(ways.devices, [this](unsigned device) { return device == tun_ || device == kLoopbackDevice; });
  for (bool* has_way : overlapped) *has_way |= is_main && route.length < 128 && !ways.devices.empty();
  to_customers_.merge(ways.devices);
}

Uplinks::Found Uplinks::look(unsigned tun, const std::vector<wire::Prefix>& certified,
                             const std::vector<Interface>& interfaces) {
  const std::lock_guard lock(mutex_);
  tun_ = tun;
  if (std::exchange(certified_, certified) != certified) {
    auto old = std::exchange(own_, {});
    covering_ = {};
    for (const wire::Prefix& one : certified) {
      if (is_default_route(one)) continue;
      own_[{one.address, one.length}] = old[{one.address, one.length}];
      covering_[one] = one;
    }
    reading_ = Reading::kWanted;
  }
  for (const Interface& one : interfaces)  // a device that is down has no routes
    note(one.subnet, RouteChange::kMainTable, [&] { return Ways{{one.index}}; });
  if (reading_ != Reading::kDone) return found_;
  found_ = {};
  if (!to_customers_.contains(0))
    std::ranges::set_difference(with_default_, to_customers_, std::inserter(found_.devices, found_.devices.end()));
  for (const auto& [prefix, has_way] : own_) {
    if (has_way) found_.prefixes.push_back({prefix.first, prefix.second});
  }
  return found_;
}

}  // namespace tallymesh
