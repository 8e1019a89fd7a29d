// Tells the ingresses whose packets are stranded at a link of this router, and passes other routers' notices on. Only
// routes that have packets there are told, so a silence costs in proportion to the traffic that it catches.
#pragma once

#include <functional>
#include <map>

#include "dataplane/count/context.h"
#include "wire/notice.h"

namespace tallymesh::forward {

class Notices {
 public:
  using OnArrival = std::function<void(const wire::Notice&)>;  // of one whose ingress this router is

  Notices(const count::Context& context, OnArrival on_arrival)
      : context_(context), on_arrival_(std::move(on_arrival)) {}

  // As link::Listener's.
  void on_stranded(Bytes frame);
  void on_frame(RouterId from, Bytes frame);
  // After the links have been polled, as they find the silences.
  void poll();

 private:
  struct Told {
    wire::RunId run;
    uint8_t position;
    Instant when;
  };

  void take_back_ended();
  void send_unsent();
  void heed_arrived();
  // Returns the link on which it now waits, if any.
  link::Link* pass_back(const wire::Notice& notice, size_t own_position);

  const count::Context& context_;
  OnArrival on_arrival_;
  std::map<RouterId, HashMap<Route, Told>> told_;  // by the silent neighbour
  std::vector<wire::Notice> unsent_;
  std::vector<wire::Notice> arrived_;  // until poll(), when no packet is still being sealed that a repeat could pass
  Ticker sweeps_{1s};
};

}  // namespace tallymesh::forward
