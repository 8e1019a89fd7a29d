// An nftables table that is put back whenever another program has changed or flushed it.
//
// The kernel could lock it instead (`flags owner`). But `nft list ruleset` saves a locked table too, and then nothing
// in that file loads: a restart of the host's firewall would leave it with none of its own rules.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <thread>

#include "daemon/nftables.h"
#include "operator/files.h"

namespace tallymesh {

// For any thread. Only is_in_force() never waits for the kernel's locks.
class KeptTable {
 public:
  // Of the family `inet`. Errors say that `purpose` could not be done. Throws std::system_error.
  KeptTable(std::string name, std::string purpose);
  // Deletes it. After a crash it stays until the next start.
  ~KeptTable();

  // The commands that make it, or none if there is to be no such table. Throws, and then the old ones stay.
  void set(const std::string& rules);
  // As Nftables::run, for commands that list it or change the elements of its sets.
  std::string run(const std::string& commands);

  // False from any change of the ruleset until that has been read, and undone if need be. It takes a system call.
  bool is_in_force() const;
  const std::string& name() const { return name_; }

 private:
  void watch();
  void install(const std::string& rules);
  std::optional<size_t> read_changes() const;

  std::string name_;
  std::string purpose_;
  Descriptor notifications_;
  Descriptor stop_;
  std::mutex mutex_;  // for the next three, and for reading notifications
  Nftables nftables_;
  std::optional<std::string> rules_;
  bool is_damaged_ = false;
  std::atomic<bool> is_in_doubt_ = false;
  std::thread thread_;
};

}  // namespace tallymesh
