#include "dataplane/forward/fib.h"

namespace tallymesh::forward {
namespace {

constexpr int kLeastFibBits = 5;
constexpr size_t kMostFibRoutes = 1 << 15;  // to move them all takes a few milliseconds
constexpr uint8_t kIdleFibTicks = 10;

}  // namespace

Fib::Fib(RouterId self, const crypto::Secret& secret, size_t routes, std::function<void()> before_moving)
    : bits_(kLeastFibBits),
      entries_(size_t{1} << bits_),
      seeds_(std::bit_cast<decltype(seeds_)>(crypto::derive(secret, "fib"))),
      self_(self),
      most_routes_(std::min(routes, kMostFibRoutes)),
      before_moving_(std::move(before_moving)),
      long_hash_(crypto::derive(secret, "long routes")) {}

uint64_t Fib::hash_of_long(Bytes route) const { return long_hash_(route); }

Fib::Entry& Fib::search(const wire::RouteView& route, const Key& key) {
  for (size_t place = key.primary;; place = after(place)) {
    Entry& entry = entries_[place];
    if (entry.routers == 0) return add(route, key.words, entry);
    if (!has_words(entry, key.words, route.size())) continue;
    if (route.size() <= kShortRoute) return entry;
    if (route.is_same_as(wire::RouteView(long_routes_[entry.long_route]))) return entry;
  }
}

Fib::Entry& Fib::add(const wire::RouteView& route, const Words& words, Entry& free) {
  const Entry entry{.words = words,
                    .routers = static_cast<uint8_t>(route.size()),
                    .position = static_cast<uint8_t>(route.position_of(self_).value_or(0)),
                    .long_route = static_cast<uint32_t>(long_routes_.size())};
  if (size_ >= entries_.size() / 4 * 3) return spare_.emplace_back(entry);
  ++size_;
  if (route.size() > kShortRoute) long_routes_.push_back(route.copy());
  return free = entry;
}

// It leaves the table at most a third full, so at least as many routes come before the next as half of those it moves.
void Fib::rebuild() {
  before_moving_();
  spare_.clear();
  std::vector<Entry> kept = std::move(entries_);
  std::erase_if(kept, [&](const Entry& entry) {
    return entry.routers == 0 || static_cast<uint8_t>(tick_ - entry.used) >= kIdleFibTicks;
  });
  size_ = kept.size() <= most_routes_ ? kept.size() : 0;
  bits_ = std::max<int>(kLeastFibBits, static_cast<int>(std::bit_width(3 * std::min(kept.size(), most_routes_))));
  entries_ = std::vector<Entry>(size_t{1} << bits_);
  std::vector<Route> long_routes = std::exchange(long_routes_, {});
  for (Entry& entry : std::span(kept).first(size_)) {
    if (entry.routers > kShortRoute) {
      long_routes_.push_back(std::move(long_routes[entry.long_route]));
      entry.long_route = long_routes_.size() - 1;
    }
    size_t place = primary_of(entry.words, entry.routers);
    while (entries_[place].routers != 0) place = after(place);
    entries_[place] = entry;
  }
}

}  // namespace tallymesh::forward
