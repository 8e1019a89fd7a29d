// A router's folder: what the lab installs there, and what it does to the state of one that has crashed.
#pragma once

#include "lab/pace.h"

namespace tallymesh::lab {

class Disk {
 public:
  Disk(const Setup& setup, const Folders& folders, RouterId router);

  // Writes the configuration, keys and certificate.
  void install(uint32_t generation, const Pace& pace) const;

  // As at a reboot: the router's mark goes, so it cannot prove its store whole.
  void lose_memory() const;
  // Keeps the state as it is now, for scenario::Disk::kOld.
  void remember() const;
  void spoil(scenario::Disk how, scenario::Dice dice) const;

 private:
  const Setup& setup_;
  RouterId router_;
  std::filesystem::path folder_;
  std::filesystem::path evidence_;
  std::filesystem::path mark_;
};

}  // namespace tallymesh::lab
