// Whether a link's ACKs are so overdue that its traffic had better go another way. This is a guess, made long
// before Liveness would give the link up, and nothing is held against anyone for it.
//
// A wrong guess costs the ingresses new routes. So the margin follows how late this link's ACKs have lately been,
// and how long this router's own turns: where it is short of CPU, its neighbours probably are too. But one
// stall must not slow the next failover.
#pragma once

#include "dataplane/link/liveness.h"

namespace tallymesh::link {

class Silence {
 public:
  // An ACK has spoken of new datagrams. `due` is SendWindow::ack_due(), here and below.
  void on_answer(Instant now, Instant due);
  // An empty datagram has come with an old ACK: a hello, or the answer to a probe.
  void on_hello(Instant now, Instant due);
  // So many datagrams in a row were lost, either way. The next such burst will look like a silence.
  void on_loss(Instant now, int64_t datagrams);
  // Returns whether to send a probe. `own_turns` is how far apart this router's polls have been.
  bool poll(Instant now, Instant due, Duration round_trip, const UsualSlowness& own_turns);

  bool is_silent() const { return is_silent_; }

 private:
  UsualSlowness lateness_;
  Slowness bursts_;  // of loss
  Instant grace_until_{};
  Instant first_probe_{};
  int probes_ = 0;  // since the last answer
  int hellos_ = 0;  // since the first of them
  bool is_silent_ = false;
};

}  // namespace tallymesh::link
