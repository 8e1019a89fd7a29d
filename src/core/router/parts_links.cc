// What a router does as its links come and go, and what the map says of their hold-downs.
#include "router/parts.h"
#include "routing/islands.h"

namespace tallymesh {

// For the clock vote.
bool Router::Parts::is_unsound(RouterId a, RouterId b) const {
  const audit::Tracer& tracer = auditor.tracer;
  return ledger.excluded().is_doubted(a, b) || tracer.has_denied_our_time(a) || tracer.has_denied_our_time(b);
}

bool Router::Parts::is_barred(RouterId a, RouterId b) const {
  return ledger.excluded().worst_in(std::array{a, b}) >= verdict::Verdict::kAccused;
}

// A hold-down keeps traffic on better ways. Where there is no other, it would only add to the outage.
void Router::Parts::release_only_ways() {
  std::vector<RouterId> routers{self.id()};
  for (const auto& link : links.all()) {
    if (link->is_held_long() && !ledger.excluded().is_convicted(link->neighbor())) routers.push_back(link->neighbor());
  }
  if (routers.size() == 1) return;
  const auto islands = islands_of(topology, routers, [this](RouterId a, RouterId b) { return is_barred(a, b); });
  for (size_t i = 1; i < routers.size(); ++i) {
    if (islands[i].lowest != islands[0].lowest) links.find(routers[i])->end_hold_down();
  }
}

// When another way is back. By the toss of a coin, or two such links could give way to each other for ever.
void Router::Parts::hold_doubted_links() {
  for (const auto& link : links.all()) {
    if (!link->is_up_in_doubt() || random.router.below(2) == 0) continue;
    const auto islands = islands_of(topology, std::array{self.id(), link->neighbor()}, [&](RouterId a, RouterId b) {
      return link_between(a, b) == link_between(self.id(), link->neighbor()) || is_barred(a, b);
    });
    if (islands[0].lowest == islands[1].lowest)
      return link->close("it loses large datagrams, and is no longer the only way");
  }
}

void Router::Parts::on_session_opened(RouterId neighbor, bool may_have_forgotten) {
  if (may_have_forgotten) auditor.log.on_reboot(neighbor);
  disbelieved_.erase(neighbor);
  links.feeds().open(neighbor);
  pb::Control message;
  ledger_sync.open(neighbor, *message.mutable_inventory());
  flooding.open(neighbor, *message.mutable_inventory());
  links.send(neighbor, message);
  spent_sync.open(neighbor);
  rollbacks.open(neighbor);
  roll_call.open(neighbor);
  muster.open(neighbor);
  orders.open(neighbor);
}

void Router::Parts::on_link_up(RouterId neighbor) {
  flooding.readvertise(routing::Flooding::News::kGood);
  journal.link("link_up", neighbor, "");
}

void Router::Parts::on_link_down(RouterId neighbor, std::string_view why) {
  flooding.readvertise(routing::Flooding::News::kBad);
  journal.link("link_down", neighbor, why);
  if (auditor.drains.excuses_failure(neighbor)) return;
  // What it closes for its own clock, disk or certificate is no fault of the link. Nor is the step of a neighbour
  // that was outvoted together with it, and is a moment quicker.
  if (!readiness_.is_stepping() && !timekeeper.is_outvoted() && !leave_at_ && !is_reloading_)
    auditor.link_watch.on_link_down(neighbor);
}

void Router::Parts::on_circuit(RouterId neighbor, size_t circuit, std::string_view why) {
  const std::string which = "circuit " + std::to_string(circuit + 1);
  journal.link(why.empty() ? "circuit_up" : "circuit_down", neighbor,
               why.empty() ? which : which + ": " + std::string(why));
}

bool Router::Parts::is_dead_key(RouterId router, uint32_t generation) const {
  return ledger.excluded().is_dead_key(router, generation);
}

}  // namespace tallymesh
