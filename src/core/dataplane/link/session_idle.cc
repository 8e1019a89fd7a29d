// In a dense mesh half of the links carry nothing, and to poll one costs dozens of cache misses. So an idle link sleeps
// until its next hello. Whatever gives its session work wakes it, and were that forgotten, it would wait no longer than
// for the hello.
#include "dataplane/link/session.h"

namespace tallymesh::link {

// A measured link keeps timing its rounds, and circuits are checked all the time.
bool Session::is_idle() const {
  constexpr double kIdleLoad = limits::kNotedLoad / 4;  // it does not fade during a sleep, so it must not matter
  const bool holds_nothing = send_window_.buffers() == 0 && queue_.bytes() == 0 && !stream_.has_unsent() &&
                             !stream_.has_unread() && summaries_.empty() && traces_.empty();
  return holds_nothing && is_certified_ && queue_.load() < kIdleLoad && !health_.circuits.are_several() &&
         !health_.wire_loss.is_suspect() && health_.doubted_bytes == 0;
}

void Session::sleep_if_idle() {
  if (!is_idle()) return;
  const Instant until = std::min(last_sent_ + liveness_.hello_period(), liveness_.no_probe_before());
  if (until > context_.clock.now() && !receive_window_.ack_is_due(until)) health_.sleep = {until, context_.clock.now()};
}

// The queue must not keep the credit that the polls in between would have taken from it.
void Session::end_sleep() {
  prefetch();
  queue_.pop(std::exchange(health_.sleep, {}).last_poll);
  tell_queue_of_lag();
}

}  // namespace tallymesh::link
