// A line from the control socket or from a NOC.
#include "daemon/api/control_server.h"
#include "fuzz.h"

namespace tallymesh {

void fuzz(Bytes input) {
  try {
    const Json request = read_request(as_text(input));
    require(read_request(json_line(request)).size() == request.size(), "a request can be copied and written");
  } catch (const std::exception& error) {
    require(json_line(refusal_for(error)).ends_with("}\n"), "every refusal can be sent");
  }
}

}  // namespace tallymesh
