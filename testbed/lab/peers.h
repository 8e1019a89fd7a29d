// The other hosts of a lab, known by their beacons: the lab's clock, who has converged, and what has been decided.
// Nothing here is reliable or waited for once the run has begun, so a host may be lost or cut off at any time.
#pragma once

#include "crypto/fast.h"
#include "lab/clock.h"
#include "lab/director.h"
#include "lab/sockets.h"

namespace tallymesh::lab {

class Peers {
 public:
  Peers(const Setup& setup, HostIndex host, Director& director);

  // Asks those that have the lab's clock for that long, and believes the quickest answer. Empty if none came.
  std::optional<LabClock> ask_time(Duration patience);

  // Hears beacons, and sends this host's when it is due or has news.
  void exchange(const LabClock& clock, bool converged);

  bool all_converged() const;
  // By host; 0 for this one and for any that was never heard.
  const std::vector<double>& last_heard() const { return last_heard_; }
  int descriptor() const { return port_.descriptor(); }

 private:
  std::optional<pb::Beacon> hear();
  void send(HostIndex to, pb::Beacon beacon) const;
  void send_to_all(const pb::Beacon& beacon) const;
  void answer(const pb::Beacon& question, const LabClock& clock) const;

  const Setup& setup_;
  HostIndex host_;
  Director& director_;
  UdpPort port_;
  crypto::ShortMac mac_;
  std::set<HostIndex> converged_;
  std::vector<double> last_heard_;
  double next_beacon_ = 0;
  int decisions_told_ = 0;
};

}  // namespace tallymesh::lab
