#include "control/audit/short_answer.h"

namespace tallymesh::audit {
namespace {

// Not the packets that were sent: an inner router weighs its overflow against those.
void for_each_mirrored_list(pb::Summary& answer, const pb::Summary& opening, auto visit) {
  if (!answer.has_sent() || !answer.has_arrived()) return;
  visit(1, *answer.mutable_sent()->mutable_sums(), opening.arrived().sums());
  visit(2, *answer.mutable_sent()->mutable_by_interval(), opening.arrived().by_interval());
  visit(4, *answer.mutable_arrived()->mutable_packets(), opening.sent().packets());
  visit(8, *answer.mutable_arrived()->mutable_sums(), opening.sent().sums());
  visit(16, *answer.mutable_arrived()->mutable_by_interval(), opening.sent().by_interval());
}

}  // namespace

std::string short_body(pb::Summary answer, const pb::Summary& opening) {
  int left_out = 0;
  for_each_mirrored_list(answer, opening, [&](int bit, auto& list, const auto& mirror) {
    if (!std::equal(list.cbegin(), list.cend(), mirror.begin(), mirror.end())) return;
    list.Clear();
    left_out |= bit;
  });
  answer.mutable_after()->assign(1, static_cast<char>(left_out));
  return answer.SerializeAsString();
}

void restore(verdict::Summary& answer, const verdict::Summary& opening) {
  const int left_out = as_bytes(answer.says.after())[0];
  for_each_mirrored_list(answer.says, opening.says, [&](int bit, auto& list, const auto& mirror) {
    if (left_out & bit) list = mirror;
  });
  answer.says.set_after(wire::digest_of(opening.envelope));
  answer.says.SerializeToString(answer.envelope.mutable_body());
}

}  // namespace tallymesh::audit
