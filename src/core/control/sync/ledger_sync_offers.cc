// How large findings travel. With f = 20 one has 8 kB, and a router would get it once over each of its links. So it is
// sent on feeds (flood/feeds.h), and on other links only its key and epoch. Unlike an advertisement it is asked for at
// once, as epochs agree only if it crosses the mesh in time.
//
// Feeds alone are slow, as few of them lead away from the author. So a finding of middling size also goes on other
// links, drawn by lot: of the many neighbours that learn of it together, nearly always one sends it unasked.
#include "control/sync/ledger_sync.h"

namespace tallymesh::verdict {
namespace {

constexpr size_t kMostOffersKept = 64;     // of one neighbour. Any more are asked for at once
constexpr size_t kAccusationsPerLink = 2;  // of a finding, on average, where it goes by lot

}  // namespace

LedgerSync::Form LedgerSync::form_for(RouterId neighbor, const Record& record) const {
  const size_t accusations = record.grounds->size();
  if (accusations <= kAccusationsPerLink || links_.feeds().is_fed(neighbor)) return Form::kAbridged;
  return !record.is_large() && links_.random().below(accusations) < kAccusationsPerLink ? Form::kAbridged
                                                                                        : Form::kOffer;
}

void LedgerSync::send_offer(RouterId neighbor, const Record& record) {
  pb::Control message;
  message.mutable_record()->set_epoch(record.epoch);
  message.set_abridged(record.key);
  links_.send(neighbor, message);
  peers_[neighbor].offered.insert(record.key);
}

void LedgerSync::owe_what_was_offered(RouterId neighbor) {
  Peer& peer = peers_[neighbor];
  for (const std::string& key : std::exchange(peer.offered, {})) peer.owed.try_emplace(key, Form::kOffer);
  for (auto& [key, form] : peer.owed) form = std::max(form, Form::kAbridged);
  any_owed_ |= !peer.owed.empty();
}

void LedgerSync::on_offer(RouterId from, const std::string& key, Offer offer) {
  if (key.size() > kLongestKey) return counters_.count(Reject::kMalformed);
  std::map<std::string, Offer>& offers = peers_[from].offers;
  const bool is_first = asked_.try_emplace(key, clock_.now()).second;
  is_first || offers.size() >= kMostOffersKept ? request(from, key) : void(offers.insert_or_assign(key, offer));
}

// One more neighbour after each wait. Findings are never held back, so they have the time that other records may be.
// The oldest offer goes first, or a liar that kept repeating its own could take every turn.
void LedgerSync::take_up_offers() {
  const auto is_over = [&](const auto& one) { return one.second + ledger_.wait_for_complaints() <= clock_.now(); };
  if (std::erase_if(asked_, is_over) == 0) return;
  std::set<std::tuple<Instant, RouterId, std::string, Epoch>> waiting;
  for (auto& [neighbor, peer] : peers_) {
    for (const auto& [key, offer] : std::exchange(peer.offers, {})) {
      if (!ledger_.holds(key, offer.epoch)) waiting.emplace(offer.came, neighbor, key, offer.epoch);
    }
  }
  for (const auto& [came, neighbor, key, epoch] : waiting) on_offer(neighbor, key, {came, epoch});
}

}  // namespace tallymesh::verdict
