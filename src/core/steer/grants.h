// The reservations that pass through this router. A request goes out along its route, and a grant comes back. A grant
// is nobody's promise: it only shows the rivals, if any, for whose sake the request gets less than it asked.
//
// Silence grants everything. So to withhold a request or a grant only makes the next correct router refuse reserved
// packets, and the summaries count that against the segment like any other loss of them.
//
// No router may admit what a later one will refuse, or a faulty ingress could make correct ones lose reserved packets.
// So a rate rises at the egress's end first, and falls at the ingress's end first.
#pragma once

#include <map>
#include <set>

#include "steer/shares.h"
#include "tally/context.h"

namespace tallymesh::steer {

class Grants {
 public:
  struct Held {
    Request request;
    Instant heard;
    double owed;              // bytes a second: the least share that anyone has shown so far
    uint32_t generation = 0;  // of the key that signed it
    pb::Grant cause{};
    bool is_answered = false;      // by the next router
    std::optional<double> told{};  // to the router before
    double admitted = 0;
    std::vector<std::pair<Instant, double>> cuts{};  // that are still to be made, in order
  };

  explicit Grants(tally::Context& context) : context_(context) {}

  // `from` is this router for its own requests.
  void on_request(RouterId from, const pb::Signed& envelope);
  void on_grant(RouterId from, const pb::Grant& grant);
  // The neighbour may have forgotten, or missed, what it was sent.
  void on_session_opened(RouterId neighbor);
  void on_link_up(RouterId neighbor);
  // Its key was replaced. Others could not check its requests, and would reject every grant that cited them.
  void forget(RouterId ingress);
  // When the clock is stepped: a request from what is now the future would be admitted here, and refused further on.
  void clear();
  void poll();

  // Polices a reserved packet by its stamp's time, so that delay and bunching on the way change nothing.
  bool admits(const wire::Packet& packet);
  // So many came at once that this one may grow too old in a later queue, through no fault of that router.
  bool is_bunched(const wire::Packet& packet) const;
  // Whether a packet of that size would be admitted now, and its reservation is less far ahead of its rate than this.
  bool has_room(const Route& route, size_t payload_bytes, Duration ahead) const;
  // The latest request for that route got less than it asked.
  bool is_cut(const Route& route) const;

  // The latest request for each route that has been granted anything.
  std::vector<const Held*> all() const;

 private:
  // A renewal overlaps the request before it, and shares its token bucket.
  struct Reservation {
    size_t position;
    std::vector<Held> held{};
    double due = 0;      // the stamp time, in seconds, at which all that was admitted is paid for (ITU-T I.371's GCRA)
    double sent_by = 0;  // the same by the time of arrival

    double rate_at(MeshTime stamped) const;
    RouterId next() const { return held.front().request.route[position + 1]; }
  };

  // Null unless it is genuine. It may be given by name only.
  const Request* recall(const pb::Signed& envelope);
  void lower(Held& held, size_t hop, std::span<const Request* const> rivals) const;
  void share_link(RouterId next);
  bool can_begin(const Reservation& reservation, const Held& held) const;
  void tend(Reservation& reservation, Held& held);
  void pass_on(const Reservation& reservation, const Held& held);
  void tell(const Held& held, size_t position);

  tally::Context& context_;
  std::map<Route, Reservation> reservations_;
  std::set<RouterId> to_share_;                                 // next routers whose links have new requests
  std::map<std::string, Request> verified_;                     // by name
  std::map<std::pair<RouterId, std::string>, MeshTime> cited_;  // what each neighbour knows by name, and until when
  Ticker sweeps_{1s};
};

}  // namespace tallymesh::steer
