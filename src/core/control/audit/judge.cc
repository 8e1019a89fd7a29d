#include "control/audit/judge.h"

#include "base/limits.h"

namespace tallymesh::audit {
namespace {

using verdict::Statement;

// Why the packet ended at `up`, although `down` cannot bear it out.
std::string_view excuse_for_loss(const Statement& up, const Statement& down, LinkFacts facts) {
  const Duration age = up.says.age_ms() * 1ms;
  if (up.says.unsure() > 0) return "packets are lost on the wire, beyond repair";
  if (up.noted(pb::Statement::OVERFLOW) > 0 && !(facts.can_congest && down.says.upstream().saw_full())) {
    return "its queue drops packets while the link is not full";
  }
  if (up.noted(pb::Statement::UNROUTABLE) > 0) return "packets are dropped as unroutable while the link is up";
  if (up.noted(pb::Statement::REFUSED) > 0 && !facts.is_refusable) return "packets are refused on a sound route";
  if (up.noted(pb::Statement::EXPIRED) > 0 && up.says.took() == 1 && age > 0s && age < limits::kLifetime - 50ms) {
    return "packets are dropped as expired before their time";
  }
  return up.says.delivered() > 0 ? "packets are delivered before their egress" : "";
}

std::string_view excuse_between(const Statement& earlier, const Statement& later, LinkFacts facts) {
  if (!verdict::are_comparable(earlier, later)) {
    return facts.is_settled ? "one end cannot remember packets, as if it had restarted" : "";
  }
  if (earlier.says.question() == pb::SURPLUS) return "";
  if (later.says.took() == 0) return excuse_for_loss(earlier, later, facts);
  // An age of 0 stands for a route header from the future, so the crossing can only have been longer than it seems.
  // If the earlier router dropped its packet, the later one took another under the same route header.
  const bool is_timed = earlier.says.took() == 1 && earlier.says.notes().empty() && later.says.took() == 1;
  const Duration crossing = (int64_t{later.says.age_ms()} - earlier.says.age_ms()) * 1ms;
  return is_timed && crossing > limits::kLongestCrossing ? "packets are held up" : "";
}

}  // namespace

bool leads_on(const pb::Statement& statement) { return statement.took() > 0 || statement.upstream().blind(); }

std::vector<std::span<const Statement>> contradictions_in(std::span<const Statement> statements) {
  std::vector<std::span<const Statement>> found;
  for (size_t hop = 0; hop < statements.size(); ++hop) {
    if (!verdict::adds_up(statements[hop])) found.push_back(statements.subspan(hop, 1));
    if (hop + 1 < statements.size() && verdict::contradict(statements[hop], statements[hop + 1])) {
      found.push_back(statements.subspan(hop, 2));
    }
  }
  return found;
}

std::optional<Excuse> first_excuse(std::span<const Statement> statements, std::span<const RouterId> trail,
                                   const std::function<LinkFacts(RouterId, RouterId)>& facts_of) {
  for (size_t hop = 0; hop < statements.size() && hop + 1 < trail.size(); ++hop) {
    const LinkFacts facts = facts_of(trail[hop], trail[hop + 1]);
    const bool is_last = hop + 1 == statements.size();
    std::string_view why = is_last ? "" : excuse_between(statements[hop], statements[hop + 1], facts);
    if (is_last && leads_on(statements[hop].says)) why = "traces go unanswered";
    if (facts.is_steady && !why.empty()) return Excuse{hop, why};
  }
  return std::nullopt;
}

}  // namespace tallymesh::audit
