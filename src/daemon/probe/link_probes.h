// Joins control/probe to this host: its sockets, its disk and its alarms. It asks the router only who the neighbours
// are, and tells it nothing. A router whose links nobody probes opens no socket and starts no thread for it.
#pragma once

#include <asio/io_context.hpp>
#include <set>

#include "daemon/probe/probe_desk.h"
#include "daemon/probe/probe_sockets.h"
#include "daemon/process.h"
#include "operator/daemon_config.h"
#include "router/probed_circuit.h"
#include "router/router.h"

namespace tallymesh {

class LinkProbes {
 public:
  struct Callbacks {
    std::function<void(const std::string&)> raise_alarm;
    std::function<uint64_t()> socket_drops;  // as Host's
  };

  LinkProbes(asio::io_context& io, const DaemonConfig& config, const Router& router, Callbacks callbacks);
  ~LinkProbes();

  // One for which wire::LinkProbe::is_one holds, in the name of a neighbour.
  void on_datagram(Bytes datagram);
  void poll(Instant now);
  void describe(ProcessStatus& process) const;

 private:
  class Way;
  using Key = std::pair<RouterId, uint8_t>;  // a neighbour, and a circuit

  // It outlasts a change of the circuit's terms.
  struct Record {
    probe::Count total;
    std::string fault;  // empty if there is none
    std::string hops;
    Instant weighed{};
    std::optional<std::string> alarmed_hops;  // empty unless the log has this fault
    Instant next_alarm{};
  };

  void review();
  void review(const wire::Certificate& own, Key key, std::map<Key, std::unique_ptr<Way>>& before);
  std::optional<probe::Sender::Terms> terms_for(const wire::Certificate& own, Key key) const;
  void on_round(const Way& way, const pb::ProbeRound& signatures, probe::Round round);
  void on_finding(const std::string& circuit, const std::string& direction, const probe::Finding& finding);

  asio::io_context& io_;
  const DaemonConfig& config_;
  const Router& router_;
  Callbacks callbacks_;
  crypto::SecretKey key_;
  std::filesystem::path folder_;
  Instant now_{};
  uint64_t pauses_ = 0;
  Ticker reviews_{1s};
  Ticker looks_{10ms};
  ProbeSockets sockets_;
  std::map<Key, std::unique_ptr<Way>> ways_;
  std::set<Key> called_;                   // by a datagram, and without a way yet
  std::map<std::string, Record> records_;  // by circuit_name()
  std::optional<ProbeDesk> desk_;
};

}  // namespace tallymesh
