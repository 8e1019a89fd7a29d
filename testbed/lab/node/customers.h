// What stands in for a router's TUN device: background traffic is made and swallowed here, and the packets of
// streams cross a socket to and from their endpoints.
#pragma once

#include "daemon/daemon.h"
#include "lab/cue.h"
#include "lab/setup.h"
#include "lab/sockets.h"
#include "scenario/traffic.h"

namespace tallymesh::lab {

class Customers {
 public:
  Customers(const Setup& setup, RouterId self);

  void apply(const Cue& cue);

  // `elapsed` counts from the scenario's second 0.
  void begin(Duration elapsed);
  void offer_background(Daemon& daemon, Duration elapsed);
  void offer_streams(Daemon& daemon);
  void deliver(Bytes packet) const;
  uint64_t unoffered() const { return background_.unoffered(); }
  bool offers_anything() const { return has_background_ || !streams_.empty(); }

  // Of the streams that enter here, those whose route has changed since the last call.
  std::vector<pb::Route> new_routes(Router& router, double now);

 private:
  struct Stream {
    size_t index;
    Buffer sample;
    Route route;
  };

  const scenario::Plan& plan_;
  scenario::Background background_;
  bool has_background_;
  std::vector<Stream> streams_;
  UdpPort port_;
  Endpoint endpoints_;
};

}  // namespace tallymesh::lab
