#include "daemon/customers/customer_sums.h"

#include <fmt/format.h>

namespace tallymesh {
namespace {

template <typename Value>
Value& bounded_entry(HashMap<std::string, Value>& all, const std::string& name) {
  if (const auto known = all.find(name); known != all.end()) return known->second;
  return all[all.size() < CustomerTotals::kMostNames ? name : CustomerTotals::kTheRest];
}

}  // namespace

void CustomerSums::add(const pb::CustomerCounts& counts, std::string_view customer) {
  const auto [from, until] = span_.value_or(std::pair(counts.from(), counts.until()));
  span_ = {std::min(from, counts.from()), std::max(until, counts.until())};
  unread_ += counts.unread();
  undelivered_ += counts.undelivered();
  undelivered_of_others_ += counts.undelivered_of_others();
  for (const auto& one : counts.at_egresses()) at_egresses_[one.egress()] += one.packets();
  for (const pb::CustomerCounts::Sent& sent : counts.sent()) {
    if (customer.empty() || sent.customer() == customer) sent_[sent.customer()] += sent.packets();
  }
  for (const pb::Loss& loss : counts.losses()) {
    if (customer.empty() || loss.customer() == customer) {
      add(loss, counts.from(), counts.until());
    } else if (loss.cause() == pb::Loss::EGRESS) {
      undelivered_of_others_ += loss.lost();
    }
  }
}

void CustomerSums::add(const pb::Loss& loss, double from, double until) {
  const std::string key =
      fmt::format("{} {} {}", loss.customer(), static_cast<int>(loss.cause()), fmt::join(loss.place(), " "));
  const auto [entry, is_new] = losses_.try_emplace(key, loss);
  pb::Loss& sum = entry->second;
  sum.set_first_at(is_new ? from : std::min(sum.first_at(), from));
  sum.set_last_at(is_new ? until : std::max(sum.last_at(), until));
  if (is_new) return;
  sum.set_lost(sum.lost() + loss.lost());
  sum.set_unreported(sum.unreported() + loss.unreported());
  for (const std::string& router : loss.traced_to()) {
    if (std::ranges::count(sum.traced_to(), router) == 0) sum.add_traced_to(router);
  }
}

pb::CustomerCounts CustomerSums::result() const {
  pb::CustomerCounts counts;
  if (!span_) return counts;
  counts.set_from(span_->first);
  counts.set_until(span_->second);
  counts.set_unread(unread_);
  counts.set_undelivered(undelivered_);
  counts.set_undelivered_of_others(undelivered_of_others_);
  for (const auto& [egress, packets] : at_egresses_.in_order()) {
    pb::CustomerCounts::Undelivered& one = *counts.add_at_egresses();
    one.set_egress(egress);
    one.set_packets(packets);
  }
  for (const auto& [customer, packets] : sent_.in_order()) {
    pb::CustomerCounts::Sent& sent = *counts.add_sent();
    sent.set_customer(customer);
    sent.set_packets(packets);
  }
  auto& losses = *counts.mutable_losses();
  for (const auto& [key, loss] : losses_.in_order()) *losses.Add() = loss;
  std::stable_sort(losses.pointer_begin(), losses.pointer_end(), [](const pb::Loss* a, const pb::Loss* b) {
    return std::pair(a->lost(), a->unreported()) > std::pair(b->lost(), b->unreported());
  });
  return counts;
}

void CustomerTotals::expect(const std::string& customer) { bounded_entry(customers, customer); }

void CustomerTotals::add(const pb::CustomerCounts& counts) {
  for (const auto& sent : counts.sent()) bounded_entry(customers, sent.customer()).sent += sent.packets();
  for (const pb::Loss& loss : counts.losses()) {
    Customer& customer = bounded_entry(customers, loss.customer());
    customer.lost.at(loss.cause()) += loss.lost();
    customer.unreported += loss.unreported();
  }
  for (const auto& round_trips : counts.round_trips()) {
    Egress& egress = bounded_entry(egresses, round_trips.egress());
    egress.sum_s += round_trips.sum_s();
    egress.count += round_trips.count();
  }
}

}  // namespace tallymesh
