#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "crypto/fast.h"
#include "daemon/daemon.h"
#include "daemon/host_check.h"
#include "daemon/log.h"
#include "daemon/start_check.h"

namespace tallymesh {
namespace {

void check(const std::string& file) {
  const DaemonConfig config = read_daemon_config(file);
  require_known_wires(file, config);
  require_startable(config);
  fmt::print("{} is valid: {} neighbours, packets of up to {} bytes{}\n", file,
             wire::Certificate::read(config.router.certificate).value().links.size(),
             customer_mtu(config.router.datagram_bytes), config.router.observe_only ? ", observe only" : "");
  for (const std::string& warning : check_host(config)) fmt::print(stderr, "warning: {}\n", warning);
}

int run(int argc, char** argv) {
  std::string file = "/etc/tallymesh/tallyd.yaml";
  bool only_check = false;
  CLI::App app("One router of a Tallymesh network. SIGHUP reloads its configuration.", "tallyd");
  app.set_version_flag("--version", "tallyd " TALLYMESH_VERSION "\n" + wire::protocol_text(wire::kFeatures));
  app.add_option("-c,--config", file, "The configuration file")->capture_default_str();
  app.add_flag("--check", only_check, "Check the configuration, keys, certificate and this host, and exit");
  app.footer("Example:\n  tallyd --check --config mesh/routers/oslo/tallyd.yaml");
  try {
    app.parse(argc, argv);
    crypto::require_instructions();
    only_check ? check(file) : Daemon(file).run();
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadInput;
  } catch (const std::exception& error) {
    finish_log(fmt::format("tallyd: {}", error.what()));
    return dynamic_cast<const BadInput*>(&error) ? kExitBadInput : kExitFailed;
  }
}

}  // namespace
}  // namespace tallymesh

int main(int argc, char** argv) { return tallymesh::run(argc, argv); }
