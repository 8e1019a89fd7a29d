// Tells a router that its operator.pub is out of date, by the one key that it believes: that key has signed its own
// retirement. Routers show their neighbours those in their operator.pub, and pass on the one that is about their own.
//
// It is only a reason to take refused records seriously (refusals.h). So a thief of that key can make a router wait
// with it, and no more.
#pragma once

#include "control/neighbor/neighbors.h"

namespace tallymesh {

class Retirements {
 public:
  Retirements(const wire::Self& self, link::Neighbors& links) : self_(self), links_(links) {}

  void open(RouterId neighbor) { owed_.insert(neighbor); }
  // When operator.pub has been read again.
  void tell_all();
  void on_message(const pb::Signed& retirement);
  void poll();

  bool is_own_key_retired() const { return retired_ == self_.operator_key.current(); }

 private:
  bool tell(RouterId neighbor);

  const wire::Self& self_;
  link::Neighbors& links_;
  std::optional<crypto::PublicKey> retired_;
  std::string signature_;    // of that key
  std::set<RouterId> owed_;  // in their present sessions
};

}  // namespace tallymesh
