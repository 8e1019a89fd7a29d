#include "cli/incident/map.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "cli/incident/declarations.h"
#include "cli/incident/reach.h"
#include "cli/incident/signed_map.h"
#include "wire/query.h"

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

template <typename Entry>
using Lists = std::vector<std::vector<Entry>>;

std::string key_of(const pb::KnownRouter& router) { return router.name(); }
std::string key_of(const pb::KnownLink& link) {
  const auto [first, second] = std::minmax(link.ends(0), link.ends(1));
  return first + " " + second;
}

// For each router or link, the entries of the maps that have it. In the order in which they first come.
template <typename Entry>
Lists<Entry> ballots(Lists<Entry> maps) {
  struct Place {
    size_t index;
    const std::vector<Entry>* last_voter = nullptr;
  };
  Lists<Entry> all;
  absl::flat_hash_map<std::string, Place> places;
  for (std::vector<Entry>& map : maps) {
    for (Entry& entry : std::exchange(map, {})) {
      Place& place = places.try_emplace(key_of(entry), Place{all.size()}).first->second;
      if (place.index == all.size()) all.emplace_back();
      if (std::exchange(place.last_voter, &map) != &map) all[place.index].push_back(std::move(entry));
    }
  }
  return all;
}

template <typename Entry>
Names keys_of_smallest(const Lists<Entry>& maps) {
  const auto size_unless_empty = [](const std::vector<Entry>& map) { return map.empty() ? SIZE_MAX : map.size(); };
  Names keys;
  for (const Entry& entry : *std::ranges::min_element(maps, {}, size_unless_empty)) keys.push_back(key_of(entry));
  return keys;
}

// For want of anything signed.
template <typename Entry>
void keep_what_half_have(Lists<Entry>& all, size_t maps, const Names& of_smallest) {
  // If there are too many, those of the smaller map stay.
  const auto is_tied = [&](const std::vector<Entry>& votes) { return 2 * votes.size() == maps; };
  std::set<std::string> kept;
  if (std::ranges::count_if(all, is_tied) > std::ptrdiff_t{kMostInDispute})
    kept.insert(of_smallest.begin(), of_smallest.end());
  std::erase_if(all, [&](const std::vector<Entry>& votes) {
    return 2 * votes.size() < maps || (is_tied(votes) && !kept.empty() && !kept.contains(key_of(votes[0])));
  });
}

bool is_down(const pb::KnownLink& link) { return link.state() == "down"; }
bool works(const pb::KnownLink& link) { return link.state() == "up" || link.state() == "full"; }

// The routers on which the maps differ, in something that a signature can settle.
std::set<std::string> in_dispute(const Lists<pb::KnownRouter>& routers, const Lists<pb::KnownLink>& links,
                                 size_t maps) {
  const auto differ = [&](const auto& votes, auto part) {
    return static_cast<size_t>(std::ranges::count(votes, part(votes[0]), part)) < maps;
  };
  std::set<std::string> names;
  for (const auto& votes : routers) {
    if (differ(votes, [](const pb::KnownRouter& one) { return std::pair(one.generation(), one.drained()); }))
      names.insert(votes[0].name());
  }
  for (const auto& votes : links) {
    if (differ(votes, is_down)) names.insert(votes[0].ends().begin(), votes[0].ends().end());
  }
  return names;
}

// Each is asked only about the routers on its own map, so those that a liar makes up cost the others nothing.
void settle(SignedMap& proven, const std::set<std::string>& disputed, const Mesh& mapmakers,
            const std::map<std::string, pb::Status>& maps) {
  if (disputed.empty()) return;
  std::ignore = mapmakers.ask([&](const Contact& contact) {  // what is not proven goes by the votes
    std::vector<uint32_t> ids;
    for (const pb::KnownRouter& router : maps.at(contact.name).routers()) {
      if (disputed.contains(router.name()) || router.name() == contact.name) ids.push_back(router.id());
    }
    ask_for_advertisements(contact.client, ids, [&](const Json& reply) { return proven.add(reply); });
    return Json();
  });
}

bool differ_on_verdict(const std::vector<pb::KnownLink>& votes, size_t maps) {
  const auto declared = std::ranges::find_if(votes, is_declared, &pb::KnownLink::state);
  return declared != votes.end() &&
         static_cast<size_t>(std::ranges::count(votes, declared->state(), &pb::KnownLink::state)) < maps;
}

