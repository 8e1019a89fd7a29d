#include "router/event_queue.h"

#include "base/invariant.h"

namespace tallymesh {
namespace {

// In one turn. A flood in one neighbour's name must not crowd out the others' handshakes.
constexpr size_t kMostOfANeighbor = 256;
constexpr size_t kMostSurplus = 1024;

// All that audit::DrainWatch reads of a packet: the routers on either side, and whether each is an end of the route.
uint64_t surroundings_of(const boundary::Carried& packet) {
  const auto router_at = [&](size_t at) -> uint64_t {
    if (at >= packet.route.size()) return 0;
    return 1 + 2 * uint64_t{number(packet.route[at])} + (at == 0 || at + 1 == packet.route.size());
  };
  return (packet.position == 0 ? 0 : router_at(packet.position - 1)) << 24 | router_at(packet.position + 1);
}

template <typename T>
std::vector<T> copy_of(std::span<const T> view) {
  return {view.begin(), view.end()};
}

}  // namespace

void EventQueue::take() {
  INVARIANT(taken_.empty());
  taken_.swap(added_);
  floods_.clear();
  has_news_ = false;
}

void EventQueue::deliver(Instant now) {
  for (Action& action : taken_) waiting_.push_back({delay_ ? now + delay_() : now, std::move(action)});
  taken_.clear();
  for (; !waiting_.empty() && waiting_.front().due <= now; waiting_.pop_front()) waiting_.front().action();
}

void EventQueue::on(const boundary::HandshakeMessage& event) {
  if (!admits(kGreetings, number(event.neighbor), kMostOfANeighbor)) return;
  add([this, from = event.neighbor, bytes = copy_of(event.datagram)] {
    control_.links.on(boundary::HandshakeMessage{from, bytes});
  });
}

void EventQueue::on(const boundary::OtherVersion& event) {
  if (admits(kGreetings, number(event.neighbor), kMostOfANeighbor)) pass(control_.links, event);
}

void EventQueue::on(const boundary::Misrouted& event) {
  if (admits(kMisrouted, number(event.neighbor), kMostOfANeighbor)) pass(control_.packets, event);
}

void EventQueue::on(const boundary::Surplus& event) {
  if (!admits(kSurplus, 0, kMostSurplus)) return;
  add([this, bytes = copy_of(event.packet.bytes)] {
    control_.packets.on(boundary::Surplus{wire::Packet::parse(bytes).value()});
  });
}

void EventQueue::on(const boundary::Carried& event) {
  if (!admits(kCarried, surroundings_of(event), 1)) return;
  add_quietly([this, route = event.route, at = event.position] { control_.packets.on(boundary::Carried{route, at}); });
}

void EventQueue::on(const boundary::ProbePassed& event) {
  if (admits(kProbes, 0, 1)) pass(control_.packets, event);
}

void EventQueue::on(const boundary::Sampled& event) {
  add([this, event, bytes = copy_of(event.packet)] {
    control_.packets.on(boundary::Sampled{event.egress, event.sender, bytes});
  });
}

void EventQueue::on(const boundary::KeyMissing& event) {
  add([this, certificate = event.certificate] { control_.keys.on(boundary::KeyMissing{certificate}); });
}

void EventQueue::on_outcomes(const Route& route, std::span<const count::Outcome> outcomes) {
  add_quietly([this, route, all = copy_of(outcomes)] { control_.outcomes.on_outcomes(route, all); });
}

void EventQueue::on_copy(const Route& route, const count::Outcome& outcome) {
  add([this, route, outcome] { control_.outcomes.on_copy(route, outcome); });
}

void EventQueue::on_report(const Route& route, std::span<const wire::Note> notes) {
  add_quietly([this, route, all = copy_of(notes)] { control_.outcomes.on_report(route, all); });
}

void EventQueue::on_damage(const Route& route, const count::Damage& damage) {
  add([this, route, damage] { control_.damage.on_damage(route, damage); });
}

void EventQueue::on_disorder(const Route& route, std::string_view why, bool is_reordering) {
  add([this, route, text = std::string(why), is_reordering] {
    control_.damage.on_disorder(route, text, is_reordering);
  });
}

void EventQueue::on_link_failure(const Route& route, size_t hop) {
  add([this, route, hop] { control_.damage.on_link_failure(route, hop); });
}

void EventQueue::on_write_off(const Route& route, const count::WriteOff& packet) {
  add_quietly([this, route, packet] { control_.damage.on_write_off(route, packet); });
}

}  // namespace tallymesh
