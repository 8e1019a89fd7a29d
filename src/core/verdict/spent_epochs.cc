#include "verdict/spent_epochs.h"

#include "base/codec.h"
#include "crypto/keys.h"

namespace tallymesh::verdict {
namespace {

// A longer gap is left open: a clock that was once an hour ahead must not cost the hour between.
constexpr Epoch kLongestAbsence = 600;
constexpr size_t kMostRanges = 16;

uint64_t checksum(Bytes bytes) { return load<uint64_t>(crypto::sha256(bytes).data()); }

}  // namespace

void SpentEpochs::add(Epoch epoch) {
  const Ranges recent = epochs_.within(epoch - std::min(epoch, kLongestAbsence), epoch);
  epochs_.add(recent.empty() ? epoch : recent[0].from, uint64_t{epoch} + 1);
  if (epochs_.size() > kMostRanges) epochs_.remove_below(epochs_[0].to);
}

std::string SpentEpochs::encode(Epoch latest, Epoch until_next) const {
  Ranges all = epochs_;
  if (contains(latest)) all.add(latest, uint64_t{latest} + until_next + 1);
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
    spent.epochs_.add(range.from, range.to);
  }
  return spent;
}

}  // namespace tallymesh::verdict
