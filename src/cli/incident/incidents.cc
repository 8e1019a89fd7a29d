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
};

// Of the verdicts in force whose first events the router has lost.
std::map<Incident, double> dates_in_the_ledger_of(const Account& account) {
  std::map<Incident, double> dates;
  if (!account.status) return dates;
  for (const pb::Exclusion& one : account.status->exclusions()) {
    if (one.taken_at() > 0) dates[{one.id(), keys_in(one)}] = one.taken_at();
  }
  return dates;
}

std::map<Incident, Holding> holdings_of(const Account& account) {
  const std::map<Incident, double> taken = dates_in_the_ledger_of(account);
  std::map<Incident, Holding> holdings;
  for (const auto& [t, event] : account.events) {
    const Incident incident(event.id(), keys_in(event));
    const auto held = holdings.find(incident);
    const bool holds = held != holdings.end() && !held->second.until;
    const double stored = taken.contains(incident) ? taken.at(incident) : event.epoch();
    const double from = event.epoch() > 0 ? std::min(t, stored) : t;
    if (event.event() == "excluded" && !holds) holdings[incident] = {&event, from};
    if (event.event() == "readmitted" && holds) held->second.until = t;
  }
  return holdings;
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
  std::vector<double> stored_dates;  // of those that hold it, and have lost its event
};

template <typename Cause>
Reports::Version version_of(const Account& account, const Cause& cause) {
  return {account.name,   cause.verdict(), names_of(cause.routers()), {cause.ids().begin(), cause.ids().end()},
          cause.detail(), cause.epoch()};
}

void add_reports(std::map<Incident, Reports>& all, const Account& account,
                 const std::map<std::string, Keys>& in_force) {
  const std::map<Incident, Holding> holdings = holdings_of(account);
  for (const auto& [incident, holding] : holdings) {
    Reports& reports = all[incident];
    reports.remembered.push_back(version_of(account, *holding.cause));
    reports.began.push_back(holding.from);
    reports.ended.push_back(holding.until.value_or(kEndUnknown));
  }
  if (!account.status) return;
  for (const pb::Exclusion& exclusion : account.status->exclusions()) {
    const Incident incident(exclusion.id(), is_blame(exclusion.verdict()) ? in_force.at(exclusion.id()) : Keys());
    Reports& reports = all[incident];
    reports.held.push_back(version_of(account, exclusion));
    const bool is_of_other_keys = !incident.second.empty() && keys_in(exclusion) != incident.second;
    if (!holdings.contains(incident) && !is_of_other_keys)
      reports.stored_dates.push_back(exclusion.taken_at() > 0 ? exclusion.taken_at() : exclusion.epoch());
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

// What routers hold now overrules what their events suggest. A verdict older than their events is dated by their
// ledgers.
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
  if (reports.began.size() <= 2 * liars) std::ranges::copy(reports.stored_dates, std::back_inserter(reports.began));
  std::tie(story.from, story.spread) = range_of(reports.began, liars);
  if (const auto all = range_of(reports.began, 0);
      reports.began.size() <= 2 * liars && std::max(story.from - all.first, all.second - story.spread) > kDatesAgree)
    story.disputed_dates = all;
  if (reports.held.empty()) story.until = range_of(reports.ended, liars).second;
  return story;
}

}  // namespace

std::vector<Story> incidents_in(const Accounts& accounts) {
  const std::map<std::string, Keys> in_force = keys_in_force(accounts);
  std::map<Incident, Reports> all;
  for (const Account& account : accounts.heard) add_reports(all, account, in_force);
  const size_t liars = accounts.most_liars();
  std::vector<Story> stories;
  for (auto& [incident, reports] : all)
    stories.emplace_back(story_of(incident.first, std::move(reports), liars)).keys = incident.second;
  return stories;
}

}  // namespace tallymesh::incident
