// What the control plane's halves of a router's links share.
#pragma once

#include "base/counters.h"
#include "boundary/links.h"
#include "control/neighbor/shown_certificates.h"
#include "wire/certificate.h"

namespace tallymesh::link {

class NeighborListener {
 public:
  virtual void on_session_opened(RouterId /*neighbor*/) {}
  virtual void on_link_up(RouterId /*neighbor*/) {}
  virtual void on_link_down(RouterId /*neighbor*/, std::string_view /*why*/) {}
  virtual void on_link_blocked(RouterId /*neighbor*/, std::string_view /*why*/) {}
  // As the events in boundary/events.h.
  virtual void on_rollback(RouterId /*neighbor*/, BootId /*its_boot*/) {}
  virtual void on_measured() {}
  virtual void on_circuit(RouterId /*neighbor*/, size_t /*circuit*/, std::string_view /*why*/) {}

  virtual bool is_dead_key(RouterId router, uint32_t generation) const = 0;
  // A pardon names this very key. A folder from a backup may have certified it again.
  virtual bool is_revoked(std::string_view /*key*/) const { return false; }

 protected:
  ~NeighborListener() = default;
};

struct NeighborContext {
  const wire::Self& self;
  const Clock& clock;
  crypto::Random& random;
  Counters& counters;
  NeighborListener& listener;

  // Neighbors sets the rest.
  boundary::LinkSettings settings{};
  const Overload* overload = nullptr;
  TokenBucket strangers{1000, 200};  // identities not seen before, which anyone can send and each cost a verification
  ShownCertificates::Pool certificates{};
  boundary::SessionId last_session{};
  uint64_t sessions_opened = 0;
  // These two spare a poll a look at every neighbour.
  std::array<size_t, 4> in_state{};  // how many are, if that is not kDown
  Instant handshakes_due{};          // the earliest
};

}  // namespace tallymesh::link
