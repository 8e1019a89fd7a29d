#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "crypto/fast.h"
#include "daemon/daemon.h"
#include "daemon/host_check.h"
#include "daemon/kernel/discard_routes.h"
#include "daemon/log.h"
#include "daemon/service_user.h"
#include "daemon/start_check.h"
#include "operator/control_client.h"

namespace tallymesh {
namespace {

void check(const std::string& file) {
  const DaemonConfig config = read_daemon_config(file);
  require_known_wires(file, config);
  require_startable(config);
  require_ports_for_service(file, config);
  try_as_service(file, [&] { require_files(read_daemon_config(file)); });
  fmt::print("{} is valid: {} neighbours, packets of up to {} bytes{}\n", file,
             wire::Certificate::read(config.router.certificate).value().links.size(),
             customer_mtu(config.router.datagram_bytes), config.router.observe_only ? ", observe only" : "");
  for (const std::string& warning : check_host(config)) fmt::print(stderr, "warning: {}\n", warning);
}

// Files that do not lead to the router's socket are files that it refuses. It must see them, to raise its alarm.
void signal_the_service() {
  const char* main = std::getenv("MAINPID");  // systemd sets it for a reload
  if (pid_t pid = 0; main && absl::SimpleAtoi(main, &pid) && pid > 0) ::kill(pid, SIGHUP);
}

void reload(const std::string& file, bool checks_first) {
  constexpr auto kPatience = 80s;  // systemd waits for 90
  absl::Cleanup unless_it_answers = [] { signal_the_service(); };
  const ControlClient router(read_daemon_config(file).control_socket, kPatience);
  Json request{{"command", "reload"}};
  std::exception_ptr failed_check;
  try {
    if (checks_first) check(file);
  } catch (const std::exception& error) {
    request["failed_check"] = error.what();
    failed_check = std::current_exception();
  }
  try {
    router.call(request);
    std::move(unless_it_answers).Cancel();
  } catch (const Unreachable& error) {
    throw Unreachable(fmt::format("{}. A new 'control_socket' needs a restart", error.what()));
  } catch (const ControlError& refusal) {
    std::move(unless_it_answers).Cancel();
    if (failed_check) std::rethrow_exception(failed_check);
    throw BadInput(fmt::format("the router refused the whole reload, and keeps its old files: {}", refusal.what()));
  }
  fmt::print("the router has reloaded its files\n");
}

int run(int argc, char** argv) {
  std::string file = kServiceConfig;
  bool only_check = false;
  bool only_reload = false;
  bool only_discard = false;
  CLI::App app("One router of a Tallymesh network. SIGHUP reloads its configuration.", "tallyd");
  app.set_version_flag("--version", "tallyd " TALLYMESH_VERSION "\n" + wire::protocol_text(wire::kFeatures));
  app.add_option("-c,--config", file, "The configuration file")->capture_default_str();
  app.add_flag("--check", only_check, "Check the configuration, keys, certificate and this host, and exit");
  app.add_flag("--reload", only_reload, "Have the running router reload, and fail if it refuses");
  app.add_flag("--discard", only_discard,
               "Have this host discard packets for the mesh until the router starts, and exit")
      ->excludes("--check", "--reload");
  app.footer("Example:\n  tallyd --check --config mesh/routers/oslo/tallyd.yaml");
  try {
    app.parse(argc, argv);
    crypto::require_instructions();
    if (only_discard) {
      discard_until_started(file);
    } else if (only_reload) {
      reload(file, only_check);
    } else if (only_check) {
      check(file);
    } else {
      Daemon(file).run();
    }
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
