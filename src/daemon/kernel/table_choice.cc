#include "daemon/kernel/table_choice.h"

#include <fmt/format.h>

#include "operator/endpoint.h"

namespace tallymesh {
namespace {

constexpr auto kRefusalAlarmSpacing = 60s;
constexpr auto kLongestPauseOfAFlow = 2s;  // twice the life of a note

}  // namespace

void TableChoice::on_turn(Instant now, uint64_t reads) {
  age_.on_turn(now, reads);
  log_.set_oldest_packet(age_.since());
}

void TableChoice::on_read() {
  may_have_policy_ = routes_.has_other_tables() || log_.are_rules_unread() || log_.had_rule_for_other_table();
  was_behind_ = may_have_policy_ && is_behind_();
}

void TableChoice::on_tun_emptied() {
  std::tie(seen_changes_, last_read_in_doubt_) = std::pair(routes_.changes(), 0);
  age_.on_emptied();
}

bool TableChoice::choose(Instant now, Bytes packet, uint64_t read) {
  if (read == admitted_read_ && seen_changes_ == routes_.changes()) return true;  // the kernel routed them as one
  admitted_read_ = 0;
  chosen_.clear();
  const auto header = wire::IpHeader::parse(packet);
  if (!header) return true;  // the router counts it
  admitted_ = *header;
  KernelRoutes::Answers answers = routes_.answers(*header);
  if (answers.empty()) answers.push_back({header->destination});
  const bool is_changing = may_be_older_than_a_change(read) || was_behind_;
  // To look up notes that are too old would keep the device's queue long, and so all later ones too old as well.
  if (log_.has_every_note()) chosen_ = by_the_notes(packet, answers);
  if (!chosen_.empty()) add_fallbacks(packet, answers);
  const bool is_noted = log_.has_every_note();
  if (!chosen_.empty() && is_noted) {
    admitted_read_ = read;
    return true;
  }
  chosen_.clear();
  ++refused_;
  if (!is_changing && is_noted && is_cause_for_alarm(now, packet, answers)) raise_alarm(now, *header);
  return false;
}

// A key that has just moved may have gone to a next hop that the copy lacks. So has one with none of the copy's.
wire::NextHops TableChoice::by_the_notes(Bytes packet, const KernelRoutes::Answers& answers) const {
  wire::NextHops chosen;
  for (const NextHopLog::Key& key : NextHopLog::keys_of(packet, admitted_)) {
    const auto is_taken = [&](const wire::Address& hop) { return log_.has(key, hop).value_or(false); };
    const auto has_one_taken = [&](const wire::NextHops& hops) { return std::ranges::any_of(hops, is_taken); };
    if (!chosen.empty() && std::ranges::none_of(answers, has_one_taken)) return {};
    if (chosen.empty() && !log_.has_moved(key).value_or(true)) chosen = common_to_those_taken(key, answers);
  }
  return chosen;
}

// A flow that has only moved is none, unless it goes on doing so with no change of route.
bool TableChoice::is_cause_for_alarm(Instant now, Bytes packet, const KernelRoutes::Answers& answers) {
  if (std::exchange(changes_at_refusal_, routes_.changes()) != routes_.changes()) first_refusal_ = now;
  if (now - first_refusal_ > kLongestPauseOfAFlow) return true;
  const auto is_in_doubt = [&](const NextHopLog::Key& key) { return common_to_those_taken(key, answers).empty(); };
  return answers.size() > 1 && std::ranges::all_of(NextHopLog::keys_of(packet, admitted_), is_in_doubt);
}

bool TableChoice::may_be_older_than_a_change(uint64_t read) {
  if (std::exchange(seen_changes_, routes_.changes()) != routes_.changes())
    last_read_in_doubt_ = read + Tun::kQueuePackets;
  return read <= last_read_in_doubt_;
}

// The packet came by one of the tables whose next hops were taken, so a next hop that they all have is right for it.
wire::NextHops TableChoice::common_to_those_taken(const NextHopLog::Key& key,
                                                  const KernelRoutes::Answers& answers) const {
  std::optional<wire::NextHops> common;
  for (const wire::NextHops& hops : answers) {
    std::optional<bool> is_taken = false;
    for (size_t hop = 0; hop < hops.size() && is_taken == false; ++hop) is_taken = log_.has(key, hops[hop]);
    if (!is_taken) return {};
    if (!*is_taken) continue;
    if (!common) common = hops;
    const auto is_missing = [&](const wire::Address& hop) { return std::ranges::count(hops, hop) == 0; };
    common->erase(std::remove_if(common->begin(), common->end(), is_missing), common->end());
  }
  return common.value_or(wire::NextHops());
}

// Its own table may have more next hops than those that are right by any. They come last, so that no flow moves while
// its egress works.
void TableChoice::add_fallbacks(Bytes packet, const KernelRoutes::Answers& answers) {
  const auto has_all = [this](const wire::NextHops& hops) {
    return std::ranges::all_of(chosen_, [&](const wire::Address& hop) { return std::ranges::count(hops, hop) > 0; });
  };
  const auto has_more = [&](const wire::NextHops& hops) { return hops.size() > chosen_.size() && has_all(hops); };
  const auto may_be_its_own = [&](uint32_t table) {
    return table == kAnyTable || has_all(routes_.answer_of(table, admitted_));
  };
  if (std::ranges::none_of(answers, has_more)) return;
  const auto table = log_.table_of(packet, admitted_, may_be_its_own);
  const wire::NextHops own = table ? routes_.answer_of(*table, admitted_) : wire::NextHops();
  if (!has_more(own)) return;
  for (const wire::Address& hop : own) {
    if (std::ranges::count(chosen_, hop) == 0) chosen_.push_back(hop);
  }
}

void TableChoice::raise_alarm(Instant now, const wire::IpHeader& header) {
  if (now < next_alarm_) return;
  next_alarm_ = now + kRefusalAlarmSpacing;
  alarm_(fmt::format(
      "packets from {} to {} are dropped: this host has several routing tables, and it cannot be told by which "
      "they came into the mesh. Let one table serve each pair of addresses; see 'ip rule'",
      to_text(header.source), to_text(header.destination)));
}

wire::NextHops TableChoice::next_hops(const wire::IpHeader& header) {
  if (!routes_.has_other_tables()) return routes_.next_hops(header);
  const KernelRoutes::Answers answers = routes_.answers(header);
  if (answers.empty()) return {};
  const bool is_admitted = header.source == admitted_.source && header.destination == admitted_.destination;
  return answers.size() > 1 && is_admitted && !chosen_.empty() ? chosen_ : answers.front();
}

}  // namespace tallymesh
