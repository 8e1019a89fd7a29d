// The page as one file with nothing to fetch: written beside a run's records, or served for a running mesh.
#pragma once

#include "cli/incident/mesh.h"

namespace tallymesh::web {

std::string page_showing(const Json& view);

// Writes report.html into the folder, from the records there, and returns its path. Throws BadInput.
std::filesystem::path write_report(const std::filesystem::path& run_folder);

struct ServerOptions {
  std::string address = "127.0.0.1";
  int port = 7476;  // 0 for any that is free
  std::string title;
  // A login and TLS. Each is off without its files, which only the operator can make, and that spares a look at the
  // page on one's own host the need for them. Any other address needs both. See journal/decisions/page-login.md.
  std::string users;
  std::string tls_certificate;
  std::string tls_key;  // if empty, it is in the certificate's file
};

// Throws BadInput if a file is wrong, or strangers could read the page.
void check_options(const ServerOptions& options);

// Answers GET only, until the process ends. Calls `on_listening` with the page's address. Throws BadInput.
void serve(incident::Mesh mesh, const ServerOptions& options, const std::function<void(std::string)>& on_listening);

}  // namespace tallymesh::web
