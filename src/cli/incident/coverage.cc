#include "cli/incident/coverage.h"

#include <fmt/format.h>

#include "cli/incident/story.h"

namespace tallymesh::incident {
namespace {

size_t routers_out_of_reach(const Accounts& accounts) {
  std::vector<size_t> claims = {0};
  for (const Account& account : accounts.heard) {
    const size_t routers = account.status ? account.status->mesh_routers() : 0;
    claims.push_back(routers == 0 ? 0 : routers - std::min(routers, account.partition()));
  }
  std::ranges::sort(claims);
  return claims[claims.size() / 2];
}

}  // namespace

Coverage::Coverage(const Mesh& mesh, const Accounts& accounts, Of subject, const Names& everyone)
    : subject_(subject),
      is_meant_as_whole_(mesh.is_meant_as_whole()),
      heard_(accounts.heard.size()),
      silent_(accounts.silent),
      nameless_(mesh.clashes()),
      support_(accounts.support) {
  std::ranges::copy(mesh.impostors(), std::back_inserter(nameless_));
  for (const std::string& name : mesh.without_listeners())
    silent_.push_back({name, name + " has no `noc` setting, so a NOC cannot ask it"});
  std::set<std::string> missing(everyone.begin(), everyone.end());
  for (const Silence& silence : silent_) missing.insert(silence.router);
  for (const std::string& name : accounts.set_aside) {
    missing.erase(name);
    if (!accounts.scrutiny) continue;  // a run sets its attackers aside, caught or not
    const std::string id = "convicted:" + name;
    const bool stands = accounts.scrutiny->standing(id) == Standing::kProven || accounts.scrutiny->awaits_pardon(id);
    (stands ? convicted_ : revoked_).push_back(name);
  }
  for (const Account& account : accounts.heard) {
    if (account.status) missing.erase(account.name);
    if (account.is_cut_off()) cut_off_.push_back(account.name);
    if (accounts.scrutiny && accounts.scrutiny->standing("convicted:" + account.name) == Standing::kProven)
      heard_convicts_.push_back(account.name);
  }
  not_heard_.assign(missing.begin(), missing.end());
  const size_t routers = accounts.size_of_mesh();
  out_of_reach_ = routers_out_of_reach(accounts);
  is_split_ = !cut_off_.empty() || (out_of_reach_ > 0 && heard_ + out_of_reach_ > routers);
  const auto is_no_convict = [&](const Silence& one) {
    return !accounts.scrutiny || accounts.scrutiny->standing("convicted:" + one.router) != Standing::kProven;
  };
  const size_t asked =
      heard_ - heard_convicts_.size() + revoked_.size() + std::ranges::count_if(silent_, is_no_convict);
  not_asked_ = routers - std::min(routers, asked);
}

void Coverage::add_cut(const std::string& list, size_t left_out, const std::string& router) {
  if (left_out == 0) return;
  cuts_[list].left_out += left_out;
  if (!router.empty()) cuts_[list].routers.push_back(router);
}

void Coverage::set_empty(bool has_gaps) {
  is_empty_ = true;
  has_gaps_ = has_gaps;
}

std::string Coverage::shortfall() const {
  if (heard_ == 0 || (support_ && support_->may_be_behind())) return "the answer may be behind; ask another router";
  if (!cuts_.empty()) return "the answer is not complete: a list is cut";
  if (subject_ == Of::kMesh && unknown_ == 0) return "";
  if (!silent_.empty()) return "the answer is not complete: not every router answered";
  if (!heard_convicts_.empty()) return "the answer may be false: it rests on the word of a convict";
  if (const size_t lacking = std::max(unknown_, is_meant_as_whole_ ? not_asked_ : 0); lacking > 0)
    return fmt::format("the answer is not complete: it lacks the word of {} of the mesh's routers", lacking);
  if (is_empty_ && (!convicted_.empty() || !revoked_.empty() || (subject_ == Of::kEveryRouter && not_asked_ > 0)))
    return "the answer is not complete: nothing was found, but not every router was heard";
  return has_gaps_ ? "the answer is not complete: nothing was found, but not all of that time is on record" : "";
}

Names Coverage::caveats() const {
  Names all = nameless_;
  if (!silent_.empty()) all.push_back(silence_text(silent_));
  if (not_asked_ > 0 && is_meant_as_whole_)
    all.push_back(fmt::format("the mesh file lacks {} of the mesh's routers; use the latest", not_asked_));
  if (!cut_off_.empty()) all.push_back("cut off from most of the mesh: " + in_words(cut_off_));
  if (!convicted_.empty() && subject_ != Of::kMesh)
    all.push_back(fmt::format("the word of convicts is left out: {}", in_words(convicted_)));
  if (!revoked_.empty())
    all.push_back("left out, as a pardon has revoked the key that it runs with: " + in_words(revoked_));
  if (!heard_convicts_.empty())
    all.push_back("heard though convicted, as no other router asked holds that: " + in_words(heard_convicts_));
  for (const auto& [list, cut] : cuts_) {
    all.push_back(fmt::format("the list `{}` is cut: it lacks {} more{}", list, cut.left_out,
                              cut.routers.empty() ? "" : ", of " + in_words(cut.routers)));
  }
  if (!full_books_.empty()) {
    all.push_back(fmt::format("only the {} worst counts of harm are kept at {}, so others may have been hurt too",
                              limits::kMostHarms, in_words({full_books_.begin(), full_books_.end()})));
  }
  if (support_ && support_->may_be_behind()) all.push_back(support_->text());
  return all;
}

Json Coverage::json() const {
  Json all = {{"complete", is_complete()}, {"caveats", caveats()},    {"silent", silent_},
              {"not_heard", not_heard_},   {"not_asked", not_asked_}, {"cut_off", cut_off_},
              {"convicted", convicted_},   {"revoked", revoked_},     {"left_out", Json::object()}};
  for (const auto& [list, cut] : cuts_) all["left_out"][list] = cut.left_out;
  all.update({{"out_of_reach", out_of_reach_}, {"split", is_split_}});
  if (!is_complete()) all["shortfall"] = shortfall();
  if (support_) all.update(support_->json());
  if (heard_ == 0) all["may_be_behind"] = true;
  return all;
}

std::string silence_text(const std::vector<Silence>& silent) {
  Names names;
  for (const Silence& silence : silent) names.push_back(silence.router);
  return fmt::format("no answer from {} ({})", in_words(names), silent.at(0).why);
}

}  // namespace tallymesh::incident
