#include "cli/incident/incidents.h"

#include <algorithm>

namespace tallymesh::incident {
namespace {

constexpr double kDatesAgree = 2 * limits::kDelta;  // seconds: for a record to spread, and for its epoch to come

using Incident = std::pair<std::string, Keys>;  // with the verdict's id

// One router's latest spell of excluding one thing.
struct Holding {
  const pb::Event* cause = nullptr;
  double from = 0;
  std::optional<double> until;
  Names pardoned;
  Story::Steps steps;
};

double steps_since(const pb::Date& date, const pb::Spell& spell) {
  return static_cast<double>(spell.shift_s()) - static_cast<double>(date.shift_s());
}

// The events are all that a finished run has left, and all that tells of `congested`.
std::map<Incident, Holding> query_answers_of(const Account& account) {
  std::map<Incident, Holding> query_answers;
  for (const auto& [t, event] : account.events) {
    const Incident incident(event.id(), keys_in(event));
    const auto held = query_answers.find(incident);
    const bool holds = held != query_answers.end() && !held->second.until;
    const double from = event.epoch() > 0 ? std::min<double>(t, event.epoch()) : t;
    if (event.event() == "excluded" && !holds) query_answers[incident] = {&event, from};
    if (event.event() != "readmitted" || !holds) continue;
    held->second.until = t;
    held->second.pardoned = names_of(event.pardoned());
  }
  for (const pb::Spell& spell : account.spells) {
    const pb::Event& says = spell.says();
    Holding& holding = query_answers[{says.id(), keys_in(says)}];
    holding = {&says, spell.from().at(), std::nullopt, names_of(says.pardoned()), {steps_since(spell.from(), spell)}};
    if (spell.until().at() == kEndUnknown) continue;
    holding.until = spell.until().at();
    holding.steps.since_end = steps_since(spell.until(), spell);
  }
  return query_answers;
}

// By id. A router that is cut off may hold blame for an earlier key, and a liar for any: so the evidence decides.
std::map<std::string, Keys> keys_in_force(const Accounts& accounts) {
  std::map<std::string, std::map<Keys, size_t>> holders;
  for (const Account& account : accounts.heard) {
    if (!account.status) continue;
    for (const pb::Exclusion& one : account.status->exclusions()) {
      if (is_blame(one.verdict())) ++holders[one.id()][keys_in(one)];
    }
  }
  std::map<std::string, Keys> in_force;
  for (const auto& verdict : holders) {
    const auto weight = [&](const auto& claim) {
      const bool has_evidence = accounts.scrutiny && !claim.first.empty() &&
                                accounts.scrutiny->standing(verdict.first, claim.first) >= Standing::kPardoned;
      return std::pair(has_evidence, claim.second);
    };
    in_force[verdict.first] = std::ranges::max_element(verdict.second, {}, weight)->first;
  }
  return in_force;
}

// What the routers say of one verdict, each in its own way.
struct Reports {
  struct Version {
    std::string router;
    std::string verdict;
    Names routers;
    std::vector<uint32_t> ids;
    std::string detail;
    uint32_t epoch;
  };
  std::vector<Version> remembered;
  std::vector<Version> held;
  std::vector<uint32_t> remaining_s;
  uint32_t remaining_by_its_ends_s = 0;  // its author is one of those, and alone knows if it has been prolonged
  std::vector<double> began;
  std::vector<double> ended;
  std::vector<Holding> query_answers;
  std::vector<double> epochs;  // of those that hold it, and were not asked for its date
};

template <typename Cause>
Reports::Version version_of(const Account& account, const Cause& cause) {
  return {account.name,   cause.verdict(), names_of(cause.routers()), {cause.ids().begin(), cause.ids().end()},
          cause.detail(), cause.epoch()};
}

void add_reports(std::map<Incident, Reports>& all, const Account& account,
                 const std::map<std::string, Keys>& in_force) {
  const std::map<Incident, Holding> query_answers = query_answers_of(account);
  for (const auto& [incident, holding] : query_answers) {
    Reports& reports = all[incident];
    reports.remembered.push_back(version_of(account, *holding.cause));
    reports.query_answers.push_back(holding);
    reports.began.push_back(holding.from);
    reports.ended.push_back(holding.until.value_or(kEndUnknown));
  }
  if (!account.status) return;
  for (const pb::Exclusion& exclusion : account.status->exclusions()) {
    const Incident incident(exclusion.id(), is_blame(exclusion.verdict()) ? in_force.at(exclusion.id()) : Keys());
    Reports& reports = all[incident];
    reports.held.push_back(version_of(account, exclusion));
    const bool is_of_other_keys = !incident.second.empty() && keys_in(exclusion) != incident.second;
    if (!query_answers.contains(incident) && !is_of_other_keys) reports.epochs.push_back(exclusion.epoch());
    if (!exclusion.has_remaining_s()) continue;
    reports.remaining_s.push_back(exclusion.remaining_s());
    if (std::ranges::count(exclusion.routers(), account.name) > 0)
      reports.remaining_by_its_ends_s = std::max(reports.remaining_by_its_ends_s, exclusion.remaining_s());
  }
}

// The first and the last, less as many at either end as liars may have put there.
std::pair<double, double> range_of(std::vector<double> times, size_t liars) {
  std::ranges::sort(times);
  const size_t trimmed = std::min(liars, (times.size() - 1) / 2);
  return {times[trimmed], times[times.size() - 1 - trimmed]};
}

// Routers may give a link or segment from either end.
std::vector<uint32_t> ids_of(const Names& routers, std::vector<Reports::Version> versions) {
  for (Reports::Version& one : versions) {
    if (one.routers != routers) std::ranges::reverse(one.ids);
  }
  return commonest(versions, &Reports::Version::ids).ids;
}

// What routers hold now overrules what their events suggest.
Story story_of(const std::string& id, Reports reports, size_t liars) {
  const std::vector<Reports::Version>& versions = reports.held.empty() ? reports.remembered : reports.held;
  const Reports::Version& usual = commonest(versions, &Reports::Version::detail);
  Story story{id,
              usual.verdict,
              usual.routers,
              ids_of(usual.routers, versions),
              usual.detail,
              commonest(versions, &Reports::Version::epoch).epoch};
  const size_t alike = std::ranges::count(versions, usual.detail, &Reports::Version::detail);
  if (liars > 0 && 2 * alike <= versions.size()) story.detail = "the routers give different reasons";
  story.holders = versions.size();
  if (auto& times = reports.remaining_s; !times.empty()) {
    std::ranges::sort(times);
    story.remaining_s = std::max(times[times.size() / 2], reports.remaining_by_its_ends_s);
  }
  if (reports.began.size() <= 2 * liars) std::ranges::copy(reports.epochs, std::back_inserter(reports.began));
  std::tie(story.from, story.spread) = range_of(reports.began, liars);
  if (const auto all = range_of(reports.began, 0);
      reports.began.size() <= 2 * liars && std::max(story.from - all.first, all.second - story.spread) > kDatesAgree)
    story.disputed_dates = all;
  if (reports.held.empty()) story.until = range_of(reports.ended, liars).second;
  if (reports.query_answers.empty()) return story;
  story.steps = commonest(reports.query_answers, &Holding::steps).steps;
  if (story.until) story.pardoned = commonest(reports.query_answers, &Holding::pardoned).pardoned;
  std::erase_if(story.pardoned, [&](const std::string& router) { return !story.names(router); });
  return story;
}

}  // namespace

std::vector<Story> incidents_in(const Accounts& accounts) {
  const std::map<std::string, Keys> in_force = keys_in_force(accounts);
  std::map<Incident, Reports> all;
  for (const Account& account : accounts.heard) add_reports(all, account, in_force);
  const size_t liars = accounts.most_liars();
  std::vector<Story> stories;
  const bool is_spread_known = std::ranges::all_of(accounts.heard, &Account::is_on_panel);
  for (auto& [incident, reports] : all) {
    Story& story = stories.emplace_back(story_of(incident.first, std::move(reports), liars));
    story.keys = incident.second;
    story.is_spread_known = is_spread_known;
  }
  return stories;
}

}  // namespace tallymesh::incident
