#include "attack/rogue.h"

#include <algorithm>
#include "wire/report.h"

namespace tallymesh::attack {

class RogueRun::Puppet final : public Stage {
 public:
  Puppet(RogueRun& run, const scenario::Plan& plan, RouterId self)
      : run_(run), gang_(self), dice_(plan.secret("rogue")) {
    for (const RouterId rogue : run.rogues_) gang_.enlist({rogue, plan.key_seed(rogue), plan.certificate(rogue)});
  }

  bool on_transit(Insider& router, const wire::Packet& packet) override {
    Scene scene{router, gang_, dice_};
    return !run_.on_transit || run_.on_transit(scene, packet);
  }
  bool on_report(Insider& router, Bytes frame) override {
    Scene scene{router, gang_, dice_};
    const auto report = wire::Report::parse(frame);
    const bool is_own = report && report->route.egress() == gang_.self();
    return is_own || !run_.on_report || run_.on_report(scene, frame);
  }
  void on_statement(Insider&, Bytes, pb::Statement& statement) override {
    if (run_.on_statement && statement.has_upstream() && statement.has_downstream()) run_.on_statement(statement);
  }
  void on_summary(Insider&, pb::Summary& summary) override {
    summary.clear_lossy();  // as it withholds every record that hurts it
    if (run_.on_summary) run_.on_summary(summary);
  }
  void on_advertisement(pb::Advertisement& says) override {
    if (run_.on_advertisement) run_.on_advertisement(says);
  }
  bool on_control_in(Insider&, RouterId, pb::Control& message) override {
    if (message.has_testimony()) run_.testimonies_.push_back(message.testimony());
    return !run_.on_control_in || run_.on_control_in(message);
  }
  bool on_control_out(Insider&, RouterId, pb::Control& message) override {
    if (run_.on_control_out) run_.on_control_out(message);
    return !gang_.is_hurt_by(message.record());
  }
  void on_footer(RouterId to, wire::Footer& footer) override {
    if (run_.on_footer) run_.on_footer(to, footer);
  }
  void on_poll(Insider& router, Instant now) override {
    Scene scene{router, gang_, dice_, now};
    if (run_.on_poll) run_.on_poll(scene);
    if (run_.action_ && gang_.self() == run_.rogues_.front()) std::exchange(run_.action_, nullptr)(scene);
  }

 private:
  RogueRun& run_;
  Gang gang_;
  Dice dice_;
};

RogueRun::RogueRun(Route rogues, scenario::Scenario scenario)
    : rogues_(std::move(rogues)), simulation_(std::move(scenario), options()) {}

sim::Options RogueRun::options() {
  sim::Options options;
  options.stages = [this](const scenario::Plan& plan, RouterId router) {
    return std::ranges::count(rogues_, router) > 0 ? std::make_unique<Puppet>(*this, plan, router) : nullptr;
  };
  options.on_datagram = [this](RouterId from, RouterId to, Bytes) { return !on_datagram || on_datagram(from, to); };
  return options;
}

void RogueRun::act(const std::function<void(Scene&)>& action) {
  action_ = action;
  do wait(kPollPeriod);
  while (action_);
}

std::string RogueRun::send_packet(const Route& route, Duration age) {
  Buffer frame;
  act([&](Scene& scene) { EXPECT_TRUE(scene.router.send_frame(route[1], frame = seal_packet(scene, route, age))); });
  return std::string(as_text(wire::RouteHeader::parse(frame).value().bytes));
}

void RogueRun::ask(const std::string& header) {
  const RouterId next = wire::RouteHeader::parse(as_bytes(header)).value().route[1];
  act([&](Scene& scene) {
    pb::Statement statement = claim_of_passing(scene, next, header);
    statement.clear_took();
    statement.clear_passed();
    scene.send(next, open_trace(scene, header, statement));
  });
}

std::vector<pb::Statement> RogueRun::last_testimony() const {
  std::vector<pb::Statement> statements;
  if (testimonies_.empty()) return statements;
  for (const auto& envelope : testimonies_.back().statements())
    statements.push_back(wire::peek<pb::Statement>(envelope).value());
  return statements;
}

uint64_t RogueRun::drops(std::string_view name, const std::string& reason) {
  return (*router(name).counters().mutable_drops())[reason];
}

uint64_t RogueRun::rejects(std::string_view name, const std::string& reason) {
  return (*router(name).counters().mutable_rejects())[reason];
}

bool RogueRun::stream_passes(std::string_view name) {
  return std::ranges::count(simulation_.route_of_stream("acme"), id(name)) > 0;
}

Route route(std::initializer_list<std::string_view> names) {
  Route routers;
  for (const std::string_view name : names) routers.push_back(id(name));
  return routers;
}

Buffer seal_packet(Scene& scene, const Route& route, Duration age) {
  const Buffer payload(40);
  Buffer frame;
  wire::RouteHeader::put(frame, route, wire::run_id(scene.dice(), wire::Class::kOrdinary), 0,
                         wire::header_time(scene.router.mesh_time() - age));
  scene.seal(scene.key_shared_with(route.back()).value(), frame, payload);
  return frame;
}

pb::Control unsigned_advertisement(RouterId router, uint32_t serial) {
  pb::Advertisement says;
  says.set_router(number(router));
  says.set_serial(serial);
  pb::Signed envelope;
  envelope.set_body(says.SerializeAsString());
  return as_control(envelope);
}

}  // namespace tallymesh::attack
