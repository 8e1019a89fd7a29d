#include "daemon/firewall/locked_table.h"

#include <linux/netfilter/nf_tables.h>
#include <sys/socket.h>

namespace tallymesh {

LockedTable::LockedTable(const std::string& name, const std::string& purpose)
    : name_(name + " "),
      purpose_(purpose + ", which needs CAP_NET_ADMIN and nftables"),
      owner_(open_nftables(purpose_)),
      compiler_(purpose_) {}

bool LockedTable::set(const std::string& contents) {
  if (contents == contents_) return false;
  std::vector<NftMessage> compiled;
  if (!contents.empty()) compiled = compiler_.compile(contents);
  if (contents.empty() || contents_.empty() || !convert_to(compiled)) {
    std::vector<NftMessage> messages = compiled;
    if (!contents_.empty()) messages.insert(messages.begin(), NftMessage{NFT_MSG_DELTABLE});
    change(messages);
  }
  contents_ = contents;
  compiled_ = std::move(compiled);
  return true;
}

// New rules matter more than old notes, so a kernel that refuses this is given a new table.
bool LockedTable::convert_to(const std::vector<NftMessage>& compiled) try {
  change(conversion(compiled_, compiled));
  return true;
} catch (const std::runtime_error&) {
  return false;
}

uint64_t LockedTable::packets_counted_in(const std::string& chain) const {
  const std::lock_guard lock(mutex_);
  return read_packet_count(owner_, name_, chain, purpose_);
}

std::vector<Buffer> LockedTable::keys(const std::string& set) const {
  const std::lock_guard lock(mutex_);
  return read_keys(owner_, name_, set, purpose_);
}

void LockedTable::add(const std::string& set, const std::vector<Buffer>& keys) {
  std::vector<NftMessage> messages;
  messages.reserve(keys.size());
  for (const Buffer& key : keys) messages.push_back(about_elements(NFT_MSG_NEWSETELEM, set, key));
  if (!messages.empty()) change(messages);
}

void LockedTable::clear(const std::string& set) { change({about_elements(NFT_MSG_DELSETELEM, set)}); }

void LockedTable::replace(const std::string& set, const std::set<Buffer>& wanted) {
  std::set<Buffer> missing = wanted;
  std::vector<NftMessage> messages;
  for (const Buffer& key : keys(set)) {
    if (missing.erase(key) == 0) messages.push_back(about_elements(NFT_MSG_DELSETELEM, set, key));
  }
  for (const Buffer& key : missing) messages.push_back(about_elements(NFT_MSG_NEWSETELEM, set, key));
  if (!messages.empty()) change(messages);
}

// The kernel has answered, with the element or with an error, by the time that send() returns.
// The lock is not held if the question could not be sent.
std::unique_lock<std::mutex> LockedTable::ask_for(const std::string& set, const Buffer& key) const {
  std::unique_lock lock(mutex_, std::try_to_lock);
  const Buffer question = about_elements(NFT_MSG_GETSETELEM, set, key).about(name_);
  if (lock && ::send(owner_.get(), question.data(), question.size(), MSG_DONTWAIT) < 0) lock.unlock();
  return lock;
}

std::optional<bool> LockedTable::has(const std::string& set, const Buffer& key) const {
  const auto lock = ask_for(set, key);
  const int error = lock ? take_answer(owner_).value_or(EAGAIN) : EAGAIN;
  return error == 0 || error == ENOENT ? std::optional(error == 0) : std::nullopt;
}

std::optional<Buffer> LockedTable::value(const std::string& map, const Buffer& key) const {
  const auto lock = ask_for(map, key);
  return lock ? take_value(owner_) : std::nullopt;
}

void LockedTable::change(const std::vector<NftMessage>& messages) {
  const std::lock_guard lock(mutex_);
  commit(owner_, name_, messages, purpose_);
}

}  // namespace tallymesh
