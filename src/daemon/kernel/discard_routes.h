// tallyd's routes go with its device, and their packets would then leave by the host's default route, unencrypted. So
// under each lies an `unreachable` route with a worse metric, which needs no device and is never removed at an exit.
// A last resort of the host's would beat that, so there a second one lies right behind the route that outranks it.
#pragma once

#include "daemon/kernel/last_resorts.h"
#include "operator/daemon_config.h"

namespace tallymesh {

class DiscardRoutes {
 public:
  // Each device's name has one of these, so that two routers on one host tell their routes apart. See debian/postrm.
  static constexpr uint32_t kFirstMetric = 4'290'000'000;
  static constexpr uint32_t kMetrics = 1'000'000;
  static constexpr uint32_t kStandIn = LastResorts::kRank - 1;
  static bool is_own(uint32_t metric) {
    return metric == LastResorts::kRank || metric == kStandIn ||
           (metric >= kFirstMetric && metric < kFirstMetric + kMetrics);
  }

  explicit DiscardRoutes(const DaemonConfig& config);

  // These two return why, if the kernel refuses a route: that must not keep the others out.
  // The first is for a host whose routes are yet to come, so it takes each prefix to have a last resort.
  std::string add(std::span<const wire::Prefix> prefixes) const;
  // Also removes the others, but for what may outrank a last resort that is not known yet. Throws std::system_error.
  std::string keep_only(std::span<const wire::Prefix> prefixes, LastResorts& last_resorts);
  // Adds a route that outranks last resorts, with its discard route behind it. Throws std::system_error.
  static void put_before(unsigned device, const PlainRoute& route);

  // An earlier run may have learned prefixes whose file is lost. So a router that learns leaves the routes that it has
  // found, until it knows what has become of those prefixes.
  void account_for(std::span<const wire::Prefix> known);
  // None may stand in the way of a neighbour, or the router could never find out.
  void make_way_for(std::span<const wire::Prefix> kept_out);
  void account_for_all() { inherited_.clear(); }
  bool has_inherited() const { return !inherited_.empty(); }

 private:
  uint32_t metric_;
  std::vector<wire::Prefix> inherited_;
};

// What a boot is to discard if the router's files are then unfit for a start. Throws std::system_error.
void save_discards(const DaemonConfig& config, std::span<const wire::Prefix> certified_to_others);

// Those of the last run, if its device had another name or this one has none.
void remove_former_discards(const DaemonConfig& config);

// For the time from a boot until tallyd starts. It needs no private key, and reads only the settings that it uses, so
// that it may succeed where that start will fail. Throws BadInput and std::runtime_error, after it has done what it
// can.
void discard_until_started(const std::filesystem::path& config_file);

}  // namespace tallymesh
