#include "daemon/kernel/discard_routes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "daemon/api/control_server.h"
#include "daemon/kernel/learned_routes.h"
#include "daemon/kernel/netlink.h"
#include "daemon/log.h"
#include "daemon/service_user.h"
#include "operator/files.h"
#include "operator/key_files.h"
#include "operator/mesh_routes.h"

namespace tallymesh {
namespace {

using PrefixSet = absl::flat_hash_set<wire::Prefix>;

constexpr const char* kSavedDiscards = "discard_routes.yaml";  // in the state folder, with the keys of tallyd.yaml
constexpr const char* kServiceState = "/var/lib/tallymesh";

// It must be the same in every run and release, as Abseil's and the standard library's hashes are not.
uint32_t discard_metric_for(const std::string& device) {
  uint32_t offset = 0;
  for (const unsigned char letter : device) offset = (offset * 131 + letter) % DiscardRoutes::kMetrics;
  return DiscardRoutes::kFirstMetric + offset;
}

absl::flat_hash_map<uint32_t, PrefixSet> discards_by_metric() {
  absl::flat_hash_map<uint32_t, PrefixSet> found;
  for (const PlainRoute& route : read_discard_routes()) found[route.metric].insert(route.prefix);
  return found;
}

void add_or_tell_why_not(const PlainRoute& route, std::string& refusal) try {
  add_discard_route(route);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::operation_not_supported) refusal = error.what();  // or the kernel has no IPv6
}

void end_stand_in(const wire::Prefix& prefix, std::string& refusal) {
  add_or_tell_why_not({prefix, LastResorts::kRank}, refusal);
  if (refusal.empty()) remove_discard_route({prefix, DiscardRoutes::kStandIn});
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

// An edge whose state folder shows no earlier run may have been given the wrong one, or its disk may not be there yet.
bool is_fit_for_a_start(const std::filesystem::path& config_file) try {
  const DaemonConfig config = read_daemon_config(config_file);
  return !config.learn_routes || config.tun.empty() || exists(config.state_dir / kSavedDiscards);
} catch (const std::exception&) {
  return false;
}

// The service keeps a copy where a boot finds it whatever `state_dir` then says.
std::vector<std::filesystem::path> files_of_saved_discards(const DaemonConfig& config) {
  std::vector files{config.state_dir / kSavedDiscards};
  if (is_service_config(config.file) && ::access(kServiceState, W_OK) == 0)
    files.push_back(std::filesystem::path(kServiceState) / kSavedDiscards);
  return files;
}

// The file may be no YAML, so its line for that setting is read alone. That may be the mistyped one, or missing.
std::vector<std::filesystem::path> likely_state_folders(const std::filesystem::path& config_file) {
  std::vector<std::filesystem::path> folders{
      config_file == kServiceConfig ? kServiceState : config_file.parent_path() / DaemonConfig().state_dir};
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
  if (config.learn_routes) std::ranges::copy(discards_by_metric()[metric_], std::back_inserter(inherited_));
}

std::string DiscardRoutes::add(std::span<const wire::Prefix> prefixes) const {
  std::string refusal;
  for (const wire::Prefix& prefix : prefixes) {
    for (const uint32_t metric : {metric_, LastResorts::kRank}) add_or_tell_why_not({prefix, metric}, refusal);
  }
  return refusal;
}

// A new route goes behind its equals in IPv6, so it must replace the discard route. Another stands in meanwhile, in
// case this process is killed.
void DiscardRoutes::put_before(unsigned device, const PlainRoute& route) {
  std::string refusal;  // keep_only() will tell
  add_or_tell_why_not({route.prefix, kStandIn}, refusal);
  add_route(device, route);
  end_stand_in(route.prefix, refusal);
}

// The old ones go last, so that no packet finds neither. One that outranks is the router's whose other lies under it.
std::string DiscardRoutes::keep_only(std::span<const wire::Prefix> prefixes, LastResorts& last_resorts) {
  const PrefixSet wanted(prefixes.begin(), prefixes.end());
  auto found = discards_by_metric();
  PrefixSet unwanted = std::move(found[metric_]);
  PrefixSet outranking = std::move(found[LastResorts::kRank]);
  for (const wire::Prefix& prefix : found[kStandIn]) {
    if (!wanted.contains(prefix) && !unwanted.contains(prefix)) continue;
    std::string refusal;
    end_stand_in(prefix, refusal);
    outranking.insert(prefix);
  }
  std::string refusal;
  for (const wire::Prefix& prefix : wanted) {
    if (unwanted.erase(prefix) == 0) add_or_tell_why_not({prefix, metric_}, refusal);
    const LastResorts::Kinds kinds = last_resorts.of(prefix);
    if (kinds.is_ranked_lower && !outranking.contains(prefix))
      add_or_tell_why_not({prefix, LastResorts::kRank}, refusal);
    if (!kinds.is_ranked_lower && kinds.are_known && outranking.contains(prefix))
      remove_discard_route({prefix, LastResorts::kRank});
  }
  for (const wire::Prefix& prefix : inherited_) unwanted.erase(prefix);
  for (const wire::Prefix& prefix : unwanted) {
    for (const uint32_t metric : {LastResorts::kRank, metric_}) remove_discard_route({prefix, metric});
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
  for (const std::filesystem::path& file : files_of_saved_discards(config)) {
    if (read_file_or_nothing(file) != out.c_str()) write_file(file, out.c_str(), {.durable = true});
  }
}

void remove_former_discards(const DaemonConfig& config) try {
  const std::filesystem::path saved = config.state_dir / kSavedDiscards;
  const std::string former = exists(saved) ? Yaml::load(saved)["tun"].text_or("") : "";
  if (former.empty() || former == config.tun) return;
  auto found = discards_by_metric();
  const PrefixSet kept = config.tun.empty() ? PrefixSet() : found[discard_metric_for(config.tun)];
  for (const wire::Prefix& prefix : found[discard_metric_for(former)]) {
    if (!kept.contains(prefix)) remove_discard_route({prefix, LastResorts::kRank});
    remove_discard_route({prefix, discard_metric_for(former)});
  }
  if (!config.tun.empty()) return;
  for (const std::filesystem::path& file : files_of_saved_discards(config)) remove(file);
} catch (const std::exception& error) {  // a router without a device may lack the right
  write_log(LogLevel::warn, {{"event", "routes_left"}, {"detail", error.what()}});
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
