// `tally web` and `tally report`: the same page, for a running mesh and for a finished run.
#include "cli/commands.h"
#include "cli/incident/coverage.h"
#include "cli/output.h"
#include "cli/target.h"
#include "cli/web/page.h"

namespace tallymesh::cli {
namespace {

void serve(web::ServerOptions options, const Target& target) {
  web::check_options(options);  // before any router is waited for
  const incident::Mesh mesh = target.whole_mesh();
  incident::Inquiry inquiry(mesh.sample());
  // The page is wanted most when the routers are down, so it waits for them.
  if (const auto& silent = inquiry.gather().silent; !silent.empty()) print_warning(incident::silence_text(silent));
  options.title = target.lab_folder().empty() ? "mesh" : "lab";
  web::serve(mesh, options, [](const std::string& address) {
    print_line("The mesh is at " + address + " until Ctrl-C.");
    std::fflush(stdout);
  });
}

void add_web(CLI::App& app) {
  CLI::App* command =
      add_command(app, "web", "Serve a live, read-only map of the mesh and its verdicts", "tally web --port 8080");
  auto options = std::make_shared<web::ServerOptions>();
  command->add_option("--port", options->port, "0 takes any that is free")
      ->check(CLI::Range(0, 65535))
      ->capture_default_str();
  command->add_option("--bind", options->address, "Any but a loopback address needs --tls-cert and --users")
      ->type_name("ADDRESS")
      ->capture_default_str();
  // An empty name, as from a variable that is not set, must not pass for no option.
  const auto add_file = [&](const std::string& name, std::string& file, const std::string& purpose) {
    return command->add_option(name, file, purpose)->type_name("FILE")->check([](const std::string& given) {
      return given.empty() ? "name the file" : "";
    });
  };
  add_file("--users", options->users, "Ask for a login: lines of NAME:HASH, as `htpasswd -B` writes them");
  auto* certificate =
      add_file("--tls-cert", options->tls_certificate, "Serve HTTPS with this certificate chain, in PEM");
  add_file("--tls-key", options->tls_key, "Its private key, unless that is in the same file")->needs(certificate);
  command->callback([options, target = add_target(*command)] { serve(*options, *target); });
}

void add_report(CLI::App& app) {
  CLI::App* command =
      add_command(app, "report", "Write report.html again from a run's records", "tally report runs/first");
  auto folder = std::make_shared<std::string>();
  command->add_option("DIR", *folder, "The run's --out folder")->required();
  command->callback([folder] { print_line("Wrote " + web::write_report(*folder).string()); });
}

}  // namespace

void add_web_commands(CLI::App& app, int& /*status*/) {
  add_web(app);
  add_report(app);
}

}  // namespace tallymesh::cli
