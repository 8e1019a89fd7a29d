#include "control/sync/sync_barrier.h"

namespace tallymesh {

void SyncBarrier::on_call(RouterId from, uint32_t call) {
  peers_[from].question = call;
  has_questions_ = true;
}

void SyncBarrier::on_answer(RouterId from, uint32_t call) {
  Peer& peer = peers_[from];
  if (call == peer.asked && std::exchange(peer.answered, call) != call) peer.ticket = ledger_.last_ticket();
}

void SyncBarrier::on_pause(Duration pause) {
  if (pause < limits::kDeathKnown) return;
  resumed_ = clock_.now();
  call_after_pause_ = request();
}

// Routers that were paused together wait for the others' news, but must not wait for each other for ever.
void SyncBarrier::poll(bool is_level) {
  const bool has_news = is_answered_since_pause() && !ledger_.has_waiting_finding();
  const bool may_answer = is_level && (has_news || clock_.now() >= resumed_ + limits::kDeathKnown);
  if (may_answer && std::exchange(has_questions_, false)) answer();
  if (is_answered(wanted_)) return;
  if (is_answered(current_)) {
    ++current_;
    first_answer_.reset();
  }
  pb::Control message;
  message.set_roll_call(current_);
  for (const auto& link : links_.all()) {
    Peer& peer = peers_[link->neighbor()];
    if (peer.asked != current_ && links_.send(link->neighbor(), message)) peer.asked = current_;
  }
  if (has_heard_enough()) answered_ = current_;
}

void SyncBarrier::answer() {
  for (const auto& link : links_.all()) {
    std::optional<uint32_t>& question = peers_[link->neighbor()].question;
    if (!question || !link->has_session()) continue;
    pb::Control message;
    message.set_roll_answer(*question);
    const bool is_level = link->state() >= link::State::kHeld && !sync_.owes(link->neighbor());
    if (is_level && links_.send(link->neighbor(), message)) question.reset();
    has_questions_ |= question.has_value();
  }
}

// More than f neighbours include a correct one. With fewer it waits for the others to meet it again, and makes do.
bool SyncBarrier::has_heard_enough() {
  const size_t answers = std::ranges::count_if(links_.all(), [&](const auto& link) {
    const Peer& peer = peers_[link->neighbor()];
    return peer.answered == current_ && ledger_.is_settled(peer.ticket);
  });
  if (answers == links_.all().size() || answers > ledger_.f()) return true;
  if (answers > 0 && !first_answer_) first_answer_ = clock_.now();
  return first_answer_ && clock_.now() >= *first_answer_ + limits::kDeathKnown;
}

}  // namespace tallymesh
