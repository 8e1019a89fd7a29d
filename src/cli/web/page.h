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
};

// Answers GET only, until the process ends. Calls `on_listening` with the page's address. Throws BadInput.
void serve(incident::Mesh mesh, const ServerOptions& options, const std::function<void(std::string)>& on_listening);

}  // namespace tallymesh::web
