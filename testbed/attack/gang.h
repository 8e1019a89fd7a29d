// All compromised routers, as one of them knows them: who they are, and the keys to speak for any of them.
#pragma once

#include <map>

#include "wire/packet.h"
#include "wire/signed.h"

namespace tallymesh::attack {

struct Member {
  RouterId id{};
  crypto::Secret key_seed{};
  pb::Signed certificate;
};

class Gang {
 public:
  struct Identity {
    crypto::SecretKey key;
    pb::Signed envelope;
    pb::Certificate certificate;
  };

  explicit Gang(RouterId self) : self_(self) {}
  void enlist(const Member& member);

  RouterId self() const { return self_; }
  const Identity& me() const { return members_.at(self_); }
  const std::map<RouterId, Identity>& members() const { return members_; }
  bool has(RouterId router) const { return members_.contains(router); }
  bool has(uint32_t router) const { return has(static_cast<RouterId>(router)); }

  pb::Signed sign(const google::protobuf::Message& message) const { return wire::sign(message, me().key); }

  // Of a route that crosses this router: the members in a row with it, and the router on either side.
  Route segment_of(const wire::RouteView& route) const;

  // True if the record would exclude a member, or a link of one.
  bool is_hurt_by(const pb::Record& record) const;
  // How many members have a certified link to this router.
  size_t neighbors_of(RouterId router) const;

 private:
  RouterId self_;
  std::map<RouterId, Identity> members_;
};

bool lists_link_to(const pb::Certificate& certificate, RouterId neighbor);

}  // namespace tallymesh::attack
