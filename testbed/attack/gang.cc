#include "attack/gang.h"

#include <algorithm>

namespace tallymesh::attack {

void Gang::enlist(const Member& member) {
  const auto certificate = wire::peek<pb::Certificate>(member.certificate).value_or(pb::Certificate());
  members_.insert_or_assign(member.id, Identity{crypto::SecretKey(member.key_seed), member.certificate, certificate});
}

Route Gang::segment_of(const wire::RouteView& route) const {
  size_t first = route.position_of(self_).value_or(0);
  size_t last = first;
  while (first > 0 && has(route[first])) --first;
  while (last + 1 < route.size() && has(route[last])) ++last;
  Route segment;
  for (size_t place = first; place <= last; ++place) segment.push_back(route[place]);
  return segment;
}

bool Gang::is_hurt_by(const pb::Record& record) const {
  if (const auto says = wire::peek<pb::Declaration>(record.declared().declaration()); says && record.has_declared()) {
    return says->state() != pb::Declaration::FREE &&
           std::ranges::any_of(says->segment(), [&](uint32_t router) { return has(router); });
  }
  const auto has_any = [&](const auto& routers) {
    return std::ranges::any_of(routers, [&](uint32_t router) { return has(router); });
  };
  for (const pb::Signed& envelope : record.accusation().summaries()) {
    if (has_any(wire::peek<pb::Summary>(envelope).value_or(pb::Summary()).route())) return true;
  }
  return has_any(record.finding().routers()) ||
         std::ranges::any_of(record.accusation().statements(), [&](const pb::Signed& envelope) {
           const auto statement = wire::peek<pb::Statement>(envelope);
           return statement && has(statement->signer());
         });
}

size_t Gang::neighbors_of(RouterId router) const {
  return std::ranges::count_if(members_,
                               [&](const auto& member) { return lists_link_to(member.second.certificate, router); });
}

bool lists_link_to(const pb::Certificate& certificate, RouterId neighbor) {
  return std::ranges::any_of(certificate.links(),
                             [&](const auto& link) { return link.neighbor() == number(neighbor); });
}

}  // namespace tallymesh::attack