// Where maps differ on `lossy` or `unstable`, votes are made to agree with what is signed.
void settle_verdicts(Lists<pb::KnownLink>& links, const Mesh& mesh, const Authors& authors, const Scrutiny& scrutiny) {
  std::optional<verdict::ExcludedSet> verdicts;
  std::vector<Silence> silent;
  for (std::vector<pb::KnownLink>& votes : links) {
    if (!differ_on_verdict(votes, authors.size())) continue;
    if (!verdicts) verdicts = signed_verdicts(mesh, authors, scrutiny, silent);
    std::string gravest;
    for (const char* verdict : {"unstable", "lossy", "accused"}) {
      for (const int first : {0, 1}) {
        if (verdicts->all().contains(fmt::format("{}:{}:{}", verdict, votes[0].ends(first), votes[0].ends(1 - first))))
          gravest = verdict;
      }
    }
    for (pb::KnownLink& vote : votes) {
      if (!gravest.empty()) {
        vote.set_state(gravest);
      } else if (is_declared(vote.state()) && silent.empty()) {  // or its proof may only have failed to come
        vote.set_state(vote.is_up() ? "up" : "down");
      }
    }
    const pb::KnownLink any = votes[0];
    if (!gravest.empty()) votes.resize(authors.size(), any);  // for the maps that leave it out
  }
}

pb::KnownRouter router_from(const std::vector<pb::KnownRouter>& votes, const SignedMap& proven) {
  pb::KnownRouter router = commonest(votes, [](const pb::KnownRouter& one) { return one.SerializeAsString(); });
  if (const SignedMap::Node* node = proven.find(router.name())) {
    router.set_generation(node->generation);
    router.set_drained(node->drained);
  }
  return router;
}

pb::KnownLink link_from(std::vector<pb::KnownLink> votes, size_t maps, const SignedMap& proven,
                        const Scrutiny& scrutiny) {
  pb::KnownLink link = commonest(votes, &pb::KnownLink::cost);
  if (const auto is_up = proven.is_up(link.ends(0), link.ends(1))) {  // a vote against its ends' own word is void
    std::erase_if(votes, *is_up ? is_down : works);
    if (votes.empty()) votes.emplace_back().set_state(*is_up ? "up" : "down");
    maps = votes.size();
  }
  link.set_is_up(std::ranges::any_of(votes, &pb::KnownLink::is_up));
  link.set_state(commonest(votes, &pb::KnownLink::state).state());
  if (2 * static_cast<size_t>(std::ranges::count(votes, link.state(), &pb::KnownLink::state)) <= maps)
    link.set_state(2 * static_cast<size_t>(std::ranges::count_if(votes, works)) > maps ? "up" : "disputed");
  const auto is_proven = [&](int first) {
    return scrutiny.standing(fmt::format("accused:{}:{}", link.ends(first), link.ends(1 - first))) == Standing::kProven;
  };
  if (is_blame(link.state())) link.set_state(is_proven(0) || is_proven(1) ? "accused" : std::string(kUnproven));
  return link;
}

// What its ends say of a link now, if any is heard.
std::optional<bool> is_up_by_its_ends(const pb::KnownLink& link, const std::map<std::string, const Account*>& heard) {
  std::optional<bool> is_up;
  for (const int end : {0, 1}) {
    const auto found = heard.find(link.ends(end));
    if (found == heard.end()) continue;
    const auto is_it = [&](const pb::Neighbor& one) { return one.name() == link.ends(1 - end) && one.state() == "up"; };
    is_up = is_up.value_or(true) && std::ranges::any_of(found->second->status->neighbors(), is_it);
  }
  return is_up;
}

// Beyond the reach of those that drew the map, it has only last words. There a link is up if its own ends say so now.
void mark_unreachable(pb::Status& map, const Accounts& accounts) {
  std::map<std::string, const Account*> heard;
  std::map<std::string, const Account*> cut_off;  // their maps may have been outvoted
  for (const Account& account : accounts.heard) {
    heard[account.name] = &account;
    if (account.is_cut_off()) cut_off[account.name] = &account;
  }
  std::multimap<std::string, std::string> joined;
  for (pb::KnownLink& link : *map.mutable_links()) {
    // A verdict hides whether a link is up, and one stale map is enough to say that it is.
    if (!works(link) && is_up_by_its_ends(link, heard) == false) link.set_is_up(false);
    // A router that is cut off cannot prove that its links are down, but knows no better of those beyond them.
    const bool may_work = link.state() == "disputed" || (link.state() == kUnproven && !accounts.may_be_behind());
    if ((works(link) || may_work || (link.is_up() && !is_down(link))) && is_up_by_its_ends(link, cut_off) != false)
      joined.insert({{link.ends(0), link.ends(1)}, {link.ends(1), link.ends(0)}});
  }
  std::set<std::string> reached;
  for (const std::string& name : mapmakers(accounts)) take_all_from(heard.at(name)->status->name(), joined, reached);
  for (pb::KnownLink& link : *map.mutable_links()) {
    const bool is_reached = reached.contains(link.ends(0)) && reached.contains(link.ends(1));
    if (is_reached || is_up_by_its_ends(link, heard) == true) continue;
    if (works(link)) link.set_state("unreachable");
    link.set_is_up(false);
  }
}

