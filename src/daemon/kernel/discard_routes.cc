#include "daemon/kernel/discard_routes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "daemon/api/control_server.h"
#include "daemon/kernel/learned_routes.h"
#include "daemon/kernel/netlink.h"
#include "daemon/service_user.h"
#include "operator/files.h"
#include "operator/key_files.h"
#include "operator/mesh_routes.h"

namespace tallymesh {
namespace {

using PrefixSet = absl::flat_hash_set<wire::Prefix>;

constexpr const char* kSavedDiscards = "discard_routes.yaml";  // in the state folder, with the keys of tallyd.yaml

// It must be the same in every run and release, as Abseil's and the standard library's hashes are not.
uint32_t discard_metric_for(const std::string& device) {
  uint32_t offset = 0;
  for (const unsigned char letter : device) offset = (offset * 131 + letter) % DiscardRoutes::kMetrics;
  return DiscardRoutes::kFirstMetric + offset;
}

PrefixSet discards_with(uint32_t metric) {
  const std::vector<wire::Prefix> found = read_discard_routes(metric);
  return {found.begin(), found.end()};
}

void add_or_tell_why_not(const PlainRoute& route, std::string& refusal) try {
  add_discard_route(route);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::operation_not_supported) refusal = error.what();  // or the kernel has no IPv6
}

// Aggregates stay whole. The host has no routes yet by which to split them, and their parts could beat its own subnets.
void discard_by(const std::filesystem::path& config_file) {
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

bool is_fit_for_a_start(const std::filesystem::path& config_file) try {
  read_daemon_config(config_file);
  return true;
} catch (const std::exception&) {
  return false;
}

// The file may be no YAML, so its line for that setting is read alone. That may be the mistyped one, or missing.
std::vector<std::filesystem::path> likely_state_folders(const std::filesystem::path& config_file) {
  std::vector<std::filesystem::path> folders{
      config_file == kServiceConfig ? "/var/lib/tallymesh" : config_file.parent_path() / DaemonConfig().state_dir};
  const std::string text = read_file_or_nothing(config_file);
  for (const auto line : absl::StrSplit(text, '\n')) {
    try {
      if (absl::StrContains(line, "state_dir:"))
        folders.push_back(Yaml::parse(std::string(line), config_file)["state_dir"].path());
    } catch (const BadInput&) {
      continue;
    }
  }
  return folders;
}

}  // namespace

DiscardRoutes::DiscardRoutes(const DaemonConfig& config) : metric_(discard_metric_for(config.tun)) {
  if (config.learn_routes) inherited_ = read_discard_routes(metric_);
}

std::string DiscardRoutes::add(std::span<const wire::Prefix> prefixes) const {
  std::string refusal;
  for (const wire::Prefix& prefix : prefixes) {
    for (const uint32_t metric : {metric_, LastResorts::kRank}) add_or_tell_why_not({prefix, metric}, refusal);
  }
  return refusal;
}

// The old ones go last, so that no packet finds neither. One that outranks is the router's whose other lies under it.
std::string DiscardRoutes::keep_only(std::span<const wire::Prefix> prefixes, const LastResorts& last_resorts,
                                     bool are_all) {
  PrefixSet unwanted = discards_with(metric_);
  const PrefixSet outranking = discards_with(LastResorts::kRank);
  std::string refusal;
  for (const wire::Prefix& prefix : PrefixSet(prefixes.begin(), prefixes.end())) {
    if (unwanted.erase(prefix) == 0) add_or_tell_why_not({prefix, metric_}, refusal);
    const bool must_outrank = last_resorts.ranked_lower.contains(prefix);
    if (must_outrank && !outranking.contains(prefix)) add_or_tell_why_not({prefix, LastResorts::kRank}, refusal);
    if (!must_outrank && are_all && outranking.contains(prefix)) remove_discard_route({prefix, LastResorts::kRank});
  }
  for (const wire::Prefix& prefix : inherited_) unwanted.erase(prefix);
  for (const wire::Prefix& prefix : unwanted) {
    if (outranking.contains(prefix)) remove_discard_route({prefix, LastResorts::kRank});
    remove_discard_route({prefix, metric_});
  }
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

void save_discards(const DaemonConfig& config, std::span<const wire::Prefix> certified_to_others) {
  std::vector<wire::Prefix> routes = routes_into_mesh(certified_to_others, certified_prefixes(config));
  std::ranges::copy(config.routes, std::back_inserter(routes));
  std::ranges::sort(routes, {}, &wire::Prefix::words);
  routes.erase(std::unique(routes.begin(), routes.end()), routes.end());
  YAML::Emitter out;
  out << YAML::BeginMap << "tun" << config.tun << "control_socket" << config.control_socket.string();
  out << "routes" << YAML::BeginSeq;
  for (const wire::Prefix& prefix : not_within(routes, config.fallback_routes)) out << to_text(prefix);
  out << YAML::EndSeq << YAML::EndMap << YAML::Newline;
  const std::filesystem::path file = config.state_dir / kSavedDiscards;
  if (read_file_or_nothing(file) != out.c_str()) write_file(file, out.c_str(), {.durable = true});
}

void discard_until_started(const std::filesystem::path& config_file) {
  std::vector<std::filesystem::path> files{config_file};
  if (!is_fit_for_a_start(config_file)) {
    for (const std::filesystem::path& folder : likely_state_folders(config_file)) {
      if (std::error_code ignored; is_regular_file(folder / kSavedDiscards, ignored))
        files.push_back(folder / kSavedDiscards);
    }
  }
  std::exception_ptr first_failure;
  for (const std::filesystem::path& file : files) {
    try {
      discard_by(file);
    } catch (const std::exception&) {
      if (!first_failure) first_failure = std::current_exception();
    }
  }
  if (first_failure) std::rethrow_exception(first_failure);
}

}  // namespace tallymesh
