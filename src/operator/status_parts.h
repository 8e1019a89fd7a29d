// Nearly all routers hold the same verdicts and the same map. So a tool that asks many of them names the parts that it
// has, and each sends only those in which it differs. In the reply, "parts" then takes the place of the exclusions,
// routers and links: each is a digest that was named, or a status with some of one of those lists.
// A verdict's time left would never be the same twice, so only its own routers give that.
#pragma once

#include <mutex>
#include <set>

#include "operator/control_client.h"

namespace tallymesh {

Json status_in_parts(pb::Status status, const std::set<std::string>& known);

struct StatusReply {
  pb::Status status;
  Json process;
};

// Safe from several threads. It works out each digest itself, so no router can put words into another's mouth.
class StatusParts {
 public:
  // Throws ControlError.
  StatusReply ask(const ControlClient& client, Json request);

 private:
  using Known = std::map<std::string, std::shared_ptr<const pb::Status>>;

  StatusReply ask_with(Known known, const ControlClient& client, Json request);
  Known known();

  std::mutex mutex_;
  Known known_;
  std::mutex first_question_;  // the others wait for its answer, or all would be sent everything
  bool has_asked_ = false;
};

}  // namespace tallymesh
