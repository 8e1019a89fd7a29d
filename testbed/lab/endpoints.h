// The senders and receivers of one host's streams. They live in the launcher, outside every router, on a thread of
// their own so that nothing the launcher does can delay a packet.
#pragma once

#include <mutex>
#include <thread>

#include "lab/clock.h"
#include "lab/log.h"
#include "lab/setup.h"
#include "lab/sockets.h"
#include "scenario/stream.h"

namespace tallymesh::lab {

class Endpoints {
 public:
  struct Sum {
    uint64_t sent = 0;
    uint64_t delivered = 0;
  };

  Endpoints(const Setup& setup, const Folders& folders, HostIndex host, LabClock clock, double started_at);

  void surge(scenario::CustomerId customer, double factor);
  void stop_sending();

  // Appends what was counted since the last call, by stream and second of sending, and returns its sum. The rows are
  // increments, so those of several hosts and of a host's several lives simply add up.
  Sum record();

 private:
  // One of a stream's counts by second, and how much of it has been recorded.
  struct Column {
    size_t stream;
    const char* name;
    const std::vector<uint64_t>* counted;
    std::vector<uint64_t> recorded;
  };

  struct Receiver {
    scenario::StreamChecker checker;
    std::optional<double> last_arrival;
  };

  void run(const std::stop_token& stop);
  void send();
  void receive();
  void note_arrival(size_t stream, Receiver& receiver);
  uint64_t record(Column& column, std::string& lines) const;

  const Setup& setup_;
  LabClock clock_;
  double started_at_;
  UdpPort port_;
  Log counts_;
  Log gaps_;
  std::mutex mutex_;
  bool is_sending_ = true;
  std::map<size_t, scenario::StreamSender> senders_;
  std::map<size_t, Receiver> receivers_;
  std::vector<Column> columns_;
  std::jthread thread_;
};

}  // namespace tallymesh::lab
