#include "sim/intruder.h"

#include "operator/json.h"
#include "sim/clock.h"

namespace tallymesh::sim {
namespace {

scenario::HarmRow harm_row(const std::string& line) {
  const Json json = Json::parse(line);
  return {json.at("t"), json.at("router"), json.at("packets"), json.at("routes"), json.at("customers")};
}

}  // namespace

Intruder::Intruder(const scenario::Plan& plan, RouterId router, const std::vector<uint32_t>& generations)
    : oracle_(
          [&](RouterId of) { return plan.key_seed(of, number(of) < generations.size() ? generations[number(of)] : 1); },
          [&](Bytes packet) { return plan.owner_of(packet); }, kFirstBoot),
      harm_recorder_(plan.topology()[router].name, oracle_,
                     [this](const std::string& line) { harm_.push_back(harm_row(line)); }),
      transit_recorder_(plan.topology()[router].name,
                        [this](const std::string& line) { transit_.push_back(Json::parse(line)); }),
      attacker_({.self = router,
                 .seed = plan.secret("attacker", number(router)),
                 .owner_of = [this](const wire::Packet& packet) { return oracle_.owner_of(packet); },
                 .on_harm = [this](const wire::Packet& packet) { harm_recorder_.record(packet, now_); },
                 .on_crossing = [this](const attack::Crossing& crossing) { transit_recorder_.record(crossing, now_); },
                 .on_boot = [this](RouterId egress, BootId boot) { oracle_.on_boot(egress, boot); }}) {}

void Intruder::set_time(Duration now) {
  now_ = unix_seconds(now);
  harm_recorder_.poll(now_);
}

void Intruder::add_to(scenario::Records& records) {
  harm_recorder_.flush();
  transit_recorder_.flush();
  std::ranges::move(harm_, std::back_inserter(records.harm));
  std::ranges::move(transit_, std::back_inserter(records.transit));
}

}  // namespace tallymesh::sim
