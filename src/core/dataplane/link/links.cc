#include "dataplane/link/links.h"

namespace tallymesh::link {

void Links::match_certificate() {
  const auto& certified = context_.self.certificate.links;
  std::vector<std::unique_ptr<Link>> old = std::exchange(links_, {});
  by_neighbor_.clear();
  context_.arrivals = UINT64_MAX;
  for (const auto& terms : certified) {
    const auto kept = std::ranges::find_if(old, [&](auto& link) { return link && link->neighbor() == terms.neighbor; });
    links_.push_back(kept != old.end() ? std::move(*kept) : std::make_unique<Link>(context_, events_, terms));
    links_.back()->set_place(links_.size() - 1);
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

}  // namespace tallymesh::link
