#include "cli/incident/confirmation.h"

#include <thread>

#include "cli/incident/signatures.h"
#include "cli/incident/story.h"

namespace tallymesh::incident {
namespace {

constexpr Duration kBetweenPolls = 250ms;

// Those that have yet to sign come first, as they may be beyond a cut.
Names pollers(const Accounts& accounts, const Names& missing, size_t most) {
  Names names;
  for (const Account& account : accounts.heard) names.push_back(account.name);
  std::stable_partition(names.begin(), names.end(),
                        [&](const std::string& name) { return std::ranges::binary_search(missing, name); });
  names.resize(std::min(names.size(), most));
  return names;
}

// Without convicts. A liar that is asked can make it larger, as it can hold back signatures, but not smaller.
size_t size_of_mesh(const Support& support, const Accounts& accounts) {
  std::vector<size_t> claims = {0};
  for (const Support::Signer& signer : support.signers) claims.push_back(signer.says.mesh_routers());
  std::ranges::sort(claims);
  return std::max(claims[claims.size() / 2], accounts.size_of_mesh());
}

Confirmation count_holders(const Confirming& what, Roster roster, const Support& support, const Accounts& accounts) {
  const size_t named = roster.living.size() + roster.rekeyed.size() + roster.retired;
  for (Items* names : {&roster.living, &roster.rekeyed, &roster.convicted}) names->erase(what.about);
  Items missing = std::exchange(roster.living, {});
  if (what.is_installed_by_hand) missing.merge(roster.rekeyed);
  Confirmation found{.not_asked = std::move(roster)};
  for (const Names& names : {what.takers, support.holders_of(what.item)})
    std::ranges::copy_if(names, std::back_inserter(found.holders), [&](const auto& one) { return missing.erase(one); });
  found.missing.assign(missing.begin(), missing.end());
  if (!missing.empty()) found.unnamed = std::max(size_of_mesh(support, accounts), named) - named;
  return found;
}

}  // namespace

std::string Confirmation::where() const {
  return failure.empty() ? "at " + in_words(missing, missing.size()) : "anywhere, as " + failure;
}

Names Confirmation::caveats() const {
  Names all;
  const auto add = [&](const std::string& why, const Items& names) {
    if (!names.empty())
      all.push_back("not asked, as " + why + ": " + in_words({names.begin(), names.end()}, names.size()));
  };
  add("convicted", not_asked.convicted);
  add("pardoned, and not yet back with the new key", not_asked.rekeyed);
  return all;
}

Confirmation confirm(const Confirming& what, const Mesh& mesh, const Accounts& accounts) {
  RosterSources sources;
  try {
    sources = ask_for_roster(mesh, accounts);
  } catch (const Unreachable& silence) {
    return {.failure = silence.what()};
  }
  Confirmation found = count_holders(what, roster_of(sources, accounts), {}, accounts);
  Signatures signatures(mesh);
  const auto deadline = std::chrono::steady_clock::now() + limits::kSyncBarrierTime;
  for (int tries = 1; !found.is_whole(); ++tries) {
    if (tries > 1) std::this_thread::sleep_for(kBetweenPolls);
    std::map<std::string, Names> questions;
    for (const std::string& name : pollers(accounts, found.missing, tries == 1 ? 1 : accounts.most_liars() + 1))
      questions[name] = {what.item};
    signatures.collect(questions, accounts, Signatures::Wait::kForAll, Signatures::kEveryRouter);
    const Support support = signatures.weigh(accounts);
    // Those that were asked may have hidden a certificate, but cannot pass on a signature without it.
    for (wire::Certificate& one : signatures.certificates()) keep_latest(std::move(one), sources.shown);
    found = count_holders(what, roster_of(sources, accounts), support, accounts);
    if (tries > 1 && (what.will_do(found) || std::chrono::steady_clock::now() > deadline)) break;
  }
  return found;
}

}  // namespace tallymesh::incident
