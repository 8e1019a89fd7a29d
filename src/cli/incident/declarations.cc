#include "cli/incident/declarations.h"

#include "operator/key_files.h"

namespace tallymesh::incident {
namespace {

using std::chrono::steady_clock;

constexpr std::chrono::seconds kMostTime{5};  // for each router, in each of two rounds

// Safe from several threads.
class Declarations {
 public:
  explicit Declarations(const wire::OperatorKey& key) : key_(key) {}

  // Throws ControlError at the first that does not verify.
  void fetch(const ControlClient& client, const std::set<std::string>& authors) {
    const auto deadline = steady_clock::now() + kMostTime;
    for (const std::string& author : authors) {
      const Json reply = client.call({{"command", "declarations"}, {"author", author}});
      for (const Json& hex : reply.at("records")) {
        if (steady_clock::now() < deadline) add(hex);
      }
      if (steady_clock::now() > deadline) return;
    }
  }

  std::set<std::string> authors() const {
    const std::scoped_lock lock(mutex_);
    std::set<std::string> names;
    for (const auto& [key, record] : records_) names.insert(record.parties[0].name);
    return names;
  }

  verdict::Records take() { return std::move(records_); }

 private:
  void add(const Json& hex) {
    pb::Record message;
    const bool is_parsed = message.ParseFromString(from_hex(hex.get<std::string>()).value_or(""));
    const auto record = is_parsed && message.has_declared() ? verdict::Record::read(message) : std::nullopt;
    if (!record || !record->is_true(key_, 0, [](RouterId) { return nullptr; }))
      throw ControlError("it shows a false declaration");
    const std::scoped_lock lock(mutex_);
    records_.try_emplace(record->key, *record);
  }

  wire::OperatorKey key_;
  mutable std::mutex mutex_;
  verdict::Records records_;
};

}  // namespace

// Each is asked first about its own claims, and then about what the others have proven. So the verdicts that a liar
// makes up use up no one else's time.
verdict::ExcludedSet signed_verdicts(const Mesh& mesh, const Authors& authors, const Scrutiny& scrutiny,
                                     std::vector<Silence>& silent) {
  Names names;
  for (const auto& [name, ends] : authors) names.push_back(name);
  const Mesh few = mesh.only(names);
  Declarations declarations(scrutiny.key.value());
  Credentials credentials(scrutiny.key.value(), mesh.operator_key().parent_path());
  const Answers first = few.ask([&](const Contact& router) {
    credentials.add(router.client.credentials());
    declarations.fetch(router.client, authors.at(router.name));
    return Json();
  });
  const std::set<std::string> proven = declarations.authors();
  const Answers second = few.only(first.routers()).ask([&](const Contact& router) {
    std::set<std::string> rest;
    std::ranges::set_difference(proven, authors.at(router.name), std::inserter(rest, rest.end()));
    declarations.fetch(router.client, rest);
    return Json();
  });
  for (const Answers* all : {&first, &second}) std::ranges::copy(all->silent, std::back_inserter(silent));
  verdict::Records records = declarations.take();
  records.insert(credentials.handed_over().begin(), credentials.handed_over().end());
  for (const auto& [id, one] : scrutiny.cases) {
    if (one.standing == Standing::kProven || one.awaits_pardon)
      records.try_emplace(one.proofs.at(0)->record.key, one.proofs.at(0)->record);
  }
  return {records, credentials.most_compromised().value_or(0)};
}

void settle_declarations(const Mesh& mesh, Accounts& accounts) {
  if (!accounts.scrutiny->key || accounts.heard.size() > 2 * accounts.most_liars()) return;
  Authors authors;
  std::set<std::set<std::string>> versions;
  for (const Account& account : accounts.heard) {
    std::set<std::string>& ends = authors[account.name];
    std::set<std::string> version;
    for (pb::Exclusion one : account.status->exclusions()) {
      if (!is_declared(one.verdict())) continue;
      one.clear_remaining_s();
      version.insert(one.SerializeAsString());
      ends.insert({*one.routers().begin(), *one.routers().rbegin()});
    }
    versions.insert(std::move(version));
  }
  if (versions.size() <= 1) return;
  std::vector<Silence> silent;
  accounts.scrutiny->declared = signed_verdicts(mesh, authors, *accounts.scrutiny, silent).all();
  accounts.count_as_silent(silent);
}

}  // namespace tallymesh::incident
