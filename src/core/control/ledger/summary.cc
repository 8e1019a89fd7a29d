#include "control/ledger/summary.h"

#include <algorithm>

#include "base/limits.h"

namespace tallymesh::verdict {
namespace {

bool is_segment(const auto& ids) {
  const auto is_sound = [&](uint32_t id) { return wire::is_router_id(id) && std::ranges::count(ids, id) == 1; };
  return ids.size() >= 3 && std::cmp_less_equal(ids.size(), limits::kLongestSegment) &&
         std::ranges::all_of(ids, is_sound);
}

bool is_reverse(const auto& one, const auto& other) {
  return std::equal(one.begin(), one.end(), other.rbegin(), other.rend());
}

uint32_t entry(const auto& list, int share) { return share < list.size() ? list[share] : 0; }

}  // namespace

std::optional<Summary> Summary::read(const pb::Signed& envelope) {
  Summary summary;
  if (!summary.read_anew(envelope)) return std::nullopt;
  return summary;
}

bool Summary::read_anew(const pb::Signed& other) {
  if (other.body().size() > limits::kLargestBody || other.signature().size() != 64) return false;
  envelope.set_body(other.body());
  envelope.set_signature(other.signature());
  return wire::parse_exact(says, as_bytes(other.body())) && is_segment(says.route()) &&
         says.generations_size() == says.route_size();
}

bool Summary::is_signed_by(const wire::Certificate& certificate) const {
  return says.route(0) == number(certificate.id) && generation(0) == certificate.generation &&
         wire::is_signed_by(envelope, *pb::Summary::descriptor(), certificate.key);
}

Route Summary::route() const { return wire::route_of(says.route()); }

bool answers(const Summary& answer, const Summary& opening) {
  const pb::Summary& one = opening.says;
  const pb::Summary& other = answer.says;
  return !opening.is_answer() && other.after() == wire::digest_of(opening.envelope) &&
         is_reverse(one.route(), other.route()) && is_reverse(one.generations(), other.generations()) &&
         one.first() == other.first() && one.intervals() == other.intervals();
}

bool is_subset(const pb::Summary::Count& arrived, const pb::Summary::Count& sent) {
  for (int share = 0; share < std::max({arrived.packets_size(), arrived.sums_size(), sent.sums_size()}); ++share) {
    const uint32_t came = entry(arrived.packets(), share);
    const uint32_t went = entry(sent.packets(), share);
    if (came > went || (came == went && entry(arrived.sums(), share) != entry(sent.sums(), share))) return false;
  }
  return true;
}

std::optional<Route> contradict(const Summary& opening, const Summary& answer) {
  const bool is_outward = !is_subset(answer.says.arrived(), opening.says.sent());
  if (!is_outward && is_subset(opening.says.arrived(), answer.says.sent())) return std::nullopt;
  if (!answers(answer, opening) || opening.says.blind() || answer.says.blind()) return std::nullopt;
  return is_outward ? opening.route() : answer.route();
}

}  // namespace tallymesh::verdict
