// The signed rounds of link probes on disk, for `tally evidence export`. Each direction of each link has a folder, and
// a quota of its own, so a neighbour can push out no rounds but those of its own link.
//
// Files are numbered, and not dated, so a wrong clock erases nothing. Each is written by one run of the router only, so
// a record that a loss of power has torn is the last of its file.
//
//   record:  length (4) | this router's time in ms (8) | a part of a ProbeEvidence
//
// A file's first record has the two certificates, and each later one a round.
#pragma once

#include <map>

#include "operator/files.h"
#include "wire/messages.pb.h"

namespace tallymesh {

// Throws BadInput if that is no router's name.
std::filesystem::path rounds_folder(const std::filesystem::path& state, const std::string& neighbor, bool is_outgoing);

class RoundFiles {
 public:
  struct Quota {
    size_t files = 64;
    size_t bytes_each = 1 << 20;  // together, some ten days
  };

  explicit RoundFiles(Quota quota) : quota_(quota) {}

  // It is durable on return. `certificates` has nothing else. Throws std::system_error.
  void add(const std::filesystem::path& folder, const pb::ProbeEvidence& certificates, const pb::ProbeRound& round,
           uint64_t time_ms);

 private:
  struct OpenFile {
    Descriptor file;
    std::string certificates;
    size_t bytes = 0;
  };

  Descriptor begin_file(const std::filesystem::path& folder) const;

  Quota quota_;
  std::map<std::filesystem::path, OpenFile> open_;  // by folder
};

struct StoredRounds {
  std::string evidence;  // a ProbeEvidence, of which nothing is verified
  size_t left_out = 0;   // later rounds, for want of room
};

// Those that the rounds of all links rest on, each once. From any thread.
std::vector<pb::Signed> certificates_of_rounds(const std::filesystem::path& state);

// From any thread. What cannot be read is missing.
StoredRounds read_rounds(const std::filesystem::path& folder, uint64_t from_ms, uint64_t until_ms,
                         size_t most_bytes = 8 << 20);

}  // namespace tallymesh
