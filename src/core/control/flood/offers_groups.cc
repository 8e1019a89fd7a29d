// A router that has just taken in a whole map would offer all of it on each link, and nearly always for nothing. So
// where many offers wait, one digest stands for those of a group of authors. They are spelt out if the neighbour's own
// digest differs.
#include "control/flood/offers.h"

namespace tallymesh::link {
namespace {

constexpr size_t kGroupSize = 32;    // consecutive ids
constexpr size_t kLeastGrouped = 4;  // offers: a digest takes the room of two, and may cost a turn
// Offers in one turn: as many as liars can cause, so that their news alone costs no other that turn.
constexpr size_t kMostUngrouped = limits::kHighestF;

std::array<RouterId, kGroupSize> authors_in(uint16_t group) {
  std::array<RouterId, kGroupSize> authors{};
  for (size_t place = 0; place < kGroupSize; ++place) authors[place] = wire::router_id(group * kGroupSize + place);
  return authors;
}

}  // namespace

// Too long for any author to find two items that give the same.
const Offers::Digest& Offers::digest_of(uint16_t group) {
  const auto [found, is_new] = digests_.try_emplace(group);
  if (!is_new) return found->second;
  Buffer all;
  for (const RouterId author : authors_in(group)) {
    const Item item = owner_.item_of(author);
    put(all, item.version.first);
    put(all, item.version.second);
    put(all, static_cast<uint16_t>(item.body.size()));
    append(all, item.body);
  }
  return found->second = load<Digest>(crypto::sha256(all).data());
}

void Offers::offer_groups(RouterId neighbor, Peer& peer) {
  if (peer.ripe.size() <= kMostUngrouped) return;
  const auto may_group = [&](RouterId author) { return peer.to_offer.has(author) && !peer.to_spell.has(author); };
  std::vector<uint8_t> waiting(number(kAnyRouter) / kGroupSize + 1);
  for (const RouterId author : peer.ripe) waiting[number(author) / kGroupSize] += may_group(author);
  Buffer groups;
  for (uint16_t group = 0; group < limits::kOfferGroups; ++group) {
    if (waiting[group] < kLeastGrouped) continue;
    put(groups, group);
    put(groups, digest_of(group));
    for (const RouterId author : authors_in(group)) {
      if (!may_group(author)) continue;
      peer.to_offer.exchange(author, false);
      peer.grouped.exchange(author, true);
    }
  }
  pb::Control message;
  owner_.offers_in(message).set_groups(std::string(as_text(groups)));
  if (!groups.empty()) links_.send(neighbor, message);
}

// At this router's own turn, by when its feeds have brought what they will.
void Offers::compare_groups(RouterId neighbor, Peer& peer) {
  Buffer differing;
  for (const auto& [group, digest] : std::exchange(peer.groups, {})) {
    if (digest != digest_of(group)) {
      put(differing, group);
      continue;
    }
    for (const RouterId author : authors_in(group)) peer.to_offer.exchange(author, false);
  }
  pb::Control message;
  owner_.offers_in(message).set_differing(std::string(as_text(differing)));
  if (!differing.empty()) links_.send(neighbor, message);
}

bool Offers::on_groups(Peer& peer, const pb::Offers& offers) {
  const auto is_group = [](uint16_t group) { return group < limits::kOfferGroups; };
  if (offers.differing().size() > limits::kOfferGroups * sizeof(uint16_t)) return false;
  for (Reader reader(as_bytes(offers.groups())); !reader.rest().empty();) {
    const auto group = reader.get<uint16_t>();
    const auto digest = reader.get<Digest>();
    if (!reader.ok() || !is_group(group)) return false;
    peer.groups[group] = digest;
  }
  for (Reader reader(as_bytes(offers.differing())); !reader.rest().empty();) {
    const auto group = reader.get<uint16_t>();
    if (!reader.ok() || !is_group(group)) return false;
    for (const RouterId author : authors_in(group)) {
      if (!peer.grouped.exchange(author, false)) continue;
      peer.to_spell.exchange(author, true);
      peer.to_offer.exchange(author, true);
      if (!peer.queued.exchange(author, true)) peer.ripe.push_back(author);
    }
  }
  return true;
}

}  // namespace tallymesh::link
