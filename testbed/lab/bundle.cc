#include "lab/bundle.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <regex>

#include "lab/process.h"
#include "operator/files.h"

namespace tallymesh::lab {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStartScript = R"sh(#!/bin/sh
# Plays host {0}'s share of the lab, at {1}. Run it again after a crash or a loss of power, and it rejoins.
# Usage: sh start [--work DIR] [--out DIR] [--not-before UNIX_SECONDS]
here=$(cd "$(dirname "$0")" && pwd)
LD_LIBRARY_PATH="$here/lib" exec "$here/bin/tally" lab host "$here" --index {0} "$@"
)sh";

// Asks the dynamic loader, as ldd does. The C library stays behind: it works only with the loader of its own host.
std::vector<fs::path> libraries_of(const fs::path& program) {
  const std::string quoted = "'" + std::regex_replace(program.string(), std::regex("'"), R"('\'')") + "'";
  const std::unique_ptr<FILE, decltype(&pclose)> listing(popen(("LD_TRACE_LOADED_OBJECTS=1 " + quoted).c_str(), "r"),
                                                         pclose);
  const std::regex entry(R"(=> (/.*) \(0x)");
  const std::regex c_library(R"(lib(c|m|dl|rt|pthread|resolv)\.so.*)");
  std::vector<fs::path> libraries;
  for (std::array<char, 4096> line{}; listing && fgets(line.data(), line.size(), listing.get());) {
    std::cmatch match;
    if (!std::regex_search(line.data(), match, entry)) continue;
    const fs::path library = match.str(1);
    if (!std::regex_match(library.filename().string(), c_library)) libraries.push_back(library);
  }
  return libraries;
}

void add_programs(const fs::path& bundle) {
  fs::create_directories(bundle / "bin");
  fs::create_directories(bundle / "lib");
  for (const char* name : {"tally", "tally-lab", "tallyd-lab"}) {
    fs::copy_file(program_folder() / name, bundle / "bin" / name);
    for (const fs::path& library : libraries_of(program_folder() / name)) {
      fs::copy_file(library, bundle / "lib" / library.filename(), fs::copy_options::skip_existing);
    }
  }
}

}  // namespace

size_t datagram_bytes_for(size_t mtu, const std::vector<Endpoint>& hosts) {
  constexpr size_t kUdp = 8, kIpv4 = 20, kIpv6 = 40;
  return mtu - kUdp - (std::ranges::all_of(hosts, wire::is_ipv4, &Endpoint::address) ? kIpv4 : kIpv6);
}

void write_bundles(const Setup& setup, const fs::path& folder) {
  const auto bundle_of = [&](HostIndex host) { return folder / fmt::format("host{}", host); };
  for (HostIndex host = 0; host < setup.hosts(); ++host) {
    const fs::path bundle = bundle_of(host);
    for (const char* part : {"bin", "lib"}) fs::remove_all(bundle / part);
    setup.save(Folders{.work = bundle}.setup());
    write_file(bundle / "start", fmt::format(kStartScript, host, setup.beacon_port(host).text()));
    fs::permissions(bundle / "start", fs::perms::owner_exec, fs::perm_options::add);
    if (host == 0) {
      add_programs(bundle);
      continue;
    }
    for (const char* part : {"bin", "lib"}) {
      fs::copy(bundle_of(0) / part, bundle / part, fs::copy_options::recursive | fs::copy_options::create_hard_links);
    }
  }
}

}  // namespace tallymesh::lab
