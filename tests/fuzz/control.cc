// A control message, as far as it is judged before anything acts on it.
#include "wire/control.h"

#include "control/neighbor/shown_certificates.h"
#include "fuzz.h"
#include "wire/packed_exchange.h"

namespace tallymesh {
namespace {

void repack(pb::Exchange exchange) {
  if (!wire::unpack(exchange)) return;
  pb::Exchange again = exchange;
  wire::pack(again);
  require(wire::unpack(again) && again.summary().body() == exchange.summary().body() &&
              again.summary().signature() == exchange.summary().signature() && again.tag() == exchange.tag(),
          "a summary that is packed comes back as it was signed");
}

}  // namespace

void fuzz(Bytes input) {
  pb::Exchange packed;
  packed.set_packed(std::string(as_text(input)));
  repack(packed);

  const wire::ControlKind announced = wire::kind_of(input.first(std::min<size_t>(input.size(), 2)));
  pb::Control message;
  if (!wire::parse_control(message, input)) return;
  require(message.kind_case() == announced, "a message is of the kind by which it was admitted");
  repack(message.exchange());

  link::ShownCertificates shown;
  shown.note(message.record());
  pb::Record whole = message.record();
  if (!shown.restore(whole)) return;
  pb::Record again = whole;
  shown.shorten(again);
  require(!shown.restore(again) || again.SerializeAsString() == whole.SerializeAsString(),
          "a record that is shortened comes back as it was");
}

}  // namespace tallymesh
