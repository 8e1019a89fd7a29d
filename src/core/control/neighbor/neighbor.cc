#include "control/neighbor/neighbor.h"

namespace tallymesh::link {

Neighbor::Neighbor(NeighborContext& context, RouterId neighbor, boundary::Remote<boundary::Link> link)
    : context_(context),
      link_(link),
      copy_(link.is_apart() ? std::make_unique<Copy>() : nullptr),
      neighbor_(neighbor),
      handshake_(context, neighbor, [link](const Buffer& datagram) { link.tell(&boundary::Link::greet, datagram); }),
      next_complaint_(context.clock.now() + limits::kComplaintPause) {}

void Neighbor::poll_handshake() {
  if (is_shut() || (has_session() && report().is_asleep)) return;
  handshake_.poll();
  if (!session_) return complain();
  if (handshake_.has_expired()) return close("its keys could not be renewed");
  handshake_due_ = handshake_.renewal_due();
}

void Neighbor::on(const boundary::HandshakeMessage& event) {
  if (is_shut()) return context_.counters.count(Reject::kOverBudget);
  const auto keys = handshake_.on_greeting(event.datagram);
  if (!keys) return;
  const auto execute = [](boundary::Link& link, const auto& command) { link.execute(command); };
  if (keys->is_renewal && session_) return link_.tell(execute, boundary::RenewKeys{*session_, *keys});
  end_session("it began a new session");
  context_.last_session = boundary::SessionId{static_cast<uint64_t>(context_.last_session) + 1};
  session_ = context_.last_session;
  complained_of_.reset();
  link_.tell(execute, boundary::OpenSession{context_.last_session, *keys});
}

void Neighbor::on(const boundary::LinkChanged& event) {
  if (event.link.session != session_) return;
  if (event.link.state == State::kDown) return on_closed(event.why);
  enter(event.link.state);
  known_ = event.link;
  if (state() == State::kUp) context_.listener.on_link_up(neighbor_);
  if (state() != State::kSyncing) return;
  awaited_.on_session_opened();
  ++context_.sessions_opened;
  context_.listener.on_session_opened(neighbor_);
}

// The report comes with the messages, so it is no older than any of them.
void Neighbor::take_report() {
  const auto link = link_.hold();
  copy_->report = link->report();
  copy_->unsent_bytes = link->unsent_bytes();
  if (Inbox* arrived = has_session() ? link->inbox(known_.session) : nullptr) copy_->inbox.take_from(*arrived);
}

// The command goes first, so that nothing which the news brings about can get into the session.
void Neighbor::close(std::string_view why) {
  const auto closed = std::exchange(session_, std::nullopt);
  link_.tell(&boundary::Link::close, std::string(why));
  session_ = closed;
  on_closed(why);
}

// Whatever handshake is under way must begin afresh.
void Neighbor::on_closed(std::string_view why) {
  if (session_) next_complaint_ = context_.clock.now() + limits::kComplaintPause;
  end_session(why);
  handshake_.on_session_closed();
}

void Neighbor::end_session(std::string_view why) {
  session_.reset();
  handshake_due_ = context_.handshakes_due = {};
  shown_to_it_ = shown_by_it_ = ShownCertificates(&context_.certificates);
  if (copy_) *copy_ = {};
  if (enter(State::kDown) == State::kUp) context_.listener.on_link_down(neighbor_, why);
}

State Neighbor::enter(State state) {
  if (has_session()) --context_.in_state.at(static_cast<size_t>(known_.state));
  if (state != State::kDown) ++context_.in_state.at(static_cast<size_t>(state));
  return std::exchange(known_.state, state);
}

void Neighbor::on_waste() {
  if (waste_.take(context_.clock.now())) return;
  shut_until_ = context_.clock.now() + limits::kDistrustTime;
  close(why_no_session());
}

// Summaries and traces are counted when their turn comes.
bool Neighbor::send_message(Bytes message, boundary::Send::By by, const Route& subqueue) {
  const boundary::Send command{known_.session, by, message, subqueue};
  if (!has_session() || !(copy_ ? post(command) : link_->execute(command))) return false;
  const wire::ControlKind kind = wire::kind_of(message);
  awaited_.on_sent(kind);
  if (by == boundary::Send::By::kStream) context_.counters.control.messages.at(kind).add(message.size());
  return true;
}

// A stream loses nothing while its session lasts, so the session ends if the guess of its room was wrong.
bool Neighbor::post(const boundary::Send& command) {
  using By = boundary::Send::By;
  if (command.by == By::kStream) {
    if (!fits_stream(command.message.size(), copy_->unsent_bytes)) return false;
    copy_->unsent_bytes += command.message.size() + sizeof(uint32_t);
  }
  link_.tell([session = command.session, by = command.by, subqueue = command.subqueue,
              message = Buffer(command.message.begin(), command.message.end())](boundary::Link& link) {
    if (!link.execute(boundary::Send{session, by, message, subqueue}) && by == By::kStream)
      link.close("its control stream is backed up");
  });
  return true;
}

// Once for each obstacle, and seldom, since anyone can make one appear.
void Neighbor::complain() {
  if (context_.clock.now() < next_complaint_ || complained_of_ == handshake_.obstacle()) return;
  next_complaint_ = context_.clock.now() + limits::kComplaintPause;
  complained_of_ = handshake_.obstacle();
  context_.listener.on_link_blocked(neighbor_, why_no_session());
}

std::string_view Neighbor::why_no_session() const {
  if (is_shut()) return "it flooded us with control messages";
  return has_session() ? "" : describe(handshake_.obstacle());
}

}  // namespace tallymesh::link
