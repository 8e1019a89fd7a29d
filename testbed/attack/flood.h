// `also: flood`: as many valid and invalid messages as the links will take.
#pragma once

#include "attack/tactic.h"

namespace tallymesh::attack {

// Every kind of message that costs a correct router a signature check, a signature, a write or memory.
class Flood final : public Tactic {
 public:
  void on_poll(Scene& scene) override;

 private:
  std::vector<std::string> make_batch(Scene& scene, RouterId neighbor, const pb::Signed& advertisement);

  Ticker batch_{20ms};
  Ticker slots_{(limits::kSlotRest + 1) * 1s};
  uint32_t batches_ = 0;
};

}  // namespace tallymesh::attack
