// A router's status in parts, as an operator's tool reads it from a router that says what it likes.
#include "operator/status_parts.h"

#include "fuzz.h"

namespace tallymesh {

void fuzz(Bytes input) try {
  const google::protobuf::LogSilencer quiet;
  const ControlClient liar("liar", [&](const std::string&) { return std::string(as_text(input)); });
  StatusParts parts;
  for (int round = 0; round < 2; ++round) parts.ask(liar, Json::object());  // the second knows the parts of the first
} catch (const ControlError& refusal) {
  require(*refusal.what() != '\0', "a refusal says why");
}

}  // namespace tallymesh
