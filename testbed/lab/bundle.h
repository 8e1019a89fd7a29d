// All that one host of a lab needs, in a folder that can be copied to any x86-64 Linux with a C library as recent:
//
//   start        sh start [--work DIR] [--out DIR]    plays this host's share; run it again to rejoin
//   lab.setup    the scenario and every host's address. All keys follow from it, so they protect nothing real
//   bin/, lib/   tally, tally-lab, tallyd-lab and the shared libraries that they need
#pragma once

#include "lab/setup.h"

namespace tallymesh::lab {

// The UDP payload that fits a packet of this size between these hosts.
size_t datagram_bytes_for(size_t mtu, const std::vector<Endpoint>& hosts);

// Writes folder/host0, folder/host1 and so on. They share their large files as hard links.
void write_bundles(const Setup& setup, const std::filesystem::path& folder);

}  // namespace tallymesh::lab
