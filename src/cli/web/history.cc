#include "cli/web/history.h"

namespace tallymesh::web {
namespace {

constexpr size_t kMostEndedConditions = 200;
constexpr ptrdiff_t kMostEndedAlike = 5;  // so that a router that flaps its drains pushes out no other's

}  // namespace

void History::follow(const Json& conditions, double now, bool ends_the_rest) {
  std::map<std::string, Json> before = std::exchange(lasting_, {});
  for (Json condition : conditions) {
    const Json issued_at = condition.value("issued_at", Json());
    const std::string key = json_line({condition.at("state"), condition.at("routers"), issued_at});
    const auto known = before.extract(key);
    // The operator's clock may be ahead of this one.
    const double began = issued_at.is_number() ? std::min(now, issued_at.get<double>()) : now;
    condition.update({{"from", known ? known.mapped().at("from") : Json(began)}, {"until", nullptr}, {"seen", now}});
    lasting_[key] = std::move(condition);
  }
  if (!ends_the_rest) return lasting_.merge(before);
  for (auto& [key, condition] : before) {
    condition["until"] = condition.at("seen");  // no browser may have asked for hours since
    const Json& latest = ended_.emplace_back(std::move(condition));
    const auto is_alike = [&](const Json& one) {
      return one.at("state") == latest.at("state") && one.at("routers") == latest.at("routers");
    };
    if (std::ranges::count_if(ended_, is_alike) > kMostEndedAlike) ended_.erase(std::ranges::find_if(ended_, is_alike));
  }
  while (ended_.size() > kMostEndedConditions) ended_.pop_front();
}

void History::complete(Json& view, const incident::Accounts& accounts) {
  const bool is_heard = !accounts.heard.empty();
  Json& conditions = view["conditions"];
  if (!is_heard) conditions.push_back({{"state", "unheard"}, {"routers", Json::array()}});
  // The last routers may stop between their status and their map. Nothing says then that a drain has ended.
  const bool has_map = is_heard && !view.at("routers").empty();
  follow(conditions, view.at("end"), has_map);
  conditions = ended_;
  for (const auto& [key, condition] : lasting_) conditions.push_back(condition);
  if (has_map) {
    last_known_ = view;
    proofs_.scrutiny = accounts.scrutiny;
  } else if (!is_heard) {
    view["last_known"] = last_known_;
  }
}

std::optional<History::File> History::evidence(const std::string& id, const incident::Mesh& mesh) const {
  const auto offers_it = [&](const Json& verdict) { return verdict.at("id") == id && verdict.contains("evidence"); };
  if (last_known_.is_null() || std::ranges::none_of(last_known_.at("verdicts"), offers_it)) return std::nullopt;
  auto proof = mesh.evidence(id, proofs_);
  if (!proof || !proof->is_verified) return std::nullopt;
  return File{evidence_file_name(id), std::move(proof->bytes)};
}

}  // namespace tallymesh::web
