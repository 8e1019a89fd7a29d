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
  void on_session_opened(RouterId, bool) override {}
  void on_link_up(RouterId) override {}
  void on_link_down(RouterId, std::string_view) override {}
  bool is_dead_key(RouterId, uint32_t) const override { return false; }

 protected:
  ~IdleListener() = default;
};

}  // namespace tallymesh::fuzzing
