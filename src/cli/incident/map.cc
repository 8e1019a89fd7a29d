#include "cli/incident/map.h"

#include <fmt/format.h>

namespace tallymesh::incident {
namespace {

// Routers, and links, that just half of the maps have. Of two maps, one may be a liar's.
constexpr size_t kMostInDispute = 1000;

// Enough to outvote the compromised, from the part of the mesh that most are in. Each map costs its router some time.
Names mapmakers(const Accounts& accounts) {
  std::map<uint32_t, size_t> claims;
  std::vector<const Account*> all;
  for (const Account& account : accounts.heard) {
    ++claims[account.status->reachable_routers()];
    all.push_back(&account);
  }
  std::ranges::stable_sort(all, std::greater{}, [&](const Account* one) {
    return std::pair(claims[one->status->reachable_routers()], one->status->reachable_routers());
  });
  Names names;
  for (const Account* one : std::span(all).first(std::min(all.size(), 2 * accounts.most_liars() + 2)))
    names.push_back(one->name);
  return names;
}

// For each router or link, the entries of the maps that have it. In the order in which they first come.
template <typename Entry, typename Key>
std::vector<std::vector<Entry>> ballots(const std::vector<std::vector<Entry>>& maps, Key key_of) {
  std::vector<std::vector<Entry>> all;
  std::map<std::string, size_t> places;
  for (const std::vector<Entry>& map : maps) {
    std::set<std::string> seen;
    for (const Entry& entry : map) {
      const std::string key = key_of(entry);
      if (!seen.insert(key).second) continue;
      const auto [place, is_new] = places.try_emplace(key, all.size());
      (is_new ? all.emplace_back() : all[place->second]).push_back(entry);
    }
  }
  // If there are too many, those of the smaller map stay.
  const auto is_tied = [&](const std::vector<Entry>& votes) { return 2 * votes.size() == maps.size(); };
  std::set<std::string> kept;
  if (std::ranges::count_if(all, is_tied) > std::ptrdiff_t{kMostInDispute}) {
    const std::vector<Entry>* smallest = nullptr;
    for (const std::vector<Entry>& map : maps) {
      if (!map.empty() && (!smallest || map.size() < smallest->size())) smallest = &map;
    }
    for (const Entry& entry : *smallest) kept.insert(key_of(entry));
  }
  std::erase_if(all, [&](const std::vector<Entry>& votes) {
    return 2 * votes.size() < maps.size() || (is_tied(votes) && !kept.empty() && !kept.contains(key_of(votes[0])));
  });
  return all;
}

pb::KnownLink link_from(const std::vector<pb::KnownLink>& votes, size_t maps, const Scrutiny& scrutiny) {
  const auto works = [](const pb::KnownLink& one) { return one.state() == "up" || one.state() == "full"; };
  pb::KnownLink link = commonest(votes, &pb::KnownLink::cost);
  link.set_state(commonest(votes, &pb::KnownLink::state).state());
  if (2 * static_cast<size_t>(std::ranges::count(votes, link.state(), &pb::KnownLink::state)) <= maps)
    link.set_state(2 * static_cast<size_t>(std::ranges::count_if(votes, works)) > maps ? "up" : "disputed");
  const auto is_proven = [&](int first) {
    return scrutiny.standing(fmt::format("accused:{}:{}", link.ends(first), link.ends(1 - first))) == Standing::kProven;
  };
  if (is_blame(link.state())) link.set_state(is_proven(0) || is_proven(1) ? "accused" : std::string(kUnproven));
  return link;
}

bool is_sound(const pb::KnownLink& link) {
  constexpr std::array kStates = {"up", "down", "full", "unstable", "lossy", "accused"};
  return link.ends_size() == 2 && std::ranges::count(kStates, link.state()) > 0;
}

}  // namespace

std::optional<pb::Status> map_of(const Mesh& mesh, const Accounts& accounts) {
  const Names asked = mapmakers(accounts);
  std::map<std::string, pb::Status> maps;
  for (const std::string& name : asked) maps[name] = {};
  const Answers all = mesh.only(asked).ask([&](const Contact& router) {
    maps.at(router.name) = status_in(router.client.status(true));
    return Json();
  });
  if (all.answers.empty()) return std::nullopt;
  std::vector<std::vector<pb::KnownRouter>> routers;
  std::vector<std::vector<pb::KnownLink>> links;
  for (const Answers::Answer& answer : all.answers) {
    const pb::Status& one = maps.at(answer.router);
    routers.emplace_back(one.routers().begin(), one.routers().end());
    std::ranges::copy_if(one.links(), std::back_inserter(links.emplace_back()), is_sound);
  }
  pb::Status map;
  for (const auto& votes : ballots(routers, [](const pb::KnownRouter& router) { return router.name(); })) {
    *map.add_routers() = commonest(votes, [](const pb::KnownRouter& router) { return router.SerializeAsString(); });
  }
  const auto ends = [](const pb::KnownLink& link) { return link.ends(0) + " " + link.ends(1); };
  for (const auto& votes : ballots(links, ends)) *map.add_links() = link_from(votes, links.size(), *accounts.scrutiny);
  return map;
}

}  // namespace tallymesh::incident
