// The hashing and encryption of one batch of inputs, which a thread of the host does while another is in the router.
//
// All of it is pure functions of bytes and a key. The router takes a result only for the very bytes and key that it is
// about to use. Otherwise it does the work itself, and leaves a copy of its key here for the next batch. So whatever is
// missing or out of date costs time, and changes nothing.
//
//   in the router:  Router::header_into, on_packet for each of the customers' packets, header_into(nullptr)
//   outside:        work_on(datagrams)
//   in the router:  Router::on_datagrams, with those or some of them
//
// Batches must take the last step in the order of the first, and before the next poll.
#pragma once

#include "dataplane/forward/packet_work.h"
#include "dataplane/link/whole_trains.h"

namespace tallymesh {

class Prework {
 public:
  // A copy of a customer's packet, which the router then need not copy.
  Bytes keep(Bytes packet) { return packets_.keep(packet); }
  // The datagrams must stay until the router has had them.
  void work_on(wire::Datagrams datagrams) {
    packets_.encrypt();
    trains_.join(datagrams);
    packets_.forget_arrivals();
    for (const link::JoinedTrains::Train& train : trains_.all()) packets_.examine(train.content);
  }
  // Whether these bytes, which the router delivers, lie here and so last until the next batch.
  bool holds(Bytes packet) const { return packets_.holds(packet); }

 private:
  friend class Router;

  link::JoinedTrains trains_;
  forward::PacketWork packets_;
};

}  // namespace tallymesh
