// The arena with compromised routers that a test works by hand, for attacks that the scenario format does not list.
#pragma once

#include "attack/arena.h"
#include "attack/forgery.h"

namespace tallymesh::attack {

class RogueRun {
 public:
  RogueRun(std::string_view rogue, const Arena& arena) : RogueRun({id(rogue)}, arena.scenario()) {}
  // All have the same hooks, and the first one acts.
  RogueRun(Route rogues, scenario::Scenario scenario);

  // Any of these may be set, at any time. They mean what Stage's hooks and sim::Options::on_datagram mean.
  std::function<bool(Scene&, const wire::Packet&)> on_transit;
  std::function<bool(Scene&, Bytes)> on_report;
  std::function<void(pb::Statement&)> on_statement;
  // What a rogue sends by hand is in no count, so unless told otherwise it does not give itself away.
  std::function<void(pb::Summary&)> on_summary = [](pb::Summary& summary) {
    summary.set_blind(true);
    summary.set_counted_from(UINT32_MAX);
  };
  std::function<void(pb::Advertisement&)> on_advertisement;
  std::function<bool(const pb::Control&)> on_control_in;
  std::function<void(pb::Control&)> on_control_out;
  std::function<void(Scene&)> on_poll;
  std::function<void(RouterId to, wire::Footer&)> on_footer;
  std::function<bool(RouterId from, RouterId to)> on_datagram;

  // Lets the rogue act once, and 20 ms pass.
  void act(const std::function<void(Scene&)>& action);
  void wait(Duration time) { simulation_.run_until(simulation_.now() + time); }
  Duration now() const { return simulation_.now(); }

  // Sends a well-sealed packet from the rogue, and returns its route header.
  std::string send_packet(const Route& route, Duration age = 0s);
  // Opens a trace about it, and claims nothing.
  void ask(const std::string& header);
  // The statements of each testimony that has come, and those of the last one decoded.
  const std::vector<pb::Testimony>& testimonies() const { return testimonies_; }
  std::vector<pb::Statement> last_testimony() const;

  Router& router(std::string_view name) { return *simulation_.router(name); }
  uint64_t drops(std::string_view name, const std::string& reason);
  uint64_t rejects(std::string_view name, const std::string& reason);
  bool stream_passes(std::string_view name);
  Outcome finish() { return Outcome(simulation_.finish()); }

 private:
  class Puppet;
  sim::Options options();

  Route rogues_;
  std::function<void(Scene&)> action_;
  std::vector<pb::Testimony> testimonies_;
  sim::Simulation simulation_;
};

Route route(std::initializer_list<std::string_view> names);
// A packet with a fresh route header, sealed by the scene's router as a copy.
Buffer seal_packet(Scene& scene, const Route& route, Duration age = 0s);
pb::Control unsigned_advertisement(RouterId router, uint32_t serial);

}  // namespace tallymesh::attack
