#include "cli/web/rates.h"

namespace tallymesh::web {
namespace {

constexpr double kLongestWindowS = 30;  // a mean over more is not the rate now
constexpr double kMostBps = 1e13;       // whatever a liar counts

}  // namespace

Rates::Reading Rates::reading_of(const incident::Account& account, const Directions& links) {
  Reading reading{account.status->uptime_s()};
  for (const pb::Neighbor& link : account.status->neighbors()) {
    if (link.capacity_bps() == 0 && links.contains({account.name, link.name()}))
      reading.bytes[link.name()] = link.data_bytes();
  }
  return reading;
}

// A restart sets both the time and the counts back.
void Rates::add_rows(Json& rows, const std::string& router, const Reading& before, const Reading& now) {
  const double window_s = now.uptime_s - before.uptime_s;
  for (const auto& [neighbor, bytes] : now.bytes) {
    const auto earlier = before.bytes.find(neighbor);
    if (earlier == before.bytes.end() || bytes <= earlier->second || !(window_s > 0)) continue;
    const double bps = std::min(8 * static_cast<double>(bytes - earlier->second) / window_s, kMostBps);
    if (bps >= 1) rows.push_back({router, neighbor, std::llround(bps)});
  }
}

Json Rates::since_last(const incident::Accounts& accounts, const Directions& links) {
  Json rows = Json::array();
  const std::map<std::string, Reading> before = std::exchange(last_, {});
  for (const incident::Account& account : accounts.heard) {
    const Reading& now = last_[account.name] = reading_of(account, links);
    const auto earlier = before.find(account.name);
    if (earlier != before.end() && now.uptime_s - earlier->second.uptime_s <= kLongestWindowS)
      add_rows(rows, account.name, earlier->second, now);
  }
  return rows;
}

Json Rates::since_start(const incident::Accounts& accounts, const Directions& links) {
  Json rows = Json::array();
  for (const incident::Account& account : accounts.heard) {
    if (!account.status) continue;
    const Reading now = reading_of(account, links);
    Reading start;
    for (const auto& [neighbor, bytes] : now.bytes) start.bytes[neighbor] = 0;
    add_rows(rows, account.name, start, now);
  }
  return rows;
}

}  // namespace tallymesh::web
