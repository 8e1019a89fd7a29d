#include "control/sync/rollbacks.h"

namespace tallymesh {
namespace {

// For every session to end and open again. Words that are further apart are about different events, such as the
// neighbours' own restores.
constexpr Duration kRollbackNewsTime = 5s;

}  // namespace

void Rollbacks::on_disagreement(RouterId neighbor, BootId its_boot) {
  owed_[neighbor] = {its_boot, clock_.now()};
  on_word(neighbor, self_.boot);
}

void Rollbacks::open(RouterId neighbor) {
  const auto owed = owed_.extract(neighbor);
  if (!owed || clock_.now() - owed.mapped().when > kRollbackNewsTime) return;
  pb::Control message;
  message.set_rolled_back(static_cast<uint64_t>(owed.mapped().about));
  links_.send(neighbor, message);
}

void Rollbacks::on_word(RouterId neighbor, BootId our_boot) { heard_[neighbor] = {our_boot, clock_.now()}; }

bool Rollbacks::is_witnessed_by_more_than(size_t f) const {
  const auto counts = [&](const auto& entry) {
    return entry.second.about == self_.boot && clock_.now() - entry.second.when <= kRollbackNewsTime;
  };
  return heard_.size() > f && static_cast<size_t>(std::ranges::count_if(heard_, counts)) > f;
}

}  // namespace tallymesh
