// A control message, as far as it is judged before anything acts on it.
#include "wire/control.h"

#include "fuzz.h"

namespace tallymesh {

void fuzz(Bytes input) {
  const wire::ControlKind announced = wire::kind_of(input.first(std::min<size_t>(input.size(), 2)));
  pb::Control message;
  if (!wire::parse_control(message, input)) return;
  require(message.kind_case() == announced, "a message is of the kind by which it was admitted");
}

}  // namespace tallymesh
