// How much of a link a request is owed. It follows from signed requests and the link's certified capacity alone, so
// whoever is shown the rivals can work it out again, and no router is taken at its word.
#pragma once

#include "wire/messages.pb.h"
#include "wire/packet.h"

namespace tallymesh::steer {

struct Request {
  Route route;
  uint32_t slot = 0;
  Epoch epoch = 0;  // when it was made
  double bytes_per_second = 0;
  pb::Request::Reason reason = pb::Request::LOSING;
  pb::Signed envelope;

  // Empty if it is malformed. The signature is not checked.
  static std::optional<Request> read(const pb::Signed& envelope);

  RouterId ingress() const { return route.front(); }
  MeshTime until() const;
  // Requests that have this in common are one demand on a link.
  using Place = std::tuple<pb::Request::Reason, RouterId, uint32_t>;
  Place place() const { return {reason, ingress(), slot}; }
  bool crosses(RouterId from, RouterId to) const;
  // A slot holds one route, and takes one request a second.
  bool replaces(const Request& other) const;
  // Whether it may be cited against the other one, on that one's link from `hop`.
  bool is_rival_of(const Request& other, size_t hop) const;
};

// Bytes a second, of a link with that capacity (0 if it never congests). Stronger reasons go first, but leave a little
// for each weaker one. A reason's part is shared max-min fairly between ingresses, and an ingress's between its slots.
double share_of(const Request& request, std::span<const Request* const> rivals, uint64_t capacity_bps);

}  // namespace tallymesh::steer
