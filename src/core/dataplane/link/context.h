// What all the links of one router share.
#pragma once

#include <functional>
#include <map>
#include <string_view>

#include "base/clock.h"
#include "base/counters.h"
#include "base/pacing.h"
#include "boundary/commands.h"
#include "dataplane/link/datagram_buffer.h"
#include "dataplane/link/overload.h"
#include "wire/certificate.h"
#include "wire/datagram.h"

namespace tallymesh::link {

struct UnsealedTrain;

class Listener {
 public:
  virtual void transmit(RouterId to, Bytes datagram) = 0;
  virtual void transmit_by(RouterId to, wire::Lane /*lane*/, Bytes datagram) { transmit(to, datagram); }
  // Only with Context::host_seals_trains.
  virtual void transmit_unsealed(const UnsealedTrain& /*train*/) {}
  // The frame's ACK will leave after this returns.
  virtual void on_frame(RouterId from, Bytes frame, const wire::FrameMetadata& metadata) = 0;
  // The same for all of a datagram's frames. False if its content ends inside one.
  virtual bool on_frames(RouterId from, Bytes content) {
    return wire::for_each_frame(
        content, [&](Bytes frame, const wire::FrameMetadata& metadata) { on_frame(from, frame, metadata); });
  }
  // A frame that was queued, and for which no ACK will ever count.
  virtual void on_given_up(Bytes frame, const wire::FrameMetadata& metadata) = 0;
  // A frame that was queued, and has been dropped to make room.
  virtual void on_overflow(Bytes frame, const wire::FrameMetadata& metadata) = 0;
  // A frame for a link that is silent or down. It may yet arrive.
  virtual void on_stranded(Bytes /*frame*/) {}
  // Between two sessions a neighbour may have rebooted, or been resumed from a snapshot with its old boot id.
  virtual void on_session_opened(RouterId neighbor, bool may_have_forgotten) = 0;
  virtual void on_link_up(RouterId neighbor) = 0;
  virtual void on_link_down(RouterId neighbor, std::string_view why) = 0;
  // The session with that boot of the neighbour is about to end, as one end has forgotten part of it.
  virtual void on_rollback(RouterId /*neighbor*/, BootId /*its_boot*/) {}
  // The figure of a link's Pace has changed, or the capacity of its circuits that are up.
  virtual void on_measured() {}
  // `why` is empty if the circuit has come up.
  virtual void on_circuit(RouterId /*neighbor*/, size_t /*circuit*/, std::string_view /*why*/) {}
  virtual void on_link_blocked(RouterId /*neighbor*/, std::string_view /*why*/) {}
  virtual bool is_dead_key(RouterId router, uint32_t generation) const = 0;
  // A pardon names this very key. A folder from a backup may have certified it again.
  virtual bool is_revoked(std::string_view /*key*/) const { return false; }

 protected:
  ~Listener() = default;
};

using FooterEdit = std::function<void(RouterId to, wire::Footer&)>;

struct Context {
  const wire::Self& self;
  const Clock& clock;
  crypto::Random& random;
  Counters& counters;
  Listener& listener;
  Duration dead_time;
  size_t datagram_bytes;

  bool caught_up = false;  // until then no link comes up, and running routers do not heed this one's clock
  Overload overload{clock};
  BufferPool pool{};
  BufferPool joiners_pool{};                   // apart, as this memory comes back while it is still in the cache
  std::map<RouterId, Incarnation> last_met{};  // outlives a link that is taken out of the certificate and put back
  TokenBucket strangers{1000, 200};  // identities not seen before, which anyone can send and each cost a verification
  FooterEdit edit_footer{};          // only a Stage sets it
  size_t largest_datagram = datagram_bytes;  // both as RouterConfig's
  Duration batch{};
  bool host_seals_trains = false;
  uint64_t sessions_opened = 0;

  size_t content_bytes() const { return datagram_bytes - wire::kDatagramOverhead; }
  size_t largest_content() const { return largest_datagram - wire::kDatagramOverhead; }
};

}  // namespace tallymesh::link
