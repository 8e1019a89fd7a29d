#include "audit/judge.h"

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
  if (!verdict::are_comparable(earlier, later)) return "one end cannot remember packets, as if it had restarted";
  if (earlier.says.question() == pb::SURPLUS) return "";
  if (later.says.took() == 0) return excuse_for_loss(earlier, later, facts);
  // An age of 0 stands for a stamp from the future, so the crossing can only have been longer than it seems.
  // If the earlier router dropped its packet, the later one took another under the same stamp.
  const bool is_timed = earlier.says.took() == 1 && earlier.says.notes().empty() && later.says.took() == 1;
  const Duration crossing = (int64_t{later.says.age_ms()} - earlier.says.age_ms()) * 1ms;
  return is_timed && crossing > limits::kLongestCrossing ? "packets are held up" : "";
}

}  // namespace

bool leads_on(const pb::Statement& statement) { return statement.took() > 0 || statement.upstream().blind(); }

Findings judge(std::span<const Statement> statements, std::span<const RouterId> trail,
               const std::function<LinkFacts(RouterId, RouterId)>& facts_of) {
  Findings findings;
  for (size_t hop = 0; hop < statements.size(); ++hop) {
    const Statement& here = statements[hop];
    const bool has_next = hop + 1 < statements.size();
    const LinkFacts facts = hop + 1 < trail.size() ? facts_of(trail[hop], trail[hop + 1]) : LinkFacts{};
    if (!verdict::adds_up(here)) findings.accusations.push_back(statements.subspan(hop, 1));
    if (has_next && verdict::contradict(here, statements[hop + 1])) {
      findings.accusations.push_back(statements.subspan(hop, 2));
    } else if (facts.is_steady) {
      std::string_view why;
      if (has_next) why = excuse_between(here, statements[hop + 1], facts);
      if (!has_next && leads_on(here.says)) why = "traces go unanswered";
      if (!why.empty()) findings.excuses.push_back({hop, why, !has_next && here.says.busy()});
    }
  }
  return findings;
}

}  // namespace tallymesh::audit
