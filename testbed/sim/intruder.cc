#include "sim/intruder.h"

#include "operator/json.h"
#include "sim/clock.h"

namespace tallymesh::sim {
namespace {

std::string_view customer_name(const scenario::Plan& plan, Bytes packet) {
  const auto customer = scenario::customer_of(packet);
  if (!customer || static_cast<size_t>(*customer) >= plan.customers().size()) return "other";
  return plan.customers()[static_cast<size_t>(*customer)];
}

scenario::HarmRow harm_row(const std::string& line) {
  const Json json = Json::parse(line);
  return {json.at("t"), json.at("router"), json.at("packets"), json.at("routes"), json.at("customers")};
}

}  // namespace

Intruder::Intruder(const scenario::Plan& plan, RouterId router, const std::vector<uint32_t>& generations)
    : recorder_(
          plan.topology()[router].name, [&](RouterId of) { return plan.key_seed(of, generations.at(number(of))); },
          [this](const std::string& line) { harm_.push_back(harm_row(line)); }),
      attacker_({.self = router,
                 .seed = plan.secret("attacker", number(router)),
                 .customer_of = [&](Bytes packet) { return customer_name(plan, packet); },
                 .on_harm =
                     [this, &plan](const wire::Packet& packet) {
                       recorder_.record(packet, customer_name(plan, packet.payload), now_);
                     }}) {}

void Intruder::set_time(Duration now) {
  now_ = unix_seconds(now);
  recorder_.poll(now_);
}

std::vector<scenario::HarmRow> Intruder::take_harm() {
  recorder_.flush();
  return std::exchange(harm_, {});
}

}  // namespace tallymesh::sim
