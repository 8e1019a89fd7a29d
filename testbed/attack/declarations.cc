#include "attack/declarations.h"

#include "attack/forgery.h"
#include "control/ledger/record.h"

namespace tallymesh::attack {
namespace {

constexpr Duration kRound = 10s;
constexpr Duration kFirstStep = 3s;  // into each round
constexpr Duration kStep = 60ms;     // for the judge to store what came before

constexpr Duration kReconnection = 1200ms;

auto key_of(const pb::Control& message) { return verdict::declaration_key(message.record().declared().declaration()); }

}  // namespace

bool Forestall::on_control_out(Scene&, RouterId to, pb::Control& message) {
  if (to != judge_ || !message.has_exchange()) return true;
  held_.push_back(message);
  return false;
}

void Forestall::on_poll(Scene& scene) {
  const Duration elapsed = scene.router.mesh_time().time_since_epoch() % kRound - kFirstStep;
  if (next_ == Step::kDeclare && elapsed >= 0s && elapsed < kStep) {
    epoch_ = proper_epoch(scene);
    lossy_ = declaration(scene, {scene.gang.self(), judge_}, slot_, epoch_, "lossy");
    scene.send(judge_, lossy_);
    next_ = Step::kHandOver;
  } else if (next_ == Step::kHandOver && elapsed >= kStep) {
    for (const pb::Control& message : std::exchange(held_, {})) scene.send(judge_, message);
    next_ = Step::kTakeBack;
  } else if (next_ == Step::kTakeBack && elapsed >= 2 * kStep) {
    take_back(scene);
    next_ = Step::kDeclare;
  }
}

// Of two declarations for one slot and epoch, the greater key wins. So it varies the reason until this one does.
void Forestall::take_back(Scene& scene) {
  pb::Control empty;
  for (int attempt = 0; key_of(empty) <= key_of(lossy_); ++attempt) {
    empty = declaration(scene, {scene.gang.self()}, slot_, epoch_, std::to_string(attempt));
  }
  scene.broadcast(empty);
  slot_ = (slot_ + 1) % limits::kSlots;
}

void Visit::on_poll(Scene& scene) {
  auto neighbors = atlas_.neighbors(scene, scene.gang.self());
  if (stay_ > 0) std::swap(neighbors[0], neighbors[sent_ / stay_ % neighbors.size()]);
  const RouterId host = neighbors[0];
  for (const RouterId other : std::span(neighbors).subspan(1)) scene.router.reset_link(other);
  if (new_session_.due(scene.now)) {
    scene.router.reset_link(host);
    send_at_ = scene.now + kReconnection;
  }
  if (scene.now < send_at_) return;
  send_at_ = Instant::max();
  const Epoch past = scene.epoch() - limits::kDelta;
  scene.send(host, declaration(scene, {scene.gang.self()}, sent_++ % limits::kSlots, past, ""));
}

}  // namespace tallymesh::attack
