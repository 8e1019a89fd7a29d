#include "control/neighbor/neighbors.h"

#include <numeric>

#include "wire/packed_exchange.h"

namespace tallymesh::link {

Neighbors::Neighbors(NeighborContext context, boundary::Remote<boundary::Links> links)
    : context_(std::move(context)),
      links_(links),
      overload_(links.is_apart() ? std::make_unique<Overload>(context_.clock) : nullptr) {
  context_.settings = links_->settings();
  context_.overload = overload_ ? overload_.get() : &links_->overload();
  follow_certificate();
}

void Neighbors::follow_certificate() {
  const auto& certified = context_.self.certificate.links;
  for (const auto& one : all_) {
    if (std::ranges::count(certified, one->neighbor(), &wire::Certificate::Link::neighbor) == 0)
      one->close("it is no longer certified");
  }
  const auto links = links_.hold();
  links->match_certificate();
  std::vector<std::unique_ptr<Neighbor>> old = std::exchange(all_, {});
  places_.clear();
  context_.handshakes_due = {};
  for (const auto& terms : certified) {
    const RouterId id = terms.neighbor;
    const auto kept = std::ranges::find_if(old, [&](const auto& one) { return one && one->neighbor() == id; });
    places_.resize(std::max<size_t>(places_.size(), number(id) + 1), UINT16_MAX);
    places_[number(id)] = static_cast<uint16_t>(all_.size());
    all_.push_back(kept != old.end() ? std::move(*kept)
                                     : std::make_unique<Neighbor>(context_, id, links_.beside(links->link_to(id))));
  }
}

void Neighbors::set_caught_up() {
  is_caught_up_ = true;
  links_.tell(&boundary::Links::set_caught_up);
}

void Neighbors::take_reports() {
  const auto links = links_.hold();
  *overload_ = links->overload();
  for (const auto& one : all_) one->take_report();
}

void Neighbors::tend_handshakes() {
  if (context_.clock.now() < context_.handshakes_due) return;
  context_.handshakes_due = Instant::max();
  for (const auto& one : all_) {
    const Instant due = one->tend_handshake();
    context_.handshakes_due = std::min(context_.handshakes_due, due);
  }
}

bool Neighbors::send(RouterId to, const pb::Control& message, const Route& segment) {
  using By = boundary::Send::By;
  Neighbor* neighbor = find(to);
  if (!neighbor || !neighbor->has_session()) return false;
  std::optional<pb::Control> filtered;
  if (filter_ && !filter_(to, filtered.emplace(message))) return true;
  const pb::Control& outgoing = filtered ? *filtered : message;
  if (message.has_record() && outgoing.has_record()) return send_record(*neighbor, outgoing);
  const bool is_packed = outgoing.has_exchange() && context_.self.certificate.sends_short_forms();
  if (is_packed) wire::pack(*packed_.mutable_exchange() = outgoing.exchange());
  (is_packed ? packed_ : outgoing).SerializeToString(&scratch_);
  const bool is_asked = message.has_trace() || message.has_testimony() || message.has_canvass();
  const By unless_summary = is_asked ? By::kTraces : By::kStream;
  return neighbor->send_message(as_bytes(scratch_), message.has_exchange() ? By::kSummaries : unless_summary, segment);
}

bool Neighbors::send_record(Neighbor& neighbor, const pb::Control& message) {
  ShownCertificates& shown = neighbor.shown_to_it();
  pb::Control shorter = message;
  shown.shorten(*shorter.mutable_record());
  shorter.SerializeToString(&scratch_);
  if (!neighbor.send_message(as_bytes(scratch_))) return false;
  shown.note(message.record());
  return true;
}

std::optional<Instant> Neighbors::summary_waits_since(RouterId neighbor, const Route& segment) const {
  const Neighbor* one = find(neighbor);
  return one ? one->link()->summary_waits_since(segment) : std::nullopt;
}

void Neighbors::tell_of_shortage() {
  if (!overload().is_witness() || !shortages_.due(context_.clock.now())) return;
  pb::Control message;
  message.set_shortage(true);
  for (const auto& one : all_) send(one->neighbor(), message);
}

void Neighbors::ask_to_slow_down(uint64_t bps) {
  slowdowns_.add(context_.clock.now(), bps);
  pb::Control message;
  message.set_slow_down(bps);
  for (const auto& one : all_) {
    send(one->neighbor(), message);
    one->link().tell(&boundary::Link::expect_at_most, bps);
  }
}

void Neighbors::tell_of_discarding(RouterId neighbor) {
  pb::Control message;
  message.set_discarding(true);
  if (send(neighbor, message)) find(neighbor)->link().tell(&boundary::Link::on_discarding);
}

void Neighbors::on_slow_down(RouterId neighbor, uint64_t bps) const {
  if (const Neighbor* one = find(neighbor)) one->link().tell(&boundary::Link::slow_down, bps);
}

void Neighbors::on_discarded_by(RouterId neighbor) const {
  if (const Neighbor* one = find(neighbor)) one->link().tell(&boundary::Link::on_discarded);
}

size_t Neighbors::count_at_least(State state) const {
  if (state == State::kDown) return all_.size();
  return std::reduce(context_.in_state.begin() + static_cast<ptrdiff_t>(state), context_.in_state.end());
}

size_t Neighbors::count_answered() const { return std::ranges::count_if(all_, &Neighbor::has_answered); }

}  // namespace tallymesh::link
