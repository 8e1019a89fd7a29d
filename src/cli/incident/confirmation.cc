#include "cli/incident/confirmation.h"

#include <thread>

#include "cli/incident/reach.h"
#include "cli/incident/signatures.h"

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

Names routers_without(const std::string& item, const Mesh& mesh, const Accounts& accounts, Duration patience,
                      const std::string& about) {
  if (accounts.heard.empty()) return mesh.names();
  Items missing = routers_of_mesh(mesh, accounts);
  missing.erase(about);
  Signatures signatures(mesh);
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (int tries = 1; !missing.empty(); ++tries) {
    std::map<std::string, Names> questions;
    for (const std::string& name : pollers(accounts, missing, tries == 1 ? 1 : accounts.most_liars() + 1))
      questions[name] = {item};
    signatures.collect(questions, accounts, Signatures::Wait::kForAll, Signatures::kEveryRouter);
    for (const std::string& name : signatures.weigh(accounts).holders_of(item)) missing.erase(name);
    if (tries > 1 && std::chrono::steady_clock::now() > deadline) break;
    if (!missing.empty()) std::this_thread::sleep_for(kBetweenPolls);
  }
  return {missing.begin(), missing.end()};
}

}  // namespace tallymesh::incident
