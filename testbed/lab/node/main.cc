#include <fmt/core.h>

#include "lab/node/node.h"
#include "lab/process.h"
#include "operator/bad_input.h"

namespace tallymesh::lab {
namespace {

constexpr Duration kTimeToBeBriefed = 120s;

// The third argument, the router's name, is there for whoever reads a list of processes.
void run(std::span<char*> arguments) {
  Line launcher{Descriptor(Process::kInheritedFd)};
  pb::Order order;
  if (arguments.size() != 3 || launcher.receive(order, kTimeToBeBriefed) != Line::Heard::kMessage) {
    throw BadInput("this program is started by `tally lab`; see `tally lab --help`");
  }
  const Folders folders{.work = arguments[0], .records = arguments[1]};
  const Setup setup = Setup::load(folders.setup());
  Node(setup, folders, std::move(launcher), order.briefing()).run();
}

}  // namespace
}  // namespace tallymesh::lab

int main(int argc, char** argv) {
  try {
    tallymesh::lab::run(std::span(argv, argc).subspan(1));
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "tallyd-lab: {}\n", error.what());
    return dynamic_cast<const std::invalid_argument*>(&error) ? tallymesh::kExitBadInput : tallymesh::kExitFailed;
  }
}
