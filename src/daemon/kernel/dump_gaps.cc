#include "daemon/kernel/dump_gaps.h"

#include <linux/rtnetlink.h>

namespace tallymesh {

wire::Address last_address_in(const wire::Prefix& prefix) {
  wire::Address last = prefix.address;
  for (size_t bit = prefix.length; bit < 8 * last.size(); ++bit) last[bit / 8] |= 0x80 >> bit % 8;
  return last;
}

// IPv6 routes are listed in the order of their last addresses.
void DumpGaps::add_between(uint32_t table, const wire::Prefix& last, const std::optional<wire::Prefix>& next) {
  const bool is_ipv4 = wire::is_ipv4(last.address);
  const wire::Address end = last_address_in(next.value_or(wire::Prefix()));
  const auto may_be_skipped = [&](const wire::Prefix& wider) {
    return is_ipv4 ? wider.address == last.address : last_address_in(wider) <= end;
  };
  wire::Prefix gap = last;
  while (gap.length > (is_ipv4 ? 96 : 0)) {
    const wire::Prefix wider = wire::Prefix::covering(last.address, gap.length - 1);
    if (!may_be_skipped(wider) && (is_ipv4 || last_address_in(gap) >= end)) break;
    gap = wider;
  }
  add(table, gap);
}

void DumpGaps::add(uint32_t table, const wire::Prefix& gap) {
  gaps_.emplace(table, gap);
  lengths_[table][gap] = gap.length;
  if (table != RT_TABLE_LOCAL) in_any_table_[gap] = gap.address;  // that comes last, so each dump ends in a gap there
}

void DumpGaps::add(const DumpGaps& more) {
  for (const auto& [table, gap] : more.gaps_) add(table, gap);
}

bool DumpGaps::may_open_by(const wire::Prefix& deleted) const {
  const auto is_its_address = [&](const wire::Address& first) { return first == deleted.address; };
  return !wire::is_ipv4(deleted.address) || in_any_table_.any_match(deleted.address, is_its_address);
}

bool DumpGaps::may_hide(uint32_t table, const wire::Prefix& route) const {
  const auto gaps = lengths_.find(table);
  return gaps != lengths_.end() &&
         gaps->second.any_match(route.address, [&](uint8_t length) { return length <= route.length; });
}

DumpGaps DumpGaps::common_with(const DumpGaps& other) const {
  DumpGaps common;
  for (const auto& [one, another] : {std::pair{this, &other}, {&other, this}}) {
    for (const auto& [table, gap] : one->gaps_) {
      if (another->may_hide(table, gap)) common.add(table, gap);
    }
  }
  return common;
}

}  // namespace tallymesh
