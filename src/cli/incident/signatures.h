// Collects routers' signed answers to the queries of one command, and counts those that may be counted. The router that
// passes them on is not trusted: it can only leave some out.
#pragma once

#include "cli/incident/mesh.h"

namespace tallymesh::incident {

class Signatures {
 public:
  explicit Signatures(Mesh mesh) : mesh_(std::move(mesh)) {}

  enum class Wait : uint8_t { kForMost, kForAll };
  static constexpr size_t kEveryRouter = number(kAnyRouter);
  // Has each of these routers put its items to the 2f + 1 nearest to it, and the gravest to so many `routers`. False if
  // any that they asked has not answered.
  bool collect(const std::map<std::string, Names>& items_by_asker, const Accounts& accounts, Wait wait, size_t routers);
  // Of all that have been collected.
  Support weigh(const Accounts& accounts);
  std::vector<wire::Certificate> certificates() const;

 private:
  struct Signer {
    wire::Certificate certificate;
    pb::Holding latest;
    Items holds;
    Items asked;  // one by one
  };
  struct Query {
    Names items;
    size_t routers = 0;
  };
  struct Question;

  Names in_runs(const Names& items);
  std::vector<Query> queries_for(const Names& items, const Accounts& accounts, Wait wait, size_t routers);
  bool ask(const ControlClient& client, const std::vector<Query>& queries, const Accounts& accounts, Wait wait);
  void read_on(const ControlClient& client, Question& question, const std::optional<wire::OperatorKey>& key);
  void weigh_keys(const Accounts& accounts, Support& support);
  bool are_all_but_convicts(const Accounts& accounts) const;
  std::string name_of(RouterId router) const;

  Mesh mesh_;
  std::map<std::string, Names> runs_;  // the ids for which each item stands
  std::mutex mutex_;
  std::map<std::pair<RouterId, uint32_t>, Signer> signers_;  // by id and key generation
};

}  // namespace tallymesh::incident
