// What a router says of the files that it runs with, and how that differs from those that `tally keygen` gives it.
// Their meaning is compared, so a comment or another line ending in tallyd.yaml makes no difference.
#pragma once

#include "operator/json.h"
#include "operator/mesh_file.h"

namespace tallymesh {

// The answer to the command `files`. It holds no secret.
Json describe_files(const DaemonConfig& running);

struct FileDifference {
  std::string file;
  std::string item;  // "link c1 cost", "customers acme"
  // Each has only the values that the other lacks.
  std::vector<std::string> runs;
  std::vector<std::string> wanted;
};

// `described` is that answer, which may be a liar's. Throws if it is malformed.
std::vector<FileDifference> compare_files(const Json& described, const MeshRouter& wanted);

}  // namespace tallymesh
