// The part of Flooding that fetches the certificates which advertisements need, and serves them.
#include "control/flood/flooding.h"

namespace tallymesh::routing {

Rejection Flooding::want_certificate(RouterId from, RouterId router, uint32_t serial, const pb::Signed& advertisement) {
  Peer& peer = peers_[from];
  if (peer.waiting >= limits::kMostOffers) return counters_.reject(Reject::kOverBudget);
  std::vector<Offer>& offers = wanted_[router];
  if (const auto earlier = std::ranges::find(offers, from, &Offer::from); earlier != offers.end()) {
    earlier->advertisement = advertisement;
    if (earlier->serial == serial) return std::nullopt;
    offers.erase(earlier);  // another certificate, so another question
    --peer.waiting;
  }
  offers.push_back({from, serial, advertisement});
  ++peer.waiting;
  if (offers.size() == 1) ask(router, offers[0]);
  return std::nullopt;
}

void Flooding::ask(RouterId router, Offer& offer) {
  pb::Control message;
  message.set_certificate_request(number(router));
  if (links_.send(offer.from, message)) offer.asked = clock_.now();
}

// Asks the neighbours in turn, each once. A correct one answers; one that does not loses its session and its offers.
void Flooding::chase_certificates() {
  for (auto& [router, offers] : wanted_) {
    Instant last_asked = Instant::never();
    std::erase_if(offers, [&](const Offer& offer) {
      link::Neighbor* link = links_.find(offer.from);
      if (link && offer.asked && *offer.asked < clock_.now() - limits::kDistrustTime) {
        link->close("it passed on an advertisement without its certificate");
      }
      if (!link || !link->has_session()) return true;
      last_asked = std::max(last_asked, offer.asked.value_or(Instant::never()));
      return false;
    });
    const auto next = std::ranges::find_if(offers, [](const Offer& offer) { return !offer.asked; });
    if (next != offers.end() && last_asked <= clock_.now() - limits::kCertificateWait) ask(router, *next);
  }
  std::erase_if(wanted_, [](const auto& wanted) { return wanted.second.empty(); });
}

Rejection Flooding::on_certificate_request(RouterId from, uint32_t router) {
  std::vector<bool>& may_ask = peers_[from].may_ask;
  if (router >= may_ask.size() || !may_ask[router]) return counters_.reject(Reject::kUnexpected);
  may_ask[router] = false;
  if (send_certificate(from, wire::router_id(router))) return std::nullopt;
  peers_[from].asked_for.insert(wire::router_id(router));
  any_owed_ = true;
  return std::nullopt;
}

bool Flooding::send_certificate(RouterId to, RouterId router) {
  pb::Control message;
  *message.mutable_certificate() = topology_.certificate(router)->envelope;
  return links_.send(to, message);
}

Rejection Flooding::on_certificate(RouterId from, const pb::Signed& envelope) {
  auto read = wire::Certificate::read(envelope);
  if (!read) return counters_.reject(Reject::kMalformed);
  const RouterId router = read->id;
  const auto wanted = wanted_.find(router);
  // Its own enters the map only a turn later, so more neighbours may have been asked for it meanwhile.
  const bool is_known = router != self_.id() && read->serial <= topology_.node(router).version.serial;
  if (wanted == wanted_.end() || is_known) return counters_.reject(Reject::kRepeated);
  if (!read->is_signed_by(self_.operator_key)) {
    // It has answered, and may have taken this while its signer was still the operator.
    peers_[from].waiting -= std::erase_if(wanted->second, [&](const Offer& offer) { return offer.from == from; });
    return counters_.reject(Reject::kBadSignature);
  }
  const auto certificate = std::make_shared<const wire::Certificate>(std::move(*read));
  for (const Offer& offer : wanted->second) {
    if (offer.serial == certificate->serial) redeem(offer, certificate);
  }
  // The others keep their place and their question. Anyone may hold an old certificate, and send it again and again.
  std::erase_if(wanted->second, [&](const Offer& offer) {
    const bool is_done = offer.serial == certificate->serial || offer.serial <= topology_.node(router).version.serial;
    peers_[offer.from].waiting -= is_done;
    return is_done;
  });
  if (wanted->second.empty()) wanted_.erase(wanted);
  return std::nullopt;
}

// A forgery is held against whoever offered it, and not against whoever sent the certificate.
void Flooding::redeem(const Offer& offer, std::shared_ptr<const wire::Certificate> certificate) {
  const auto says = wire::peek<pb::Advertisement>(offer.advertisement).value();
  if (Version{says.serial(), says.sequence()} <= topology_.node(certificate->id).version) {
    on_advertisement(offer.from, offer.advertisement);
    return;
  }
  link::Neighbor* link = links_.find(offer.from);
  if (accept(offer.from, std::move(certificate), offer.advertisement) == Reject::kBadSignature && link)
    link->on_waste();
}

}  // namespace tallymesh::routing
