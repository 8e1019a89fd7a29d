#include "cli/incident/hurt.h"

#include <fmt/format.h>

#include <set>

#include "base/limits.h"
#include "base/search.h"
#include "cli/incident/story.h"

namespace tallymesh::incident {
namespace {

// In seconds. Slight loss takes minutes to earn a verdict, and an ingress waits a while for its reports.
constexpr double kHarmBeforeVerdict = 600;
constexpr double kHarmAfterVerdict = 30;
// In seconds. An ingress counts what still waits on a barred route almost at once, and on another when its run closes.
constexpr double kTimeToCount = 5;
constexpr double kTimeToRestart = 600;  // one that started later had probably stopped long after it had counted
constexpr size_t kMostVictimsNamed = 10;
constexpr size_t kMostBystandersNamed = 3;

// The routers of the route that the verdict is on. Empty if the route does not cross it.
Names part_under_verdict(const Names& route, const Names& routers) {
  if (route.size() < 2) return {};
  if (routers.size() == 1) return std::count(route.begin() + 1, route.end() - 1, routers[0]) > 0 ? routers : Names();
  const auto fits = [](const std::string& router, const std::string& wanted) {
    return wanted == router || wanted == "*";
  };
  auto first = position_in(route, routers, fits);
  if (!first) first = position_in(route, Names(routers.rbegin(), routers.rend()), fits);
  if (!first) return {};
  const auto part = std::span(route).subspan(*first, routers.size());
  return {part.begin(), part.end()};
}

// A link that only begins where the verdict's ends is another link.
bool lies_in(const Names& place, const Names& part) {
  const size_t shared = std::ranges::count_if(place, [&](const auto& one) { return std::ranges::count(part, one); });
  return shared > 0 && shared >= std::min({size_t{2}, place.size(), part.size()});
}

bool overlap(const Names& one, const Names& other) { return std::ranges::find_first_of(one, other) != one.end(); }

uint64_t known_damage(const pb::Harm& harm) {
  return harm.dropped() + harm.altered() + harm.invented() + harm.duplicated();
}

// Harm moves with a step of the mesh's time, unless its ingress has restarted in between. So either reading will do.
bool is_timely(const pb::Harm& harm, const Story& story, bool is_proven) {
  return std::ranges::any_of(std::array{Story::Steps(), story.steps}, [&](const Story::Steps& steps) {
    if (story.until && harm.first_at() > *story.until + steps.since_end + kHarmAfterVerdict) return false;
    return is_proven || harm.last_at() >= story.from + steps.since_beginning - kHarmBeforeVerdict;
  });
}

// Until a pardon kills the blamed key, a later one clears nobody.
bool is_of_another_incident(const pb::Harm& harm, const Keys& blamed, bool has_ended) {
  const Keys then = keys_in(harm);
  return std::ranges::any_of(blamed, [&](const auto& key) {
    const auto found = then.find(key.first);
    return found != then.end() && (has_ended ? found->second != key.second : found->second < key.second);
  });
}

bool is_overflow(const pb::Harm& harm) { return harm.cause() == pb::Harm::OVERFLOW; }

// Another router's queue has owned up to it, or it was on its way when a link between others failed.
bool is_explained_elsewhere(const pb::Harm& harm, const Names& part) {
  const Names found = names_of(harm.found_at());
  return is_overflow(harm) ? !lies_in(found, part) : harm.cause() == pb::Harm::LINK_FAILURE && !overlap(found, part);
}

// An excuse may be true, even a convict's. So blame answers only for what a contradiction places, and a queue's drops
// count only against those who can have earned the verdict by them.
bool is_placed(const pb::Harm& harm, const Story& story, const Names& part) {
  const Names found = names_of(harm.found_at());
  if (story.blames()) return lies_in(names_of(harm.proven_at()), part);
  if (!story.excludes())
    return harm.proven_at().empty() && !found.empty() && found[0] == part[0] && harm.cause() != pb::Harm::LINK_FAILURE;
  if (!is_overflow(harm)) return lies_in(found, part);
  return story.verdict == "lossy" && lies_in(found, part.size() == 1 ? part : Names(part.begin() + 1, part.end() - 1));
}

// One place is at most a link, which has two routers.
bool is_found_elsewhere(const pb::Harm& harm, const Story& story, const Names& part) {
  const Names near = story.blames() ? names_of(harm.proven_at()) : part;
  const auto is_far = [&](const std::string& router) { return std::ranges::count(near, router) == 0; };
  return harm.found_at_size() > 2 && std::ranges::any_of(harm.found_at(), is_far);
}

// A contradiction's place takes in the accomplices that it may have had, so it can hold the routers of several
// verdicts.
Names others_blamed_for(const pb::Harm& harm, const Story& story) {
  Names others;
  if (!story.blames() || !story.all_blamed) return others;
  for (const Story::Blamed& blamed : *story.all_blamed) {
    const Names& routers = blamed.routers;
    const Names part = part_under_verdict(names_of(harm.routers()), routers);
    if (!lies_in(names_of(harm.proven_at()), part) || overlap(part, story.routers)) continue;
    if (is_of_another_incident(harm, blamed.keys, blamed.has_ended)) continue;
    if (!harm.found_at().empty() && !overlap(part, names_of(harm.found_at()))) continue;
    std::ranges::copy_if(part, std::back_inserter(others),
                         [&](const auto& one) { return std::ranges::count(routers, one); });
  }
  return others;
}

// The trace ended at another who is blamed. Nothing but nearness then makes this verdict's routers its accomplices.
bool is_anothers(const pb::Harm& harm, const Names& part, const Names& others) {
  const Names found = names_of(harm.found_at());
  return overlap(found, others) && !overlap(found, part);
}

// A liar that confirms arrival of what an accomplice has dropped moves the contradiction beyond both. These are the
// routers that it can so have lied for.
Names routers_covered_by(const Names& part, const pb::Harm& harm) {
  const Names place = names_of(harm.proven_at());
  return {place.begin(),
          std::min(std::ranges::find_first_of(place, part), std::ranges::find_first_of(place, harm.found_at()))};
}

// Those of them that another verdict blames. A forgery has no trace here, and is left to others_blamed_for().
Names blamed_accomplices(const pb::Harm& harm, const Story& story, const Names& part) {
  if (!story.blames() || !story.all_blamed || harm.found_at().empty()) return {};
  Names routers = routers_covered_by(part, harm);
  std::erase_if(routers, [&](const std::string& router) {
    return std::ranges::none_of(*story.all_blamed, [&](const Story::Blamed& other) {
      return overlap({router}, other.routers) && !overlap(other.routers, story.routers) &&
             !is_of_another_incident(harm, other.keys, other.has_ended);
    });
  });
  return routers;
}

uint64_t total(const Harms& harms, auto count_of) {
  uint64_t packets = 0;
  for (const pb::Harm& harm : harms) packets += std::invoke(count_of, harm);
  return packets;
}

// Those with any such packets, in the order of the harms.
Names customers_with(const Harms& harms, auto count_of) {
  Names customers;
  std::set<std::string> seen;
  for (const pb::Harm& harm : harms) {
    if (std::invoke(count_of, harm) > 0 && seen.insert(harm.customer()).second) customers.push_back(harm.customer());
  }
  return customers;
}

std::string packets_text(uint64_t packets) { return fmt::format("{} packet{}", packets, packets == 1 ? "" : "s"); }

std::string counts_text(const Harms& harms, std::string_view word_for_missing) {
  const uint64_t overflow = total(harms, [](const pb::Harm& harm) { return is_overflow(harm) ? harm.dropped() : 0; });
  const std::array<std::pair<uint64_t, std::string_view>, 5> kinds = {{
      {total(harms, &pb::Harm::dropped) - overflow, word_for_missing},
      {total(harms, &pb::Harm::altered), "altered"},
      {total(harms, &pb::Harm::invented), "invented"},
      {total(harms, &pb::Harm::duplicated), "duplicated"},
      {overflow, "put down to a full queue"},
  }};
  Names parts;
  for (const auto& [packets, kind] : kinds) {
    if (packets > 0) parts.push_back(fmt::format("{} {}", packets_text(packets), kind));
  }
  return in_words(parts);
}

// What went unreported on a victim's route belongs with what it is known to have lost there, if it was lost in the
// same place or at that time. An earlier cut's was not.
void add_unreported_to_victims(Hurt& hurt, const Story& story) {
  std::multimap<std::pair<std::string, Names>, pb::Harm*> victims;
  for (pb::Harm& harm : hurt.tied) victims.insert({{harm.customer(), names_of(harm.routers())}, &harm});
  for (pb::Harm& harm : hurt.untied) {
    const Names route = names_of(harm.routers());
    const bool is_in_place = is_placed(harm, story, part_under_verdict(route, story.routers));
    const auto [first, end] = victims.equal_range({harm.customer(), route});
    const auto victim = std::find_if(first, end, [&](const auto& one) {
      return is_in_place || (harm.first_at() >= one.second->first_at() - kTimeToCount &&
                             harm.first_at() <= one.second->last_at() + kHarmAfterVerdict);
    });
    if (victim == end) continue;
    victim->second->set_unreported(victim->second->unreported() + harm.unreported());
    harm.clear_unreported();
  }
  std::erase_if(hurt.untied, [](const pb::Harm& harm) { return known_damage(harm) + harm.unreported() == 0; });
}

void note_gaps(Hurt& hurt, const Story& story, const Account& account) {
  const pb::Status& status = *account.status;
  if (static_cast<size_t>(status.harm_size()) >= limits::kMostHarms) hurt.full_books.push_back(account.name);
  if (!story.excludes()) return;
  const double age = status.mesh_time() - story.from - story.steps.since_beginning;
  hurt.is_early |= std::abs(age) < kTimeToCount + (story.blames() ? 0 : seconds(limits::kRunIdle));
  const double started_after = age - status.uptime_s();
  if (started_after > 0 && started_after < kTimeToRestart) hurt.restarted.push_back(account.name);
}

void add_account(Hurt& hurt, const Story& story, const Account& account) {
  note_gaps(hurt, story, account);
  for (const pb::Harm& harm : account.status->harm()) {
    // Only the ingress of a route knows of harm on it.
    if (harm.routers().empty() || harm.routers(0) != account.name) continue;
    if (std::ranges::find(harm.routers(), story.routers[0]) == harm.routers().end()) continue;  // as nearly all are
    const Names part = part_under_verdict(names_of(harm.routers()), story.routers);
    if (part.empty() || is_of_another_incident(harm, story.keys, story.until.has_value())) continue;
    const Names others = others_blamed_for(harm, story);
    const bool is_tied = known_damage(harm) > 0 && is_placed(harm, story, part) && !is_anothers(harm, part, others);
    if (!is_timely(harm, story, is_tied && story.blames())) continue;
    // `congested` is no reason to list all that passed.
    if (!is_tied && (!story.excludes() || is_explained_elsewhere(harm, part))) continue;
    pb::Harm& row = (is_tied ? hurt.tied : hurt.untied).emplace_back(harm);
    // A conviction that has replaced an accusation may still keep the traffic away.
    if (story.until &&
        (story.narrowed_to.empty() || !account.holds("convicted:" + story.narrowed_to) || !harm.detour().empty()))
      *row.mutable_new_route() = harm.detour();
    if (!is_tied && harm.cause() == pb::Harm::LINK_FAILURE && is_placed(harm, story, part))
      hurt.cut_off.push_back(harm);
    hurt.may_only_have_lied |= is_tied && story.blames() && !routers_covered_by(part, harm).empty();
    hurt.is_also_elsewhere |= is_tied && is_found_elsewhere(harm, story, part);
    if (!is_tied) continue;
    std::ranges::copy(others, std::back_inserter(hurt.blamed_too));
    std::ranges::copy(blamed_accomplices(harm, story, part), std::back_inserter(hurt.blamed_too));
  }
}

std::string finding_of(const Hurt& hurt) {
  if (!hurt.tied.empty()) return damage_text(hurt.tied) + ".";
  if (!hurt.cut_off.empty()) {
    return fmt::format("{}: up to {} lost. They were on their way when it failed, and no report on them came.",
                       in_words(customers_with(hurt.cut_off, &pb::Harm::unreported), kMostVictimsNamed),
                       packets_text(total(hurt.cut_off, &pb::Harm::unreported)));
  }
  if (!hurt.untied.empty()) return "Not known. No trace ties damage to it, but it may have hurt those named below.";
  if (hurt.is_early || !hurt.restarted.empty() || !hurt.full_books.empty()) return "Not known.";
  return "No ingress that was heard reports damage on a route through it. One forgets after a day, or if it loses its "
         "disk, and a restart costs it its last few seconds.";
}

}  // namespace

Hurt Hurt::by(const Story& story, const Accounts& accounts) {
  Hurt hurt;
  for (const Account& account : accounts.heard) {
    if (account.status) add_account(hurt, story, account);
  }
  std::ranges::stable_sort(hurt.tied, std::greater(), known_damage);
  add_unreported_to_victims(hurt, story);
  const std::set<std::string> blamed_too(hurt.blamed_too.begin(), hurt.blamed_too.end());
  hurt.blamed_too.assign(blamed_too.begin(), blamed_too.end());
  // No accident forges a packet.
  std::ranges::stable_sort(hurt.untied, std::greater(), [](const pb::Harm& harm) {
    return std::tuple(known_damage(harm) - harm.dropped(), harm.dropped(), harm.unreported());
  });
  return hurt;
}

std::string damage_text(const Harms& harms) {
  const uint64_t unreported = total(harms, &pb::Harm::unreported);
  return fmt::format("{}: {}{}", in_words(customers_with(harms, known_damage), kMostVictimsNamed),
                     counts_text(harms, "dropped"),
                     unreported > 0 ? fmt::format(", and up to {} more on which no report came", unreported) : "");
}

std::string Hurt::tied_text() const {
  std::string text = finding_of(*this);
  for (const std::string& caveat : caveats()) text += " " + caveat;
  return text;
}

Names Hurt::caveats() const {
  Names sentences;
  if (is_also_elsewhere) sentences.emplace_back("Traces placed some of that at other routers.");
  if (!blamed_too.empty())
    sentences.push_back(fmt::format("Another verdict blames {}, where that may have been done.", in_words(blamed_too)));
  if (is_early) sentences.emplace_back("The verdict is new, and ingresses are still counting: there may be more.");
  if (!restarted.empty()) {
    sentences.push_back(fmt::format("{} restarted soon after, so harm to traffic that enters there may be missing.",
                                    in_words(restarted, kMostBystandersNamed)));
  }
  return sentences;
}

std::string Hurt::untied_text() const {
  const Names customers = customers_with(untied, known_damage);
  if (customers.empty()) return "";
  return fmt::format(
      "{}: {} on routes through it. Nothing shows that it did that: any router or link on them may have.",
      in_words(customers, kMostBystandersNamed), counts_text(untied, "missing"));
}

std::string Hurt::unknown_text() const {
  Names sentences;
  if (const Names customers = customers_with(untied, &pb::Harm::unreported); !customers.empty()) {
    sentences.push_back(fmt::format("No report came on {} of {} on routes through it, so all or none may be lost.",
                                    packets_text(total(untied, &pb::Harm::unreported)),
                                    in_words(customers, kMostBystandersNamed)));
  }
  if (!full_books.empty())
    sentences.push_back(
        fmt::format("Only the {} worst counts are kept at {}.", limits::kMostHarms, in_words(full_books)));
  sentences.emplace_back(
      "Drops that a full queue owned up to are counted only for customers that are protected, or had lost packets on "
      "that route.");
  return fmt::format("{}", fmt::join(sentences, " "));
}

Json Hurt::json() const {
  return {{"tied", tied_text()},
          {"untied", untied_text()},
          {"unknown", unknown_text()},
          {"caveats", caveats()},
          {"also_elsewhere", is_also_elsewhere},
          {"blamed_too", blamed_too},
          {"early", is_early},
          {"restarted", restarted},
          {"full_books", full_books}};
}

}  // namespace tallymesh::incident