bool is_sound(const pb::KnownLink& link) {
  constexpr std::array kStates = {"up", "down", "full", "unstable", "lossy", "accused"};
  return link.ends_size() == 2 && std::ranges::count(kStates, link.state()) > 0;
}

}  // namespace

std::optional<pb::Status> map_of(const Mesh& mesh, const Accounts& accounts, Statuses::With parts) {
  const Names asked = mapmakers(accounts);
  std::map<std::string, pb::Status> maps;
  for (const std::string& name : asked) maps[name] = {};
  Statuses statuses(mesh);
  const Answers all = mesh.only(asked).ask([&](const Contact& router) {
    maps.at(router.name) = statuses.of(router, parts).status;
    return Json();
  });
  if (all.answers.empty()) return std::nullopt;
  Lists<pb::KnownRouter> routers;
  Lists<pb::KnownLink> links;
  Authors authors;
  for (const Answers::Answer& answer : all.answers) {
    pb::Status& one = maps.at(answer.router);
    routers.emplace_back(one.routers().begin(), one.routers().end());
    auto said = std::move(*one.mutable_links());
    links.emplace_back(std::move_iterator(said.begin()), std::move_iterator(said.end()));
    std::erase_if(links.back(), [](const pb::KnownLink& link) { return !is_sound(link); });
    std::set<std::string>& ends = authors[answer.router];
    for (const pb::KnownLink& link : links.back()) {
      if (is_declared(link.state())) ends.insert(link.ends().begin(), link.ends().end());
    }
  }
  const size_t voters = all.answers.size();
  const Names fewest_routers = keys_of_smallest(routers);
  const Names fewest_links = keys_of_smallest(links);
  Lists<pb::KnownRouter> on_routers = ballots(std::move(routers));
  Lists<pb::KnownLink> on_links = ballots(std::move(links));
  const Scrutiny& scrutiny = *accounts.scrutiny;
  if (scrutiny.key && voters <= 2 * accounts.most_liars()) settle_verdicts(on_links, mesh, authors, scrutiny);
  SignedMap proven(scrutiny.key.value_or(wire::OperatorKey()));
  if (scrutiny.key) settle(proven, in_dispute(on_routers, on_links, voters), mesh.only(asked), maps);
  if (proven.empty()) {
    keep_what_half_have(on_routers, voters, fewest_routers);
    keep_what_half_have(on_links, voters, fewest_links);
  } else {
    const size_t enough = std::min(voters, accounts.most_liars() + 1);
    std::erase_if(on_routers,
                  [&](const auto& votes) { return votes.size() < enough && !proven.find(votes[0].name()); });
    std::erase_if(on_links, [&](const auto& votes) {
      return votes.size() < enough && !proven.has_link(votes[0].ends(0), votes[0].ends(1));
    });
  }
  pb::Status map;
  for (const auto& votes : on_routers) *map.add_routers() = router_from(votes, proven);
  for (auto& votes : on_links) *map.add_links() = link_from(std::move(votes), voters, proven, scrutiny);
  return map;
}

std::string item_of(const pb::KnownLink& link) {
  if (is_down(link)) return wire::down_item(link.ends(0), link.ends(1));
  const bool is_verdict = is_declared(link.state()) || is_blame(link.state());
  return is_verdict ? fmt::format("{}:{}:{}", link.state(), link.ends(0), link.ends(1)) : "";
}

pb::Status qualify_links(pb::Status map, const Accounts& accounts) {
  for (pb::KnownLink& link : *map.mutable_links()) {
    const std::string item = item_of(link);
    if (accounts.is_too_new(item)) {
      link.set_state("up");
    } else if (!item.empty() && accounts.lacks_signers(item)) {
      link.set_state(std::string(kUnproven));
    }
  }
  mark_unreachable(map, accounts);
  return map;
}

}  // namespace tallymesh::incident
