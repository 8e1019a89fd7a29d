#include "daemon/kept_table.h"

#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <poll.h>
#include <sys/eventfd.h>

#include "daemon/log.h"
#include "daemon/netlink.h"

namespace tallymesh {
namespace {

constexpr int kRulesetNotificationBytes = 16 << 20;  // used only while they wait
constexpr int kTableRetryMilliseconds = 50;

Descriptor follow_ruleset(const std::string& purpose) {
  const std::string what = purpose + ", which needs CAP_NET_ADMIN and nftables";
  Descriptor socket(checked(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_NETFILTER), what));
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kRulesetNotificationBytes, sizeof(int));
  const sockaddr_nl group{.nl_family = AF_NETLINK, .nl_groups = 1 << (NFNLGRP_NFTABLES - 1)};
  checked(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&group), sizeof group), what);
  return socket;
}

// In each kind of message the table's name has the same number. Elements come and go by themselves.
bool changes_table(const nlmsghdr& message, std::string_view table) {
  const int type = NFNL_MSG_TYPE(message.nlmsg_type);
  if (type == NFT_MSG_NEWGEN || type == NFT_MSG_NEWSETELEM || type == NFT_MSG_DELSETELEM) return false;
  const auto stop_at_table = [](const nlattr* attribute, void* name) {
    const bool is_named = mnl_attr_get_type(attribute) == NFTA_TABLE_NAME &&
                          mnl_attr_get_str(attribute) == *static_cast<std::string_view*>(name);
    return is_named ? int{MNL_CB_STOP} : int{MNL_CB_OK};
  };
  return mnl_attr_parse(&message, sizeof(nfgenmsg), stop_at_table, &table) == MNL_CB_STOP;
}

}  // namespace

KeptTable::KeptTable(std::string name, std::string purpose)
    : name_(std::move(name)),
      purpose_(std::move(purpose)),
      notifications_(follow_ruleset(purpose_)),
      stop_(checked(::eventfd(0, EFD_CLOEXEC), purpose_)),
      thread_(&KeptTable::watch, this) {}

KeptTable::~KeptTable() {
  ::eventfd_write(stop_.get(), 1);
  thread_.join();
  try {
    set("");
  } catch (const std::exception& error) {
    write_log(LogLevel::warn, {{"event", "table_left"}, {"detail", error.what()}});
  }
}

void KeptTable::set(const std::string& rules) {
  const std::lock_guard lock(mutex_);
  if (rules != rules_ || is_damaged_) install(rules);
}

std::string KeptTable::run(const std::string& commands) {
  const std::lock_guard lock(mutex_);
  return nftables_.run(commands, purpose_);
}

// In the order in which a change passes them.
bool KeptTable::is_in_force() const {
  pollfd waiting{notifications_.get(), POLLIN};
  return ::poll(&waiting, 1, 0) == 0 && !is_in_doubt_;
}

void KeptTable::watch() {
  for (;;) {
    std::array<pollfd, 2> inputs{{{stop_.get(), POLLIN}, {notifications_.get(), POLLIN}}};
    ::poll(inputs.data(), inputs.size(), is_in_doubt_ ? kTableRetryMilliseconds : -1);
    if (inputs[0].revents != 0) return;
    const std::lock_guard lock(mutex_);
    is_in_doubt_ = true;
    is_damaged_ |= read_changes() != 0 && rules_.has_value();
    try {
      if (is_damaged_) install(rules_.value_or(""));
      is_in_doubt_ = false;
    } catch (const std::runtime_error&) {
      continue;  // if it lasts, the next set() says why
    }
  }
}

// To add the table first lets it be deleted, so that one transaction either makes or replaces it.
void KeptTable::install(const std::string& rules) {
  do {
    const uint16_t next = ruleset_generation() + 1;
    nftables_.run(fmt::format("add table inet {0}\ndelete table inet {0}\n{1}", name_, rules), purpose_);
    rules_ = rules;
    is_in_doubt_ = true;
    is_damaged_ = read_changes() != 1 && ruleset_generation() != next;  // either shows that only we have changed it
  } while (is_damaged_);
  is_in_doubt_ = false;
}

// How many transactions have changed the table. Empty if notifications were lost.
std::optional<size_t> KeptTable::read_changes() const {
  size_t ended = 0;
  bool is_changing = false;
  const auto count = [&](const nlmsghdr& message) {
    is_changing |= changes_table(message, name_);
    if (NFNL_MSG_TYPE(message.nlmsg_type) == NFT_MSG_NEWGEN) ended += std::exchange(is_changing, false);
  };
  Buffer bytes(32 << 10);
  for (bool is_whole = true;;) {
    const ssize_t size = ::recv(notifications_.get(), bytes.data(), bytes.size(), 0);
    if (size < 0 && errno != ENOBUFS) return is_whole ? std::optional(ended + is_changing) : std::nullopt;
    is_whole &= size >= 0;
    if (size > 0) visit_messages(Bytes(bytes).first(size), count);
  }
}

}  // namespace tallymesh
