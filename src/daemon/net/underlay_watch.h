// Runs underlay.h and train_trial.h for each neighbour, and puts what it finds into words.
//
//   size probe:  0x00 "size" | 2 * tag     | the datagram's size (2) | sender (2) | zeros
//   its answer:  0x00 "size" | 2 * tag + 1 | that size (2) | sender (2)
//
// The tag is 0, but in a trial of trains. Neither is authenticated: a forged one can only raise or hide an alarm, or
// change the size of one link's datagrams, or whether they leave in trains.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/pacing.h"
#include "daemon/net/train_trial.h"
#include "daemon/net/underlay.h"
#include "daemon/process.h"
#include "operator/daemon_config.h"

namespace tallymesh {

// Empty unless the kernel knows that datagrams of this size do not fit the way to that neighbour.
std::string check_mtu(const DaemonConfig& config, const std::string& name, size_t datagram_bytes);

// Or its answer. Neither is for the router.
bool is_size_probe(Bytes datagram);

// By its own word, whether it is a probe or for the router.
std::optional<RouterId> sender_named_in(Bytes datagram);

class UnderlayWatch {
 public:
  struct Callbacks {
    std::function<void(const std::string&)> raise_alarm;
    std::function<void(const Endpoint& neighbor, bool is_wanted)> use_small_datagrams;
  };

  UnderlayWatch(const DaemonConfig& config, RouterId self, UdpSocket& socket, Callbacks callbacks);

  // These four take only neighbours' addresses.
  void on_send(const Endpoint& to, size_t bytes, size_t datagrams = 1) { links_[to].sent.add(bytes, datagrams); }
  void on_receive(const Endpoint& from, size_t bytes, size_t datagrams) { links_[from].received.add(bytes, datagrams); }
  void on_probe(const Endpoint& from, Bytes datagram);
  void on_departure(const Endpoint& to, Duration wait);
  // Apart from on_probe, as another thread may then be sending.
  void answer_probes();

  // `repaired_bytes` is as Router's.
  void poll(Instant now, uint64_t repaired_bytes, const std::function<pb::Status()>& status);
  std::vector<UnderlayFault> faults() const;

 private:
  struct Traffic {
    uint64_t datagrams = 0;
    uint64_t bytes = 0;
    void add(size_t size, size_t count) { datagrams += count, bytes += size; }
  };
  struct Link {
    Traffic sent;  // these four count since the last poll
    Traffic received;
    std::array<size_t, 2> asked{};  // without a tag, and with one
    bool waited_in_kernel = false;
    uint64_t repaired = 0;
    uint64_t abandoned = 0;
    std::optional<SizeSearch> sizes;
    uint8_t probed_port = 0;         // of a bundle, whose members may differ
    std::vector<Endpoint> circuits;  // of its link: those that decide the size of datagrams
    RateWatch rate;
    TrainTrial trains;
    uint64_t repaired_at_doubt = 0;
    std::map<std::string, std::string> faults;  // by kind
  };

  // In the last second.
  struct Losses {
    uint64_t repairs = 0;
    bool has_abandoned = false;
  };

  struct Probe {
    size_t size = 0;
    uint8_t tag = 0;
    bool is_answer = false;
  };

  void doubt_trains(const pb::Status& status);
  void try_trains(Instant now);
  void send_trial(const Endpoint& to, uint8_t first_tag);
  void choose_source(const std::string& name, const Endpoint& endpoint);
  void look_at(const pb::Neighbor& neighbor, const Endpoint& endpoint, double seconds);
  Link& look_at_sizes(const std::string& name, const Endpoint& endpoint, const Losses& losses, bool is_in_use,
                      uint32_t source_ports);
  bool may_be_limited(const std::vector<Endpoint>& circuits) const;
  void note_rate(const pb::Neighbor& neighbor, Link& link);
  void queue_probe(const Destination& to, const Probe& probe);
  void send_probe(const Destination& to, const Probe& probe);
  void note(Link& link, const std::string& kind, const std::string& fault);

  const DaemonConfig& config_;
  RouterId self_;
  UdpSocket& socket_;
  Callbacks callbacks_;
  absl::flat_hash_map<Endpoint, Link> links_;
  std::vector<std::pair<Endpoint, Probe>> unsent_answers_;
  uint64_t repaired_bytes_ = 0;
  Ticker doubts_{20ms};  // trains that are lost must stop long before their repairs are given up
  bool has_news_of_trains_ = false;
  Instant polled_{};
};

}  // namespace tallymesh
