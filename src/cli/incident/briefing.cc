#include "cli/incident/briefing.h"

#include <absl/strings/str_split.h>

#include <thread>

#include "cli/incident/map.h"
#include "cli/incident/panel.h"
#include "wire/query.h"

namespace tallymesh::incident {
namespace {

constexpr Duration kTimeToSettle = 1s;
constexpr Duration kTimeToSpread = limits::kDelta * 1s;  // for a verdict that is new, or takes the slow lane
constexpr Duration kBetweenTries = 100ms;                // and as much more each time
// While nothing changes.
constexpr Duration kSupportLasts = 30s;
constexpr Duration kDoubtLasts = 2s;

Duration time_for(const pb::Exclusion& verdict, const pb::Status& holder) {
  const bool is_new = std::abs(verdict.epoch() - holder.mesh_time()) < 3 * limits::kDelta;
  return is_new || verdict.verdict() == "congested" ? kTimeToSpread : kTimeToSettle;
}

struct Asker {
  const Account* account;
  Names items;
  size_t most_holders = 0;  // of any of those

  auto rank() const { return std::tuple(most_holders, items.size(), account->status->reachable_routers()); }
};

// The best first. Each puts only its own verdicts, and what many hold goes before what few do. So verdicts that are
// stale, or made up, crowd out nobody else's.
std::vector<Asker> ranked_askers(const Items& items, const Accounts& accounts) {
  std::vector<Asker> all;
  std::map<std::string_view, size_t> holders;
  for (const Account& account : accounts.heard) {
    Asker& asker = all.emplace_back(Asker{&account});
    for (const pb::Exclusion& one : account.status->exclusions()) {
      if (!items.contains(one.id())) continue;
      asker.items.push_back(one.id());
      ++holders[one.id()];
    }
  }
  for (Asker& asker : all) {
    for (const std::string& item : asker.items) asker.most_holders = std::max(asker.most_holders, holders[item]);
  }
  std::ranges::stable_sort(all, std::greater(), &Asker::rank);
  return all;
}

// Routers that are cut off take no other's place. Beside others, they are asked only if something is left to sign for.
std::map<std::string, Names> askers_for(const Items& items, const Items& links, const Accounts& accounts, size_t most) {
  const bool are_all_cut_off = std::ranges::all_of(accounts.heard, &Account::is_cut_off);
  std::map<bool, size_t> taken;
  std::map<std::string, Names> askers;
  for (Asker& asker : ranked_askers(items, accounts)) {
    const bool is_aside = asker.account->is_cut_off() && !are_all_cut_off;
    if (++taken[is_aside] > most) continue;
    std::ranges::set_intersection(items, links, std::back_inserter(asker.items));
    if (is_aside && asker.items.empty()) continue;
    askers[asker.account->name] = std::move(asker.items);
  }
  return askers;
}

Items items_on(const std::optional<pb::Status>& map) {
  Items items;
  if (!map) return items;
  for (const pb::KnownLink& link : map->links()) {
    if (std::string item = item_of(link); !item.empty()) items.insert(std::move(item));
  }
  return items;
}

// None for `congested`, which neither replaces nor is replaced.
Names routers_in(const std::string& item) {
  const Names words = absl::StrSplit(item, ':');
  return words[0] == "congested" ? Names() : Names(words.begin() + 1, words.end());
}

// How many routers are to sign, beyond the nearest. At first a quorum, and as many more as may withhold their word. If
// those hold more than was read before they signed, the next reading may have it, so they are asked only every other
// try.
size_t routers_to_poll(const Accounts& accounts, const Support& so_far, int tries) {
  if (hears_a_quorum(accounts) || so_far.has_quorum || (so_far.reaches_most && tries % 2 == 0)) return 0;
  const size_t f = accounts.most_liars();
  return tries == 1 ? std::max(kManyRouters, quorum_of(accounts.size_of_mesh(), 0, f) + f) : Signatures::kEveryRouter;
}

}  // namespace

Accounts& Briefing::read() {
  Accounts& accounts = inquiry_.gather();
  if (subject_ == Of::kLinks || subject_ == Of::kBoth) map_ = map_of(mesh(), accounts);
  return accounts;
}

// Blame without evidence is unproven whoever signs. But unless they hold it, it may stand in place of what they do.
Briefing::Claims Briefing::claims_in(const Accounts& accounts) const {
  Claims claims;
  for (const std::string& item : items_on(map_)) claims[item] = kTimeToSettle;
  if (subject_ == Of::kLinks) return claims;
  for (const Account& account : accounts.heard) {
    for (const pb::Exclusion& one : account.status->exclusions()) {
      const bool may_be_true = !is_blame(one.verdict()) || accounts.scrutiny->standing(one.id()) >= Standing::kPardoned;
      claims[one.id()] = std::max(claims[one.id()], may_be_true ? time_for(one, *account.status) : 0s);
    }
  }
  return claims;
}

Names Briefing::situation_in(const Accounts& accounts) const {
  Names parts;
  for (const auto& [item, time] : claims_in(accounts)) parts.push_back(item);
  for (const Account& account : accounts.heard)
    parts.push_back(account.name + " " + std::to_string(account.partition()));
  return parts;
}

Accounts& Briefing::gather() {
  Accounts& accounts = read();
  if (accounts.heard.empty()) return accounts;
  const bool is_known = remembered_ && std::chrono::steady_clock::now() < remembered_->until &&
                        remembered_->situation == situation_in(accounts);
  if (is_known) {
    accounts.support = remembered_->support;
  } else if (const bool is_settled = find_support(accounts); accounts.support) {
    remembered_ = {situation_in(accounts), *accounts.support,
                   std::chrono::steady_clock::now() + (is_settled ? kSupportLasts : kDoubtLasts)};
  }
  return accounts;
}

// Those that came since the first try. Not one that may have replaced an earlier claim, as a conviction does an
// accusation: to show neither would be true of no moment.
Items Briefing::newcomers(const Claims& first, const Claims& claims) {
  std::set<std::string> vacated;
  for (const auto& [item, time] : first) {
    if (!claims.contains(item)) std::ranges::move(routers_in(item), std::inserter(vacated, vacated.end()));
  }
  const auto is_vacated = [&](const std::string& router) { return vacated.contains(router); };
  Items items;
  for (const auto& [item, time] : claims) {
    if (time > 0s && !first.contains(item) && std::ranges::none_of(routers_in(item), is_vacated)) items.insert(item);
  }
  return items;
}

// With the operator's folder no pardon can be withheld. `congested` comes and goes too fast for most to hold the same.
// If all that were heard may lie, a link that they wrongly call down shows that their map is not the mesh's.
Shown Briefing::shown_in(const Claims& claims, const Accounts& accounts, const Support& support) const {
  Shown shown{subject_ != Of::kLinks, subject_ == Of::kVerdictsAndOrders, map_ ? &*map_ : nullptr};
  for (const auto& [item, time] : claims) {
    const bool is_sure = support.has_folder && is_blame(item.substr(0, item.find(':')));
    if (time > 0s && !is_sure && !wire::is_congested_item(item) && support.bears_out(item)) shown.facts.insert(item);
  }
  if (accounts.heard.size() <= support.f) shown.facts.merge(items_on(map_));
  return shown;
}

// It waits only for what was there from the start, as in a busy mesh something is always spreading. False if anything
// is left in doubt. Each try reads `accounts` anew.
bool Briefing::find_support(Accounts& accounts) {
  const auto began = std::chrono::steady_clock::now();
  const Claims first = claims_in(accounts);
  Signatures signatures(mesh());
  Support support;
  for (int tries = 1; !accounts.heard.empty(); ++tries) {
    const Claims claims = claims_in(accounts);
    Items open;
    for (const auto& [item, time] : claims) {
      if (!support.bears_out(item)) open.insert(item);
    }
    for (const Support::Signer& signer : support.signers) {
      if (signer.differs) open.insert(signer.lacks.begin(), signer.lacks.end());
    }
    const bool have_all_answered = signatures.collect(
        askers_for(open, items_on(map_), accounts, tries == 1 ? 1 : support.f + 1), accounts,
        tries == 1 ? Signatures::Wait::kForMost : Signatures::Wait::kForAll, routers_to_poll(accounts, support, tries));
    support = signatures.weigh(accounts);
    find_quorum(accounts, shown_in(claims, accounts, support), support);
    accounts.support = support;
    const bool is_disputed = support.may_lack_a_verdict() || (support.reaches_most && !support.has_quorum);
    Duration patience = is_disputed ? kTimeToSpread : support.may_be_behind() ? kTimeToSettle : 0s;
    const Items later = newcomers(first, claims);
    for (const auto& [item, time] : claims) {
      if (!accounts.lacks_signers(item)) continue;
      if (!later.contains(item)) patience = std::max(patience, time);
      if (later.contains(item) && !support.may_be_behind()) accounts.support->too_new.insert(item);
    }
    if (patience == 0s) return accounts.support->too_new.empty();
    const bool is_cut_off = have_all_answered && !(support.has_enough_signers() && support.reaches_most);
    if (tries > 1 && (is_cut_off || std::chrono::steady_clock::now() - began > patience)) return false;
    if (!is_cut_off) std::this_thread::sleep_for(tries * kBetweenTries);
    read();
  }
  return false;
}

}  // namespace tallymesh::incident
