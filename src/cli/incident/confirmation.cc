#include "cli/incident/confirmation.h"

#include <thread>

#include "cli/incident/signatures.h"
#include "cli/incident/story.h"

namespace tallymesh::incident {
namespace {

constexpr Duration kBetweenPolls = 250ms;

// Those that have yet to sign come first, as they may be beyond a cut.
Names pollers(const Accounts& accounts, const Items& missing, size_t most) {
  Names names;
  for (const Account& account : accounts.heard) names.push_back(account.name);
  std::stable_partition(names.begin(), names.end(), [&](const std::string& name) { return missing.contains(name); });
  names.resize(std::min(names.size(), most));
  return names;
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
  Confirmation found;
  try {
    found.not_asked = ask_for_roster(mesh, accounts);
  } catch (const Unreachable& silence) {
    return {.failure = silence.what()};
  }
  Roster& roster = found.not_asked;
  for (Items* names : {&roster.living, &roster.rekeyed, &roster.convicted}) names->erase(what.about);
  Items missing = std::exchange(roster.living, {});
  if (what.is_installed_by_hand) missing.merge(roster.rekeyed);
  const auto add_holders = [&](const Names& names) {
    std::ranges::copy_if(names, std::back_inserter(found.holders), [&](const auto& one) { return missing.erase(one); });
    found.missing.assign(missing.begin(), missing.end());
  };
  add_holders(what.takers);
  Signatures signatures(mesh);
  const auto deadline = std::chrono::steady_clock::now() + limits::kSyncBarrierTime;
  for (int tries = 1; !missing.empty(); ++tries) {
    if (tries > 1) std::this_thread::sleep_for(kBetweenPolls);
    std::map<std::string, Names> questions;
    for (const std::string& name : pollers(accounts, missing, tries == 1 ? 1 : accounts.most_liars() + 1))
      questions[name] = {what.item};
    signatures.collect(questions, accounts, Signatures::Wait::kForAll, Signatures::kEveryRouter);
    add_holders(signatures.weigh(accounts).holders_of(what.item));
    if (tries > 1 && (what.will_do(found) || std::chrono::steady_clock::now() > deadline)) break;
  }
  return found;
}

}  // namespace tallymesh::incident
