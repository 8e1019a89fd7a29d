#include "operator/running_files.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <set>

#include "operator/control_client.h"
#include "operator/key_files.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

// A file as named items, each with one value or several.
using FileItems = std::map<std::string, std::set<std::string>>;

constexpr size_t kLongestItem = 1024;  // or a liar's one long key would be copied for each line under it

std::string digest_text(std::string_view contents) { return to_hex(crypto::sha256(as_bytes(contents))); }

void add_setting(const std::string& item, absl::string_view value, FileItems& items) {
  if (!absl::ConsumePrefix(&value, "[")) {
    items[item].emplace(value);
    return;
  }
  for (const absl::string_view one : absl::StrSplit(value, absl::ByAnyChar("\", ]"), absl::SkipEmpty()))
    items[item].emplace(one);
}

// Of a daemon_config_text(), which has a line for each key and at most two levels.
FileItems items_of_settings(const std::string& text) {
  FileItems items;
  std::string above;
  for (absl::string_view line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    const bool is_nested = absl::ConsumePrefix(&line, "  ");
    const std::pair<std::string, absl::string_view> entry = absl::StrSplit(line, absl::MaxSplits(": ", 1));
    if (!is_nested) above = std::string(absl::StripSuffix(entry.first, ":").substr(0, kLongestItem));
    if (is_nested && line != "{}") add_setting(above + " " + entry.first, entry.second, items);
    if (!is_nested && !entry.second.empty() && line[0] != '#') add_setting(above, entry.second, items);
  }
  if (text.find("\nunderlay_devices: []") != std::string::npos) items["underlay_devices"] = {"[]"};  // no default
  return items;
}

void add_fields(const std::string& lead, const Json& fields, FileItems& items) {
  const auto text_of = [](const Json& value) { return value.is_string() ? value.get<std::string>() : value.dump(); };
  for (const auto& [key, value] : fields.items()) {
    for (const Json& one : value.is_array() ? value : Json::array({value})) items[lead + key].insert(text_of(one));
  }
}

FileItems items_of_certificate(const pb::Signed& envelope) {
  auto terms = wire::peek<pb::Certificate>(envelope);
  if (!terms) throw ControlError("its certificate is malformed");
  FileItems items;
  for (const pb::Certificate::Link& link : terms->links()) {
    items["links"].insert(link.name());
    Json fields = to_json(link);
    for (const char* key : {"name", "neighbor"}) fields.erase(key);
    fields["circuits"] = link.circuits().empty() ? Json::array() : Json(fields["circuits"].dump());  // in their order
    add_fields(fmt::format("link {:.{}} ", link.name(), kLongestItem), fields, items);
  }
  terms->set_key(to_hex(as_bytes(terms->key())));
  terms->clear_exchange_key();
  terms->clear_identity();
  terms->clear_links();
  Json fields = to_json(*terms);
  // These change with no edit of the router's entry, and never without its serial.
  for (const char* key : {"exchange_key", "identity", "mesh_size", "next_id", "founded", "terms_serial"})
    fields.erase(key);
  add_fields("", fields, items);
  return items;
}

// What only one side has of a link is told by the item `links`.
void keep_to_common_links(FileItems& items, FileItems& other) {
  for (const std::string& name : items["links"]) {
    if (other["links"].contains(name)) continue;
    for (const char* field : {"cost", "capacity_bps", "circuits"}) items.erase(fmt::format("link {} {}", name, field));
  }
}

void add_differences(const std::string& file, FileItems runs, FileItems wanted, std::vector<FileDifference>& all) {
  for (const auto& entry : runs) wanted.try_emplace(entry.first);
  for (const auto& [item, values] : wanted) {
    FileDifference difference{file, item};
    std::ranges::set_difference(runs[item], values, std::back_inserter(difference.runs));
    std::ranges::set_difference(values, runs[item], std::back_inserter(difference.wanted));
    if (runs[item] != values) all.push_back(std::move(difference));
  }
}

void compare_certificates(const Json& hex, const pb::Signed& wanted, std::vector<FileDifference>& all) {
  pb::Signed runs;
  if (!runs.ParseFromString(from_hex(hex.get<std::string>()).value_or("")) || runs.body().empty())
    throw ControlError("its certificate is malformed");
  if (runs.body() == wanted.body()) return;
  FileItems running_items = items_of_certificate(runs);
  FileItems wanted_items = items_of_certificate(wanted);
  keep_to_common_links(running_items, wanted_items);
  keep_to_common_links(wanted_items, running_items);
  const size_t before = all.size();
  add_differences("router.cert", std::move(running_items), std::move(wanted_items), all);
  if (all.size() == before)  // as from another copy of the operator's folder
    all.push_back({"router.cert", "sha256", {digest_text(runs.body())}, {digest_text(wanted.body())}});
}

void compare_settings(const Json& described, const MeshRouter& router, std::vector<FileDifference>& all) {
  DaemonConfig config = router.config;
  resolve_paths(described.at("folder").get<std::string>(), config);
  FileItems runs = items_of_settings(described.at("settings"));
  FileItems wanted = items_of_settings(daemon_config_text(config));
  // Two things for which keygen asks no more of the operator: routes that the router learns by itself, and a device
  // that has lost its routes and goes with the process.
  if (config.learn_routes && !router.names_routes && std::ranges::includes(wanted["routes"], runs["routes"]))
    wanted["routes"] = runs["routes"];
  if (config.tun.empty() && runs["routes"].empty() && !runs.contains("learn_routes")) runs.erase("tun");
  add_differences("tallyd.yaml", std::move(runs), std::move(wanted), all);
}

}  // namespace

Json describe_files(const DaemonConfig& running) {
  return {{"certificate", to_hex(as_bytes(running.router.certificate.SerializeAsString()))},
          {"operator_key", digest_text(public_key_text(running.router.operator_key))},
          {"settings", daemon_config_text(running)},
          {"folder", running.file.parent_path().string()}};
}

std::vector<FileDifference> compare_files(const Json& described, const MeshRouter& wanted) {
  std::vector<FileDifference> all;
  compare_certificates(described.at("certificate"), wanted.config.router.certificate, all);
  compare_settings(described, wanted, all);
  add_differences("operator.pub", {{"sha256", {described.at("operator_key").get<std::string>()}}},
                  {{"sha256", {digest_text(public_key_text(wanted.config.router.operator_key))}}}, all);
  return all;
}

}  // namespace tallymesh
