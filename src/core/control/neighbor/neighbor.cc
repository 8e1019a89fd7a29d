#include "control/neighbor/neighbor.h"

namespace tallymesh::link {

Neighbor::Neighbor(Context& context, Shared& shared, Link& link)
    : context_(context),
      link_(link),
      handshake_(context, link.neighbor()),
      shared_(shared),
      next_complaint_(context.clock.now() + limits::kComplaintPause) {}

void Neighbor::poll() {
  if (link_.is_asleep() || link_.is_shut()) return link_.poll();
  handshake_.poll();
  if (link_.is_about_to_reset()) return link_.poll();
  if (!link_.session()) return complain();
  handshake_.has_expired() ? link_.close("its keys could not be renewed") : link_.poll();
}

void Neighbor::on_handshake_message(Bytes datagram) {
  const auto keys = handshake_.on_greeting(datagram);
  if (!keys) return;
  if (keys->is_renewal && link_.session()) return link_.execute(boundary::RenewKeys{session_, *keys});
  session_ = boundary::SessionId{++shared_.last_session};
  complained_of_.reset();
  awaited_.on_session_opened();
  forget_shown();
  link_.execute(boundary::OpenSession{session_, *keys});
}

void Neighbor::on_closed(bool had_session) {
  handshake_.on_session_closed();
  forget_shown();
  if (had_session) next_complaint_ = context_.clock.now() + limits::kComplaintPause;
}

// Summaries and traces are counted when their turn comes.
bool Neighbor::send_message(Bytes message, boundary::Send::By by, const Route& subqueue) {
  if (!link_.execute(boundary::Send{session_, by, message, subqueue})) return false;
  const wire::ControlKind kind = wire::kind_of(message);
  awaited_.on_sent(kind);
  if (by == boundary::Send::By::kStream) context_.counters.control.messages.at(kind).add(message.size());
  return true;
}

// Once for each obstacle, and seldom, since anyone can make one appear.
void Neighbor::complain() {
  if (context_.clock.now() < next_complaint_ || complained_of_ == handshake_.obstacle()) return;
  next_complaint_ = context_.clock.now() + limits::kComplaintPause;
  complained_of_ = handshake_.obstacle();
  context_.listener.on_link_blocked(link_.neighbor(), why_not_up());
}

std::string_view Neighbor::why_not_up() const {
  return link_.session() || link_.is_shut() ? link_.why_not_up() : describe(handshake_.obstacle());
}

}  // namespace tallymesh::link
