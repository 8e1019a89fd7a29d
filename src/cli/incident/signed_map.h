// What is signed of the map: the operator's certificates say which routers and links there are, and each router's
// advertisement says which of its own are up. The latest counts, so one correct router outweighs all that keep old
// ones.
#pragma once

#include <mutex>

#include "cli/incident/accounts.h"
#include "control/routing/topology.h"
#include "operator/control_client.h"

namespace tallymesh::incident {

// Empty if it is malformed.
pb::Signed signed_in(const Json& hex);

// Hands `take` this router's answer on each of those that it knows, until that returns false or the time is up.
void ask_for_advertisements(const ControlClient& client, const std::vector<uint32_t>& routers,
                            const std::function<bool(const Json&)>& take);

class SignedMap {
 public:
  struct Node {
    RouterId id{};  // of namesakes, the highest counts
    routing::Version version;
    uint32_t generation = 0;
    bool drained = false;
    std::map<std::string, bool> is_up;  // for each certified neighbour
  };

  explicit SignedMap(const wire::OperatorKey& key) : key_(key) {}

  // A router's answer to the command `advertisement`. False unless it verifies. Safe from several threads.
  bool add(const Json& reply);

  bool empty() const { return nodes_.empty(); }
  const Node* find(const std::string& router) const;
  // An end is known, and each that is known is certified for it.
  bool has_link(const std::string& a, const std::string& b) const;
  // Empty if that takes the word of an end that is not known.
  std::optional<bool> is_up(const std::string& a, const std::string& b) const;

 private:
  wire::OperatorKey key_;
  std::mutex mutex_;
  std::map<std::string, Node> nodes_;
};

}  // namespace tallymesh::incident
