// /metrics for Prometheus, from the same values as `tally show`. Labels name neighbours and verdicts, never routes
// or flows, so the number of series does not grow with traffic.
#pragma once

#include <functional>
#include <memory>

#include "daemon/process.h"

namespace prometheus {
class Collectable;
class Exposer;
}  // namespace prometheus

namespace tallymesh {

struct Snapshot {
  pb::Status router;
  ProcessStatus process;
};

class MetricsServer {
 public:
  // Called on the server's own thread. Empty if the router does not answer.
  using Source = std::function<std::optional<Snapshot>()>;

  MetricsServer(const Endpoint& listen, Source source);
  ~MetricsServer();

 private:
  std::shared_ptr<prometheus::Collectable> collector_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace tallymesh
