// What a router may speak of: see mesh.h.
#include "cli/incident/mesh.h"
#include "cli/incident/story.h"
#include "operator/shown_name.h"

namespace tallymesh::incident {

bool Contact::is_called(const std::string& shown) const {
  const std::string plain = parse_shown_name(shown).name;
  return !plain.empty() && (plain == name || plain == shared_name || plain == unproven_name);
}

void require_caught_up(const std::string& router, const pb::Status& status) {
  if (status.state() == "failed")
    throw Unreachable(router + " cannot write its ledger, so it may lack verdicts; ask another router");
  if (status.state() != "catching_up") return;
  std::string why =
      router +
      " has not caught up, so it may lack verdicts; ask another router, or if none has, see `tally resume --help`";
  if (!status.waits_for().empty())
    why += ". It waits for " + in_words({status.waits_for().begin(), status.waits_for().end()});
  Names blame;
  for (const pb::Exclusion& one : status.new_blame()) blame.push_back(one.id());
  if (!blame.empty()) why += ". By its own word it has stored " + in_words(blame) + " since its start";
  throw Unreachable(why);
}

void keep_to_itself(pb::Status& status, const Contact& router) {
  const auto keep = [&](auto& rows, bool may_be_last) {
    const auto is_anothers = [&](const auto& row) {
      const auto& route = row.routers();
      return !route.empty() && !router.is_called(route[0]) && !(may_be_last && router.is_called(*route.rbegin()));
    };
    rows.erase(std::remove_if(rows.begin(), rows.end(), is_anothers), rows.end());
  };
  keep(*status.mutable_routes(), false);
  keep(*status.mutable_tallies(), false);
  keep(*status.mutable_segments(), true);
}

Json checked_process(Json process) {
  process["kernel_drops"] = process.at("kernel_drops").get<std::map<std::string, uint64_t>>();
  process["underlay"] = process.value("underlay", std::vector<Json::object_t>());
  process["probes"] = process.value("probes", std::vector<Json::object_t>());
  return process;
}

}  // namespace tallymesh::incident
