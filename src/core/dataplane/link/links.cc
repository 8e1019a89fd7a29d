#include "dataplane/link/links.h"

#include "wire/packed_exchange.h"

namespace tallymesh::link {

void Links::follow_certificate() {
  const auto& certified = context_.self.certificate.links;
  for (const auto& link : links_) {
    if (std::ranges::count(certified, link->neighbor(), &wire::Certificate::Link::neighbor) == 0) {
      link->close("it is no longer certified");
    }
  }
  std::vector<std::unique_ptr<Link>> old = std::exchange(links_, {});
  by_neighbor_.clear();
  for (const auto& terms : certified) {
    const auto kept = std::ranges::find_if(old, [&](auto& link) { return link && link->neighbor() == terms.neighbor; });
    links_.push_back(kept != old.end() ? std::move(*kept) : std::make_unique<Link>(context_, terms));
    by_neighbor_.resize(std::max<size_t>(by_neighbor_.size(), number(terms.neighbor) + 1));
    by_neighbor_[number(terms.neighbor)] = links_.back().get();
  }
  for (const auto& terms : certified) find(terms.neighbor)->set_terms(terms);
}

void Links::on_pause(Duration pause) const {
  for (const auto& link : links_) {
    if (link->session()) link->session()->on_pause(pause);
  }
}

void Links::prefetch() const {
  for (const auto& link : links_) link->prefetch_sleep();
  for (const auto& link : links_) {
    prefetch_memory(&by_neighbor_[number(link->neighbor())], 1);
    if (link->is_asleep()) continue;
    link->prefetch();
    if (link->session()) link->session()->prefetch();
  }
  for (const auto& link : links_) {
    if (link->session() && !link->is_asleep()) link->session()->prefetch_traffic();
  }
}

void Links::on_datagram(Bytes datagram) {
  Counters& counters = context_.counters;
  if (datagram.size() < wire::kAddressSize) return counters.count(Reject::kMalformed);
  Link* link = find(load<RouterId>(&datagram[1]));
  if (datagram[0] >> 4 != wire::kVersion)
    return link ? link->on_other_version() : counters.count(Reject::kWrongVersion);
  if (!link) return counters.count(Reject::kUnknownSender);
  switch (static_cast<wire::DatagramType>(datagram[0])) {
    case wire::DatagramType::kGreeting:
      return link->on_greeting(datagram);
    case wire::DatagramType::kSealed:
    case wire::DatagramType::kPiece:
      return link->on_sealed(datagram);
  }
  counters.count(Reject::kMalformed);
}

void Links::on_datagrams(wire::Datagrams datagrams, JoinedTrains* joined) {
  for (wire::Datagrams train; !datagrams.empty(); datagrams = datagrams.subspan(train.size())) {
    train = wire::first_train(datagrams);
    if (Link* link = train.size() > 1 ? find(load<RouterId>(&train.front()[1])) : nullptr) {
      link->on_train(train, joined);
    } else {
      for (const Bytes datagram : train) on_datagram(datagram);
    }
  }
}

bool Links::send(RouterId to, const pb::Control& message, const Route& segment) {
  Link* link = find(to);
  if (!link || !link->session()) return false;
  std::optional<pb::Control> filtered;
  if (filter_ && !filter_(to, filtered.emplace(message))) return true;
  const pb::Control& outgoing = filtered ? *filtered : message;
  if (message.has_record() && outgoing.has_record()) return send_record(*link, outgoing);
  const bool is_packed = outgoing.has_exchange() && context_.self.certificate.sends_short_forms();
  if (is_packed) wire::pack(*packed_.mutable_exchange() = outgoing.exchange());
  (is_packed ? packed_ : outgoing).SerializeToString(&scratch_);
  if (message.has_exchange())
    return link->session()->summaries().add(segment, as_bytes(scratch_), context_.clock.now());
  if (!message.has_trace() && !message.has_testimony() && !message.has_canvass())
    return link->send_message(as_bytes(scratch_));
  if (!link->session()->traces().add(segment, as_bytes(scratch_))) return false;
  link->awaited().on_sent(wire::kind_of(as_bytes(scratch_)));
  return true;
}

std::optional<Instant> Links::summary_waits_since(RouterId neighbor, const Route& segment) {
  Link* link = find(neighbor);
  return link && link->session() ? link->session()->summaries().waits_since(segment) : std::nullopt;
}

bool Links::send_record(Link& link, const pb::Control& message) {
  ShownCertificates& shown = link.session()->shown_to_it();
  pb::Control shorter = message;
  shown.shorten(*shorter.mutable_record());
  shorter.SerializeToString(&scratch_);
  if (!link.send_message(as_bytes(scratch_))) return false;
  shown.note(message.record());
  return true;
}

void Links::measure_load() {
  context_.overload.on_poll(context_.counters.packets_offered, shares_core());
  if (!context_.overload.is_witness() || !shortages_.due(context_.clock.now())) return;
  pb::Control message;
  message.set_shortage(true);
  for (const auto& link : links_) send(link->neighbor(), message);
}

void Links::ask_to_slow_down(uint64_t bps) {
  slowdowns_.add(context_.clock.now(), bps);
  pb::Control message;
  message.set_slow_down(bps);
  for (const auto& link : links_) {
    send(link->neighbor(), message);
    link->expect_at_most(bps);
  }
}

void Links::tell_of_discarding(RouterId neighbor) {
  pb::Control message;
  message.set_discarding(true);
  if (send(neighbor, message)) find(neighbor)->on_discarding();
}

void Links::on_discarded_by(RouterId neighbor) const {
  const Link* link = find(neighbor);
  if (link && link->session()) link->session()->on_discarded();
}

void Links::on_slow_down(RouterId neighbor, uint64_t bps) const {
  const Link* link = find(neighbor);
  if (link && link->session()) link->session()->slow_down(bps);
}

size_t Links::count_at_least(State state) const {
  return std::ranges::count_if(links_, [&](const auto& link) { return link->state() >= state; });
}

}  // namespace tallymesh::link
