// What all the links of one router share.
#pragma once

#include <functional>
#include <map>
#include <string_view>

#include "base/clock.h"
#include "base/counters.h"
#include "base/pacing.h"
#include "boundary/commands.h"
#include "boundary/overload.h"
#include "dataplane/link/datagram_buffer.h"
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
  virtual void on_met_again(RouterId /*neighbor*/) {}
  // See boundary::CapacityChanged.
  virtual void on_measured() {}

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
  FooterEdit edit_footer{};                    // only a Stage sets it
  size_t largest_datagram = datagram_bytes;    // both as RouterConfig's
  Duration batch{};
  bool host_seals_trains = false;
  uint64_t arrivals = 0;  // as boundary::Links::take_arrivals

  size_t content_bytes() const { return datagram_bytes - wire::kDatagramOverhead; }
  size_t largest_content() const { return largest_datagram - wire::kDatagramOverhead; }
};

}  // namespace tallymesh::link
