#include "cli/web/prefixes.h"

#include "cli/incident/signed_map.h"

namespace tallymesh::web {
namespace {

constexpr size_t kMostPrefixesAdded = 100'000;  // 2 MB, in a view that is sent every second

}  // namespace

void Prefixes::fetch(const std::vector<uint32_t>& routers, const incident::Mesh& mesh,
                     const incident::Accounts& accounts) {
  if (routers.empty() || accounts.heard.empty()) return;
  const auto& key = accounts.scrutiny->key;
  const auto take = [&](const Json& reply) {
    const auto certificate = wire::Certificate::read(incident::signed_in(reply.at("certificate")));
    if (!certificate || (key && !certificate->is_signed_by(*key))) return false;
    known_[{number(certificate->id), certificate->serial}] =
        incident::names_of(wire::peek<pb::Certificate>(certificate->envelope).value().prefixes());
    return true;
  };
  const incident::Mesh one = mesh.only({accounts.heard[turn_++ % accounts.heard.size()].name});
  std::ignore = one.ask([&](const incident::Contact& contact) {  // the list stays marked as cut
    incident::ask_for_advertisements(contact.client, routers, take);
    return Json();
  });
}

void Prefixes::complete(pb::Status& map, const incident::Mesh& mesh, const incident::Accounts& accounts) {
  std::map<Edition, pb::KnownRouter*> wanted;
  std::vector<uint32_t> missing;
  for (pb::KnownRouter& router : *map.mutable_routers()) {
    if (!router.has_more_prefixes_in()) continue;
    const Edition edition(router.id(), router.more_prefixes_in());
    wanted[edition] = &router;
    if (!known_.contains(edition)) missing.push_back(router.id());
  }
  fetch(missing, mesh, accounts);
  std::erase_if(known_, [&](const auto& one) { return !wanted.contains(one.first); });
  size_t room = kMostPrefixesAdded;
  for (const auto& [edition, prefixes] : known_) {
    if (prefixes.size() > room) continue;
    room -= prefixes.size();
    wanted[edition]->mutable_prefixes()->Assign(prefixes.begin(), prefixes.end());
    wanted[edition]->clear_more_prefixes_in();
  }
}

}  // namespace tallymesh::web
