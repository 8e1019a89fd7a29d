// What stands above the links in a target that has no router. It only reads what it is shown.
#pragma once

#include "dataplane/link/context.h"
#include "fuzz.h"

namespace tallymesh::fuzzing {

class IdleListener : public link::Listener {
  void transmit(RouterId, Bytes datagram) override { touch(datagram); }
  void on_frame(RouterId, Bytes frame, const wire::FrameMetadata&) override { touch(frame); }
  void on_overflow(Bytes frame, const wire::FrameMetadata&) override { touch(frame); }
  void on_given_up(Bytes frame, const wire::FrameMetadata&) override { touch(frame); }

 protected:
  ~IdleListener() = default;
};

}  // namespace tallymesh::fuzzing
