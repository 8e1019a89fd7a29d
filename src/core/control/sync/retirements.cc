#include "control/sync/retirements.h"

namespace tallymesh {

void Retirements::tell_all() {
  for (const auto& link : links_.all()) owed_.insert(link->neighbor());
}

// Most are about earlier keys than ours, so one that does not fit is no fault.
void Retirements::on_message(const pb::Signed& retirement) {
  const crypto::PublicKey& key = self_.operator_key.current();
  if (is_own_key_retired() || !retirement.body().empty() || !wire::open<pb::Retirement>(retirement, key)) return;
  retired_ = key;
  signature_ = retirement.signature();
  tell_all();
}

void Retirements::poll() {
  std::erase_if(owed_, [&](RouterId neighbor) {
    const link::Neighbor* link = links_.find(neighbor);
    return !link || !link->has_session() || tell(neighbor);
  });
}

bool Retirements::tell(RouterId neighbor) {
  const auto send = [&](const std::string& signature) {
    pb::Control message;
    message.mutable_retirement()->set_signature(signature);
    return links_.send(neighbor, message);
  };
  return (!is_own_key_retired() || send(signature_)) && std::ranges::all_of(self_.operator_key.retirements(), send);
}

}  // namespace tallymesh
