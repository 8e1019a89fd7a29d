// How large findings travel. With f = 20 one has 8 kB, and a router would get it once over each of its links, or three
// to five times on feeds (neighbor/feeds.h). So only its key and epoch are sent. Unlike an advertisement it is asked
// for at once, as epochs agree only if it crosses the mesh in time.
//
// That takes three crossings of each link, for which forward/route_filter.cc allows. So a finding of middling size goes
// on feeds, and as few of those lead away from the author, also on other links, drawn by lot: of the many neighbours
// that learn of it together, nearly always one sends it unasked.
//
// Two routers may prove the same thing at once from different accusations. Each router keeps the finding that comes
// first and refuses its rival, so a rival is only offered to one that has offered its own, and is not asked for.
#include <algorithm>

#include "control/sync/ledger_sync.h"

namespace tallymesh::verdict {
namespace {

constexpr size_t kMostOffersKept = 64;     // of one neighbour. Any more are asked for at once
constexpr size_t kAccusationsPerLink = 2;  // of a finding, on average, where it goes by lot

// Of a map by key, the entries of other findings that blame the same keys of the same routers from no later an epoch.
auto rivals_among(const auto& by_key, const std::string& key, Epoch epoch) {
  std::vector<decltype(&by_key.begin()->second)> rivals;
  if (!key.starts_with("finding/")) return rivals;
  const std::string blamed = key.substr(0, key.rfind('/') + 1);  // the rest is a hash of the grounds
  for (auto one = by_key.lower_bound(blamed); one != by_key.end() && one->first.starts_with(blamed); ++one) {
    const bool blames_more = one->first.find('/', blamed.size()) != std::string::npos;
    if (!blames_more && one->first != key && one->second.epoch <= epoch) rivals.push_back(&one->second);
  }
  return rivals;
}

// A write that is under way may be a pardon that voids the rival. After a later one, blame is offered again.
bool has_standing_rival(const Ledger& ledger, const std::string& key, Epoch epoch) {
  const auto stands = [&](const Record* rival) { return !ledger.excluded().voids(*rival); };
  return ledger.is_stored(ledger.last_ticket()) &&
         std::ranges::any_of(rivals_among(ledger.records(), key, epoch), stands);
}

}  // namespace

LedgerSync::Form LedgerSync::form_for(RouterId neighbor, const Record& record) const {
  if (record.is_large() || !rivals_among(peers_.at(neighbor).offers, record.key, record.epoch).empty())
    return Form::kOffer;
  const size_t accusations = record.grounds->size();
  if (accusations <= kAccusationsPerLink || links_.feeds().is_fed(neighbor)) return Form::kAbridged;
  return links_.random().below(accusations) < kAccusationsPerLink ? Form::kAbridged : Form::kOffer;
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

Rejection LedgerSync::on_offer(RouterId from, const std::string& key, Offer offer) {
  if (key.size() > kLongestKey) return counters_.reject(Reject::kMalformed);
  if (has_standing_rival(ledger_, key, offer.epoch)) return decline(from, key);
  std::map<std::string, Offer>& offers = peers_[from].offers;
  const bool is_first = asked_.try_emplace(key, clock_.now()).second;
  is_first || offers.size() >= kMostOffersKept ? request(from, key) : void(offers.insert_or_assign(key, offer));
  return std::nullopt;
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
