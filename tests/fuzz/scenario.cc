// A scenario is refused with a message, or else can be written out and read back.
#include "scenario/scenario.h"

#include "fuzz.h"

void tallymesh::fuzz(Bytes input) {
  std::string written;
  try {
    written = to_yaml(scenario::parse_scenario(std::string(as_text(input)), "/nonexistent/scenario.yaml"));
  } catch (const BadInput&) {
    return;
  }
  scenario::parse_scenario(written);
}
