#include "daemon/discard_routes.h"

#include <absl/container/flat_hash_set.h>

#include "daemon/control_server.h"
#include "daemon/learned_routes.h"
#include "daemon/netlink.h"
#include "operator/key_files.h"
#include "operator/mesh_routes.h"

namespace tallymesh {
namespace {

// It must be the same in every run and release, as Abseil's and the standard library's hashes are not.
uint32_t discard_metric_for(const std::string& device) {
  uint32_t offset = 0;
  for (const unsigned char letter : device) offset = (offset * 131 + letter) % DiscardRoutes::kMetrics;
  return DiscardRoutes::kFirstMetric + offset;
}

}  // namespace

DiscardRoutes::DiscardRoutes(const DaemonConfig& config) : metric_(discard_metric_for(config.tun)) {
  if (config.learn_routes) inherited_ = read_discard_routes(metric_);
}

std::string DiscardRoutes::add(std::span<const wire::Prefix> prefixes) const {
  std::string refusal;
  for (const wire::Prefix& prefix : prefixes) {
    try {
      add_discard_route({prefix, metric_});
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::operation_not_supported) refusal = error.what();  // or the kernel has no IPv6
    }
  }
  return refusal;
}

// The old ones go last, so that no packet finds neither.
std::string DiscardRoutes::keep_only(std::span<const wire::Prefix> prefixes) {
  const std::vector<wire::Prefix> found = read_discard_routes(metric_);
  absl::flat_hash_set<wire::Prefix> unwanted(found.begin(), found.end());
  std::vector<wire::Prefix> missing;
  for (const wire::Prefix& prefix : absl::flat_hash_set<wire::Prefix>(prefixes.begin(), prefixes.end())) {
    if (unwanted.erase(prefix) == 0) missing.push_back(prefix);
  }
  for (const wire::Prefix& prefix : inherited_) unwanted.erase(prefix);
  std::string refusal = add(missing);
  for (const wire::Prefix& prefix : unwanted) remove_discard_route({prefix, metric_});
  return refusal;
}

void DiscardRoutes::account_for(std::span<const wire::Prefix> known) {
  if (has_inherited()) inherited_ = not_within(inherited_, known);
}

void DiscardRoutes::make_way_for(std::span<const wire::Prefix> kept_out) {
  std::erase_if(inherited_, [&](const wire::Prefix& route) {
    return std::ranges::any_of(
        kept_out, [&](const wire::Prefix& one) { return wire::Prefix::covering(one.address, route.length) == route; });
  });
}

// Aggregates stay whole. The host has no routes yet by which to split them, and their parts could beat its own subnets.
void discard_until_started(const std::filesystem::path& config_file) {
  const Yaml root = Yaml::load(config_file);
  DaemonConfig config{.tun = root["tun"].text_or("")};
  config.state_dir = root["state_dir"].text_or(config.state_dir);
  config.control_socket = root["control_socket"].text_or(config.control_socket);
  resolve_paths(config_file.parent_path(), config);
  if (config.tun.empty() || ControlServer::is_in_use(config.control_socket)) return;

  const DiscardRoutes discards(config);
  const auto add = [&](const std::vector<wire::Prefix>& prefixes) {
    const std::string refusal = discards.add(not_within(prefixes, read_prefixes(root["fallback_routes"])));
    if (!refusal.empty()) throw std::runtime_error(refusal);
  };
  add(read_prefixes(root["routes"]));
  if (!root["learn_routes"].boolean_or(config.learn_routes)) return;
  config.router.operator_key = read_public_key(root["operator_key"].path());
  config.router.certificate = read_signed(root["certificate"].path());
  add(routes_into_mesh(LearnedRoutes::saved_prefixes(config), certified_prefixes(config)));
}

}  // namespace tallymesh
