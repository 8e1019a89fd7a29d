// What a router does about planned work: the operator's drains and orders.
#include <fmt/format.h>

#include "router/parts.h"

namespace tallymesh {

void Router::set_drained(bool drained, bool lasts) { parts_->drains.set_router(drained, lasts); }

std::string Router::set_link_drained(std::string_view neighbor, bool drained) {
  const pb::Certificate own = parts_->self.certificate.message();
  const auto link = std::ranges::find(own.links(), neighbor, &pb::Certificate::Link::name);
  if (link == own.links().end()) return fmt::format("{} has no link to '{}'", own.name(), neighbor);
  if (parts_->drains.set_link(wire::router_id(link->neighbor()), drained)) return {};
  return fmt::format("{} links are drained here already; drain the whole router, or this link at its other end",
                     Drains::kMostLinks);
}

std::string Router::submit_order(const pb::Signed& order) {
  constexpr std::array kWhy = {"the order is damaged", "the order was not signed by this mesh's operator",
                               "the order is dated ahead of this router's clock; check the clock where it was signed",
                               "a later order about the same router or link has replaced this one",
                               "the order has ended already; if it is new, check the clock where it was signed"};
  const auto refusal = parts_->orders.submit(order);
  if (const auto rank = refusal == Orders::Refusal::kReplaced ? parts_->orders.rank_needed_by(order) : std::nullopt)
    return fmt::format(
        "an order that is dated ahead has replaced this one; if this is the newer, sign it with --rank {}", *rank);
  return refusal ? kWhy[static_cast<size_t>(*refusal)] : "";
}

void Router::Parts::on_order(const Orders::Order& order) {
  event_writer.order(order.says);
  if (order.says.kind() != pb::Order::CLEAR || clock.mesh() >= order.end()) return;
  auditor.exchange.forget_judged_loss(order.subject, order.forgives_until(clock));
}

// A clear forgives only what came before it was signed, so a router that holds one back gains nothing. Nor does it
// settle any account: what is yet to be judged still will be.
void Router::Parts::on_cleared(const Route& subject, Instant until, bool is_in_force) {
  steering.forgive(subject,
                   until);  // a doubt lasts for a day, and its ingress may have been away for longer than the order
  if (!is_in_force) return;
  auditor.probations.clear(subject, until);
  auditor.exchange.forget_withheld_verdicts(subject, until);
}

}  // namespace tallymesh
