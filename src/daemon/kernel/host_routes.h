// Which of the host's own routes an aggregate would have to beat. One of these serves for one look at them.
#pragma once

#include <map>

#include "daemon/kernel/last_resorts.h"

namespace tallymesh {

class HostRoutes {
 public:
  explicit HostRoutes(LastResorts& last_resorts) : last_resorts_(last_resorts) {}

  // The length of the host's longest route that holds all of the prefix, or 0 if none shows. A last resort counts as
  // one bit shorter, as it loses to an aggregate of its own length. Throws std::system_error.
  uint8_t length_for(const wire::Prefix& prefix);

 private:
  using Discards = wire::PrefixTable<PlainRoute>;

  std::optional<PlainRoute> route_for(const wire::Address& address);
  const Discards& discards_of(bool is_ipv4, bool with_objects);

  LastResorts& last_resorts_;
  std::map<std::pair<bool, bool>, Discards> discards_;  // read when they are first needed
};

}  // namespace tallymesh
