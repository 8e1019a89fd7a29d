#include "control/flood/offers.h"

#include "crypto/fast.h"

namespace tallymesh::link {
namespace {

// For an item that waits for its author's certificate, and for one that was asked for.
constexpr uint8_t kPatientTurns = 5;
// Authors with news in one turn. That is more than can be faulty, so liars put a turn off only by bringing true news.
constexpr size_t kPouringIn = 2 * limits::kHighestF;

uint32_t print_of(const Offers::Item& item, uint64_t salt) {
  crypto::Secret key{};
  store(key.data(), salt);
  return static_cast<uint32_t>(crypto::ShortMac(key)(item.body));
}

}  // namespace

void Offers::offer(RouterId neighbor, RouterId author) {
  may_have_work_ = true;
  Peer& peer = peers_[neighbor];
  peer.to_offer.exchange(author, true);
  if (!peer.queued.exchange(author, true)) peer.unripe.push_back(author);
}

void Offers::cancel(RouterId neighbor, RouterId author) { peers_[neighbor].to_offer.exchange(author, false); }

void Offers::on_listed(RouterId neighbor, RouterId author) { peers_[neighbor].may_request.exchange(author, true); }

Rejection Offers::on_listed_by(RouterId neighbor, RouterId author, Version version) {
  return on_offer(peers_[neighbor], author, {.version = version, .is_listed = true});
}

bool Offers::awaits_listed(RouterId neighbor) const {
  const auto peer = peers_.find(neighbor);
  return peer != peers_.end() && std::ranges::any_of(peer->second.lacks, [this](const auto& lack) {
           return lack.second.is_listed && is_lacking(lack.first, lack.second);
         });
}

// An equal version may have come since the offer, and be a rival. We then offer that in turn, and the neighbour sees
// it.
bool Offers::is_lacking(RouterId author, const Lack& lack) const {
  const Version ours = owner_.item_of(author).version;
  return lack.version > ours || (lack.is_rival && lack.version == ours);
}

Rejection Offers::on_offer(Peer& peer, RouterId author, Lack offered) {
  if (!is_lacking(author, offered)) return std::nullopt;
  if (peer.lacks.size() >= limits::kMostOffers && !peer.lacks.contains(author))
    return counters_.reject(Reject::kOverBudget);
  may_have_work_ = true;
  lacked_.exchange(author, true);
  Lack& lack = peer.lacks[author];
  if (!lack.is_asked) offered.turns = lack.turns;  // or an author that keeps signing would never be asked for
  lack = offered;
  return std::nullopt;
}

Rejection Offers::on_message(RouterId from, const pb::Offers& offers) {
  may_have_work_ = true;
  Peer& peer = peers_[from];
  if (!on_groups(peer, offers)) return counters_.reject(Reject::kMalformed);
  Rejection rejection;
  for (Reader reader(as_bytes(offers.entries())); !reader.rest().empty();) {
    const auto author = reader.get<RouterId>();
    const uint32_t major = reader.varint();
    const uint64_t high = reader.varint();
    const Version version{major, high << 32 | reader.get<uint32_t>()};
    const uint32_t print = offers.salt() != 0 ? reader.get<uint32_t>() : 0;
    if (!reader.ok() || author == kAnyRouter) return counters_.reject(Reject::kMalformed);
    const Item ours = owner_.item_of(author);
    if (version == ours.version && (ours.body.empty() || print == print_of(ours, offers.salt()))) {
      peer.to_offer.exchange(author, false);
    } else if (const Rejection one =
                   on_offer(peer, author, {.version = version, .is_rival = version == ours.version})) {
      rejection = one;
    }
  }
  for (Reader reader(as_bytes(offers.requests())); !reader.rest().empty();) {
    const auto author = reader.get<RouterId>();
    if (!reader.ok()) return counters_.reject(Reject::kMalformed);
    if (peer.may_request.exchange(author, false)) owner_.on_requested(from, author);
  }
  return rejection;
}

// If the neighbour has offered another version since it was asked, that is still to be asked for.
void Offers::on_item(RouterId from, RouterId author, bool was_news) {
  auto& lacks = peers_[from].lacks;
  if (const auto lack = lacks.find(author); lack != lacks.end() && lack->second.is_asked) {
    lacks.erase(lack);
    if (was_news) links_.feeds().on_fetched(from);
  }
  if (!was_news) return;
  if (renewed_.size() < kPouringIn) renewed_.exchange(author, true);
  if (!lacked_.exchange(author, false)) return;
  for (auto& [neighbor, peer] : peers_) {  // or one turn would have to forget a whole map for each link
    const auto lack = peer.lacks.find(author);
    if (lack == peer.lacks.end()) continue;
    is_lacking(author, lack->second) ? void(lacked_.exchange(author, true)) : void(peer.lacks.erase(lack));
  }
}

void Offers::poll() {
  if (!control_queue_.due(clock_.now()) || std::exchange(renewed_, {}).size() == kPouringIn || !may_have_work_) return;
  std::erase_if(peers_, [this](const auto& peer) {
    const Neighbor* link = links_.find(peer.first);
    return !link || !link->has_session();
  });
  std::set<RouterId> asked;
  for (auto& [neighbor, peer] : peers_) take_turn(neighbor, peer, asked);
  digests_.clear();
  may_have_work_ = std::ranges::any_of(peers_, [](const auto& peer) { return has_work(peer.second); });
}

bool Offers::has_work(const Peer& peer) { return !peer.ripe.empty() || !peer.lacks.empty() || !peer.groups.empty(); }

void Offers::take_turn(RouterId neighbor, Peer& peer, std::set<RouterId>& asked) {
  const Neighbor& link = *links_.find(neighbor);
  if (!peer.groups.empty() && link.has_room()) compare_groups(neighbor, peer);
  if (link.has_room()) offer_groups(neighbor, peer);
  std::vector<RouterId> wanted = link.has_room() ? choose_requests(neighbor, peer, asked) : std::vector<RouterId>();
  while (link.has_room() && (!peer.ripe.empty() || !wanted.empty())) {
    pb::Control message;
    pb::Offers& out = owner_.offers_in(message);
    put_offers(peer, out);
    Buffer requests;
    for (size_t count = 0; count < limits::kOffersAtOnce && !wanted.empty(); ++count, wanted.pop_back()) {
      put(requests, wanted.back());
      Lack& lack = peer.lacks.at(wanted.back());
      lack.is_asked = true;
      lack.turns = 0;
    }
    out.set_requests(std::string(as_text(requests)));
    if (!out.entries().empty() || !requests.empty()) links_.send(neighbor, message);
  }
  std::ranges::copy(std::exchange(peer.unripe, {}), std::back_inserter(peer.ripe));
}

void Offers::put_offers(Peer& peer, pb::Offers& out) {
  Buffer entries;
  for (size_t count = 0; count < limits::kOffersAtOnce && !peer.ripe.empty(); peer.ripe.pop_front()) {
    const RouterId author = peer.ripe.front();
    peer.queued.exchange(author, false);
    peer.to_spell.exchange(author, false);
    if (!peer.to_offer.exchange(author, false)) continue;
    peer.may_request.exchange(author, true);
    const Item item = owner_.item_of(author);
    if (count++ == 0 && !item.body.empty()) out.set_salt(links_.random()() | 1);
    put(entries, author);
    put_varint(entries, item.version.first);
    put_varint(entries, item.version.second >> 32);
    put(entries, static_cast<uint32_t>(item.version.second));
    if (out.salt() != 0) put(entries, print_of(item, out.salt()));
  }
  out.set_entries(std::string(as_text(entries)));
}

// And forgets what has come, or has long been asked for. `asked` holds what this turn asks of other neighbours.
std::vector<RouterId> Offers::choose_requests(RouterId neighbor, Peer& peer, std::set<RouterId>& asked) const {
  std::erase_if(peer.lacks, [this](const auto& lack) {
    return !is_lacking(lack.first, lack.second) || (lack.second.is_asked && lack.second.turns > kPatientTurns);
  });
  const bool is_waiting = !peer.lacks.empty() && owner_.keeps_waiting(neighbor);
  std::vector<RouterId> wanted;
  for (auto& [author, lack] : peer.lacks) {
    lack.turns = std::min<uint8_t>(lack.turns, kPatientTurns) + 1;
    if (is_waiting || lack.is_asked || (lack.turns <= kPatientTurns && owner_.item_of(author).is_pending)) continue;
    if (asked.insert(author).second || lack.turns > 1) wanted.push_back(author);
  }
  return wanted;
}

}  // namespace tallymesh::link
