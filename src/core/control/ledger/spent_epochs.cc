#include "control/ledger/spent_epochs.h"

#include <utility>

#include "base/codec.h"
#include "base/limits.h"
#include "crypto/keys.h"

namespace tallymesh::verdict {
namespace {

// A longer gap is left open: a clock that was once an hour ahead must not cost the hour between.
constexpr Epoch kLongestAbsence = 600;

bool is_ahead(const Ranges::Range& range, Epoch now) { return range.to > uint64_t{now} + limits::kDelta + 1; }

uint64_t checksum(Bytes bytes) { return load<uint64_t>(crypto::sha256(bytes).data()); }

}  // namespace

// Nothing is forgotten to make room: the narrowest gap is given up for spent.
void SpentEpochs::add(Epoch epoch) {
  const Ranges recent = own_.within(epoch - std::min(epoch, kLongestAbsence), epoch);
  own_.add(recent.empty() ? epoch : recent[0].from, uint64_t{epoch} + 1);
  own_.close_narrowest_gaps(kMostRanges);
}

bool SpentEpochs::reaches_ahead(const Ranges& epochs, Epoch now) {
  return !epochs.empty() && is_ahead(epochs[epochs.size() - 1], now);
}

void SpentEpochs::on_return(Epoch now) {
  has_gone_back_ |= reaches_ahead(own_, now);
  unknown_ = {};
  const uint64_t end = own_.empty() ? now : own_[own_.size() - 1].to;
  for (const uint64_t from : {uint64_t{now}, end}) unknown_.add(from, from + limits::kUnattestedEpochs);
}

// A range that ends about now is only the mesh's daily work, in which others may be a moment ahead.
bool SpentEpochs::set_proven(const Ranges& proven, Epoch now) {
  const Ranges before = std::exchange(proven_, {});
  bool is_news = false;
  for (const Ranges::Range& range : proven) {
    const Ranges known = before.within(range.from, range.to);
    for (const auto& [from, to] : known) proven_.add(from, to);
    if (!is_ahead(range, now)) continue;
    proven_.add(range.from, range.to);
    unknown_.add(range.from - std::min<uint64_t>(range.from, limits::kUnattestedEpochs), range.from);
    unknown_.add(range.to, range.to + limits::kUnattestedEpochs);
    is_news |= known.within(now, range.to) != proven_.within(std::max<uint64_t>(now, range.from), range.to);
  }
  return is_news;
}

bool SpentEpochs::learn(uint64_t from, uint64_t to) {
  const Ranges before = heard_;
  for (const Ranges::Range& range : unknown_.within(from, to)) heard_.add(range.from, range.to);
  has_gone_back_ |= heard_ != before;
  return heard_ != before;
}

Ranges SpentEpochs::ahead(Epoch now) const {
  if (!has_gone_back_) return {};
  Ranges all = own_;
  for (const auto& [from, to] : heard_) all.add(from, to);
  return all.within(now, UINT32_MAX, kMostRanges);
}

Duration SpentEpochs::arrears_in(const Ranges& epochs, Epoch now) {
  if (!epochs.contains(now)) return 0s;
  const uint64_t reached = epochs.within(now, UINT32_MAX, 1)[0].to + limits::kSealWait;  // when the last fell due
  const std::chrono::seconds behind(reached - now);
  return behind > 1min ? std::chrono::round<std::chrono::minutes>(behind) : 0min;
}

std::string SpentEpochs::encode(Epoch latest, Epoch until_next) const {
  Ranges all = own_;
  if (own_.contains(latest)) all.add(latest, uint64_t{latest} + until_next + 1);
  Buffer body;
  for (const Ranges::Range& range : all) put(body, range);
  Buffer stored;
  put(stored, checksum(body));
  append(stored, body);
  return std::string(as_text(stored));
}

SpentEpochs SpentEpochs::decode(std::string_view stored) {
  SpentEpochs spent;
  Reader reader(as_bytes(stored));
  const auto expected = reader.get<uint64_t>();
  if (expected != checksum(reader.rest())) return spent;
  while (!reader.rest().empty()) {
    const auto range = reader.get<Ranges::Range>();
    spent.own_.add(range.from, range.to);
  }
  return spent;
}

}  // namespace tallymesh::verdict
