#include "daemon/net/socket_drops.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <sstream>
#include <utility>

#include "operator/files.h"

namespace tallymesh {
namespace {

// A line of names, and then one of values.
std::optional<uint64_t> ipv4_memory_errors() {
  std::vector<std::vector<std::string>> rows;
  std::istringstream lines(read_file_or_nothing("/proc/self/net/snmp"));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("Udp: ")) rows.push_back(absl::StrSplit(line, ' '));
  }
  if (rows.size() != 2) return std::nullopt;
  const size_t column = std::ranges::find(rows[0], "MemErrors") - rows[0].begin();
  uint64_t count = 0;
  return column < rows[1].size() && absl::SimpleAtoi(rows[1][column], &count) ? std::optional(count) : std::nullopt;
}

// A kernel without IPv6 has no such file.
uint64_t ipv6_memory_errors() {
  std::istringstream pairs(read_file_or_nothing("/proc/self/net/snmp6"));
  std::string name;
  for (uint64_t count = 0; pairs >> name >> count;) {
    if (name == "Udp6MemErrors") return count;
  }
  return 0;
}

}  // namespace

std::optional<uint64_t> udp_memory_errors() {
  const auto ipv4 = ipv4_memory_errors();
  return ipv4 ? std::optional(*ipv4 + ipv6_memory_errors()) : std::nullopt;
}

SocketDrops::Totals SocketDrops::count() {
  const Memory memory = kernel_.memory();
  note_fill(memory.used);
  const bool may_have_overflowed = std::exchange(may_have_been_full_, false);
  const uint32_t rise = memory.drops - std::exchange(drops_, memory.drops);
  if (rise > 0) (has_kernel_lacked_memory() || may_have_overflowed ? totals_.overflows : totals_.errors) += rise;
  return totals_;
}

bool SocketDrops::has_kernel_lacked_memory() {
  const auto before = std::exchange(memory_errors_, kernel_.memory_errors());
  return !memory_errors_ || memory_errors_ != before;
}

}  // namespace tallymesh
