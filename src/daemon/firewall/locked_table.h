// An nftables table that no other program can change, and that `nft flush ruleset` passes over (`flags owner`). It
// goes when this does, or the process.
//
// `nft list ruleset` saves a locked table too, and the kernel would refuse that whole file for it. So the table's name
// ends in a space. nft prints that, but cannot read it: the file makes another table, which goes when nft exits.
#pragma once

#include <mutex>
#include <optional>

#include "daemon/firewall/nftables.h"

namespace tallymesh {

// It waits for the kernel's locks, and throws std::runtime_error. All is for one thread, but has() and value().
class LockedTable {
 public:
  // Errors say that `purpose` could not be done.
  LockedTable(const std::string& name, const std::string& purpose);

  // Its sets and chains, or nothing if there is to be no such table. They replace the old ones at once, or not at all.
  // False if they are those that it has. What rules have noted in a set stays, if that set does.
  bool set(const std::string& contents);

  // By the rules of that chain, since the table was last replaced.
  uint64_t packets_counted_in(const std::string& chain) const;

  // The elements of a set, each as the kernel has it.
  std::vector<Buffer> keys(const std::string& set) const;
  void add(const std::string& set, const std::vector<Buffer>& keys);
  void clear(const std::string& set);
  // At once, and not at all if it has just those.
  void replace(const std::string& set, const std::set<Buffer>& wanted);
  // One question to the kernel, which never waits or throws. Empty if it cannot be asked now.
  std::optional<bool> has(const std::string& set, const Buffer& key) const;
  // The same of a map. It is also empty if there is no such element.
  std::optional<Buffer> value(const std::string& map, const Buffer& key) const;

 private:
  std::unique_lock<std::mutex> ask_for(const std::string& set, const Buffer& key) const;
  bool convert_to(const std::vector<NftMessage>& compiled);
  void change(const std::vector<NftMessage>& messages);

  std::string name_;
  std::string purpose_;
  std::string contents_;
  std::vector<NftMessage> compiled_;
  mutable std::mutex mutex_;  // for the socket: older kernels show elements to no other
  Descriptor owner_;
  TableCompiler compiler_;
};

}  // namespace tallymesh
