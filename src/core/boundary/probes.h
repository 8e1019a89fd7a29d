// All that the control plane may do with a worker's counts of link probes.
#pragma once

#include <cstdint>
#include <string>

namespace tallymesh::boundary {

class ProbeRounds {
 public:
  // Probes count only under a ticket that is open.
  virtual void open(uint64_t ticket) = 0;
  virtual void close(uint64_t ticket) = 0;
  // Of an open round, as wire::has_bit reads it. It holds every probe that came before the last word was taken.
  virtual const std::string& arrived(uint64_t ticket) const = 0;

 protected:
  ~ProbeRounds() = default;
};

}  // namespace tallymesh::boundary
