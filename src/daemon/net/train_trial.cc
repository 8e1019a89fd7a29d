#include "daemon/net/train_trial.h"

#include <algorithm>
#include <utility>

namespace tallymesh {
namespace {

constexpr uint8_t kTrialRounds = 127 / TrainTrial::kSizes.size();
constexpr uint8_t kTrainPair = 0b0011;
constexpr uint8_t kSinglePair = 0b1100;
constexpr int kQuickRetrials = 2;  // a fast link must not go without trains for long because of one chance loss

}  // namespace

Duration TrainTrial::pause() const {
  if (is_spoiled_) return passes_ > 0 ? 1s : 10s;
  return failures_ > 0 && failures_ <= kQuickRetrials && (answered_ & kSinglePair) == kSinglePair ? 0s : 1s;
}

std::optional<uint8_t> TrainTrial::next(Instant now) {
  if ((allows_trains() && !is_doubted_) || sent_ > now - pause()) return std::nullopt;
  is_doubted_ = false;
  sent_ = now;
  round_ = (round_ + 1) % kTrialRounds;
  answered_ = 0;
  return first_tag();
}

// The train leaves first. If it was only overtaken, its answers undo the failure.
void TrainTrial::on_answer(uint8_t tag) {
  const size_t probe = tag - first_tag();
  if (probe >= kSizes.size()) return;
  const uint8_t before = std::exchange(answered_, answered_ | 1 << probe);
  const auto has_come = [](uint8_t answered, uint8_t pair) { return (answered & pair) == pair; };
  if (has_come(before, kTrainPair)) return;
  if (has_come(answered_, kTrainPair)) {
    failures_ = 0;
    passes_ = std::min(passes_ + 1, kSure);
  } else if (has_come(answered_, kSinglePair) && !has_come(before, kSinglePair)) {
    passes_ = 0;
    failures_ = std::min(failures_ + 1, kSure);
  }
  if (failures_ == kSure || passes_ == kSure) is_spoiled_ = failures_ == kSure;
}

}  // namespace tallymesh
