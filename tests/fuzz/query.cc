// A query as a signer reads it, and an answer as an asker or an operator's tool does.
#include "wire/query.h"

#include "fuzz.h"

namespace tallymesh {

void fuzz(Bytes input) {
  if (const auto query = wire::read_query(input))
    require(wire::fits(*query) && !query->challenges().empty(), "a query that is read is fresh, and can be answered");

  pb::Signed envelope;
  if (!wire::parse(envelope, input)) return;
  require(!wire::open_holding(envelope, wire::Certificate(), input), "no answer opens without its signer's key");
  if (const auto says = wire::peek<pb::Holding>(envelope))
    require(!wire::holds(*says, 8 * says->held().size()), "an item without a bit is not held");
}

}  // namespace tallymesh
