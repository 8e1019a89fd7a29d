#include "cli/incident/quorum.h"

#include <absl/strings/str_split.h>

#include "cli/incident/map.h"

namespace tallymesh::incident {
namespace {

// By router, the quorum that it gives.
using Voices = std::map<std::string, size_t>;

// A socket that goes by its path may be any router's, or another's second.
Voices voices_heard(const Accounts& accounts, size_t f) {
  Voices voices;
  for (const Account& one : accounts.heard) {
    if (one.name.find('/') != std::string::npos) continue;
    if (accounts.scrutiny->standing("convicted:" + one.name) == Standing::kProven) continue;
    const size_t convicts = std::ranges::count(one.status->exclusions(), "convicted", &pb::Exclusion::verdict);
    voices[one.name] = quorum_of(one.status->mesh_routers(), convicts, f);
  }
  return voices;
}

// Some of them, among whom one is correct, must be a quorum by the word of each. So a liar that makes the mesh smaller
// gains nothing, and one that makes it larger only leaves itself out.
bool are_a_quorum(const Voices& voices, size_t needed) {
  std::vector<size_t> quorums;
  for (const auto& [name, quorum] : voices) quorums.push_back(quorum);
  std::ranges::sort(quorums);
  while (!quorums.empty() && quorums.back() > quorums.size()) quorums.pop_back();
  return !quorums.empty() && quorums.size() >= needed;
}

// A signer holds an item from either end, and whichever namesakes it gives. It must not count twice. Only evidence
// tells namesakes apart.
Names meaning_of(const std::string& item, const Scrutiny& scrutiny) {
  Names words = absl::StrSplit(item, ':');
  if (scrutiny.standing(item) != Standing::kProven) {
    for (std::string& word : words) word.resize(std::min(word.size(), word.find('#')));
  }
  Names reversed = words;
  std::reverse(reversed.begin() + 1, reversed.end());
  return std::min(words, reversed);
}

// The items of one kind that are shown. What is made up hides nothing, as only those count that are signed for.
class ShownItems {
 public:
  ShownItems(const Items& items, const Scrutiny& scrutiny, const Support& support) {
    std::set<Names> seen;
    for (const std::string& item : items) {
      if (support.bears_out(item)) seen.insert(meaning_of(item, scrutiny));
    }
    borne_out_ = seen.size();
    for (const std::string& item : items) {
      if (support.holders.contains(item) && seen.insert(meaning_of(item, scrutiny)).second) rare_.push_back(item);
    }
  }

  bool are_fewer_than(size_t count, const Support::Signer& signer) const {
    const auto holds_it = [&](const std::string& item) { return signer.holds.contains(item); };
    return count > borne_out_ + static_cast<size_t>(std::ranges::count_if(rare_, holds_it));
  }

 private:
  size_t borne_out_ = 0;
  Names rare_;
};

Items verdicts_heard(const Accounts& accounts, bool congested) {
  Items ids;
  for (const Account& account : accounts.heard) {
    for (const pb::Exclusion& one : account.status->exclusions()) {
      if ((one.verdict() == "congested") == congested) ids.insert(one.id());
    }
  }
  return ids;
}

Items links_down_on(const pb::Status& map) {
  Items items;
  for (const pb::KnownLink& link : map.links()) {
    if (!link.is_up() || link.state() == "down") items.insert(item_of(link));
  }
  return items;
}

// As pb::Holding sums them, for each router heard.
std::set<uint64_t> orders_heard(const Accounts& accounts) {
  std::set<uint64_t> sums;
  for (const Account& account : accounts.heard) {
    uint64_t sum = 0;
    for (const pb::StandingOrder& order : account.status->orders()) sum += std::llround(order.issued_at() * 1000);
    sums.insert(sum);
  }
  return sums;
}

void mark_dissent(const Accounts& accounts, const Shown& shown, Support& support) {
  const ShownItems exclusions(verdicts_heard(accounts, /*congested=*/false), *accounts.scrutiny, support);
  const ShownItems congested(verdicts_heard(accounts, /*congested=*/true), *accounts.scrutiny, support);
  const ShownItems down(shown.map ? links_down_on(*shown.map) : Items(), *accounts.scrutiny, support);
  const std::set<uint64_t> orders = orders_heard(accounts);
  for (Support::Signer& signer : support.signers) {
    const pb::Holding& says = signer.says;
    signer.holds_more |= shown.verdicts && exclusions.are_fewer_than(says.exclusions(), signer);
    signer.differs = (shown.verdicts && congested.are_fewer_than(says.congested(), signer)) ||
                     (shown.map && down.are_fewer_than(says.links_down(), signer)) ||
                     (shown.orders && !orders.contains(says.orders())) ||
                     std::ranges::any_of(signer.lacks, [&](const auto& item) { return shown.facts.contains(item); });
  }
}

}  // namespace

size_t quorum_of(size_t routers, size_t convicts, size_t f) {
  return std::min(routers, (routers + f - std::min(f, convicts)) / 2 + 1);
}

bool hears_a_quorum(const Accounts& accounts) {
  const size_t f = accounts.most_liars();
  return are_a_quorum(voices_heard(accounts, f), f + 1);
}

// All that a router has said goes into the answer, so one that was heard stands behind it whatever it signs.
void find_quorum(const Accounts& accounts, const Shown& shown, Support& support) {
  Voices agreeing = voices_heard(accounts, support.f);
  if (!are_a_quorum(agreeing, support.f + 1)) mark_dissent(accounts, shown, support);
  Voices all = agreeing;
  for (const Support::Signer& signer : support.signers) {
    const size_t quorum = quorum_of(signer.says.mesh_routers(), signer.says.convicted_size(), support.f);
    all.emplace(signer.name, quorum);
    if (!signer.holds_more && !signer.differs) agreeing.emplace(signer.name, quorum);
  }
  std::vector<size_t> quorums = {support.needed};
  for (const auto& [name, quorum] : all) quorums.push_back(quorum);
  std::ranges::sort(quorums);
  support.quorum = std::max(support.needed, quorums[quorums.size() / 2]);
  support.agreeing = agreeing.size();
  support.reaches_most = are_a_quorum(all, support.needed);
  support.has_quorum = are_a_quorum(agreeing, support.needed);
}

}  // namespace tallymesh::incident
