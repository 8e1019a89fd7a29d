// The names of a lab's files.
#pragma once

#include <filesystem>
#include <string>

namespace tallymesh::lab {

// Where a lab is kept unless a folder is named.
inline constexpr const char* kDefaultLabFolder = "lab";

// Where one host keeps things. Both folders may be the same.
struct Folders {
  std::filesystem::path work;     // the routers' disks: what a loss of power should hit
  std::filesystem::path records;  // a scenario::RunFolder for this host's share, and the files below

  std::filesystem::path setup() const { return work / "lab.setup"; }
  std::filesystem::path memo() const { return work / "lab.memo"; }
  std::filesystem::path desk() const { return work / "lab.sock"; }
  std::filesystem::path router(const std::string& name) const { return work / "routers" / name; }
  std::filesystem::path config(const std::string& name) const { return router(name) / "tallyd.yaml"; }

  // So that a host whose work folder was emptied still knows its records to be of this run.
  std::filesystem::path spare_memo() const { return records / "lab.memo"; }
  std::filesystem::path beats() const { return records / "host.jsonl"; }
  std::filesystem::path counts() const { return records / "endpoints.jsonl"; }
  std::filesystem::path gaps() const { return records / "gaps.jsonl"; }
  std::filesystem::path samples(const std::string& name) const { return records / "routers" / name / "samples.jsonl"; }
  std::filesystem::path turns(const std::string& name) const { return records / "routers" / name / "turns.bin"; }
  std::filesystem::path output(const std::string& name) const { return records / "routers" / name / "tallyd.log"; }
};

}  // namespace tallymesh::lab
