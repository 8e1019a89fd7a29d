#include "verdict/spent_epochs.h"

#include "base/codec.h"
#include "base/limits.h"
#include "crypto/keys.h"

namespace tallymesh::verdict {
namespace {

// A longer gap is left open: a clock that was once an hour ahead must not cost the hour between.
constexpr Epoch kLongestAbsence = 600;

uint64_t checksum(Bytes bytes) { return load<uint64_t>(crypto::sha256(bytes).data()); }

}  // namespace

void SpentEpochs::add(Epoch epoch) {
  const Ranges recent = epochs_.within(epoch - std::min(epoch, kLongestAbsence), epoch);
  epochs_.add(recent.empty() ? epoch : recent[0].from, uint64_t{epoch} + 1);
  close_gaps();
}

void SpentEpochs::on_return(Epoch now) {
  const uint64_t end = epochs_.empty() ? now : epochs_[epochs_.size() - 1].to;
  has_gone_back_ |= end > uint64_t{now} + limits::kDelta + 1;  // a record made now would count for one of them
  unknown_ = {};
  for (const uint64_t from : {uint64_t{now}, end}) unknown_.add(from, from + kLongestAbsence);
}

bool SpentEpochs::learn(uint64_t from, uint64_t to) {
  const Ranges before = epochs_;
  for (const Ranges::Range& range : unknown_.within(from, to)) epochs_.add(range.from, range.to);
  close_gaps();
  has_gone_back_ |= epochs_ != before;
  return epochs_ != before;
}

// Nothing is forgotten to make room: the narrowest gap is given up for spent.
void SpentEpochs::close_gaps() {
  while (epochs_.size() > kMostRanges) {
    const auto gap_before = [&](size_t index) { return epochs_[index].from - epochs_[index - 1].to; };
    size_t narrowest = 1;
    for (size_t index = 2; index < epochs_.size(); ++index) {
      if (gap_before(index) < gap_before(narrowest)) narrowest = index;
    }
    epochs_.add(epochs_[narrowest - 1].to, epochs_[narrowest].from);
  }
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
