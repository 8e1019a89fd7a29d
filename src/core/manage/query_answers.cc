#include "manage/query_answers.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "manage/mesh_counts.h"

namespace tallymesh {
namespace {

constexpr int kMostConvictsNamed = 50;  // that fit into a body beside the bits: more than any f

}  // namespace

std::optional<pb::Signed> QueryAnswers::answer(Bytes query) {
  const auto asked = wire::read_query(query);
  if (!asked) return std::nullopt;
  congested_.clear();
  held_orders_.clear();
  operator_key_ = wire::operator_key_item(context_.self.operator_key.current());
  pb::Holding says;
  says.set_router(number(context_.self.id()));
  says.set_serial(context_.self.certificate.serial);
  says.set_query(std::string(as_text(crypto::sha256(query))));
  says.set_time_ms(context_.clock.mesh().time_since_epoch() / 1ms);
  std::string& bits = *says.mutable_held() = std::string((asked->items_size() + 7) / 8, 0);
  for (int item = 0; item < asked->items_size(); ++item) {
    if (holds(asked->items(item))) bits[item / 8] = static_cast<char>(bits[item / 8] | 1 << item % 8);
  }
  const auto& verdicts = context_.ledger.excluded().all();
  for (auto one = verdicts.lower_bound("convicted:"); one != verdicts.end(); ++one) {
    if (one->second.verdict != verdict::Verdict::kConvicted || says.convicted_size() == kMostConvictsNamed) break;
    says.add_convicted(number(one->second.routers[0].id));
    says.add_generations(one->second.routers[0].generation);
  }
  add_counts(says);
  return wire::sign(says, context_.self.key);
}

void QueryAnswers::add_counts(pb::Holding& says) {
  const routing::Topology& topology = context_.topology;
  const verdict::ExcludedSet& excluded = context_.ledger.excluded();
  const std::tuple now(topology.revision(), topology.certificates_seen(), says.convicted_size(), certified_size_());
  if (!counted_ || counted_->as_of != now) {
    MapCounts counts{now, routers_in_mesh(topology, excluded, context_.self.id(), certified_size_())};
    for_each_link(topology, [&](RouterId, const routing::Edge& edge) { counts.links_down += edge.up ? 0 : 1; });
    counted_ = counts;
  }
  says.set_mesh_routers(counted_->routers);
  says.set_links_down(counted_->links_down);
  says.set_exclusions(excluded.all().size());
  says.set_congested(admissions_.in_force().size());
  for (const Orders::Order* order : orders_.in_force()) says.set_orders(says.orders() + order->says.issued_ms());
}

bool QueryAnswers::is_dead_key(const std::string& router, const std::string& generation) const {
  uint32_t id = 0;
  uint32_t of_key = 0;
  return absl::SimpleAtoi(router, &id) && absl::SimpleAtoi(generation, &of_key) && wire::is_router_id(id) &&
         context_.ledger.excluded().is_dead_key(wire::router_id(id), of_key);
}

bool QueryAnswers::holds_run(std::string_view item, std::string_view first_id) const {
  const auto& verdicts = context_.ledger.excluded().all();
  std::array<std::string_view, wire::kIdsInARun> ids;
  auto next = verdicts.find(std::string(first_id));
  for (std::string_view& id : ids) {
    if (next == verdicts.end()) return false;
    id = (next++)->first;
  }
  return wire::run_item(ids) == item;
}

bool QueryAnswers::holds_congested_run(std::string_view item, std::string_view first_id) {
  if (congested_.empty()) {
    for (const auto& [router, admission] : admissions_.in_force()) congested_.push_back(admission->id());
    std::ranges::sort(congested_);
  }
  const auto first = std::lower_bound(congested_.begin(), congested_.end(), first_id);
  std::array<std::string_view, wire::kIdsInARun> ids;
  if (congested_.end() - first < std::ssize(ids)) return false;
  std::copy_n(first, ids.size(), ids.begin());
  return wire::run_item(ids) == item;
}

bool QueryAnswers::holds_order(std::string_view item) {
  if (held_orders_.empty()) {
    for (const pb::Signed& order : orders_.held()) held_orders_.insert(wire::order_item(order));
  }
  return held_orders_.contains(std::string(item));
}

bool QueryAnswers::holds(std::string_view item) {
  if (const std::string_view first_id = wire::first_id_of_run(item); !first_id.empty())
    return wire::is_congested_item(first_id) ? holds_congested_run(item, first_id) : holds_run(item, first_id);
  if (item.starts_with(wire::kRecordItem))
    return context_.ledger.records().contains(std::string(item.substr(wire::kRecordItem.size())));
  if (item.starts_with(wire::kOrderItem)) return holds_order(item);
  if (item == operator_key_) return true;
  std::vector<std::string> words = absl::StrSplit(std::string(item), absl::MaxSplits(':', limits::kLongestSegment));
  // Routers differ in whether they know that a name was given out again: see manage/namesakes.h.
  for (std::string& word : words) word.resize(std::min(word.size(), word.find('#')));
  if (words[0] == wire::kDownItem) return words.size() == 3 && is_down(words[1], words[2]);
  if (words[0] == wire::kDeadKeyItem) return words.size() == 3 && is_dead_key(words[1], words[2]);
  if (words[0] == name_of(verdict::Verdict::kCongested) && words.size() == 2) {
    return std::ranges::any_of(routers_called(words[1]),
                               [&](RouterId router) { return admissions_.in_force().contains(router); });
  }
  const auto is_in_force = [&] { return context_.ledger.excluded().all().contains(absl::StrJoin(words, ":")); };
  if (is_in_force()) return true;
  std::reverse(words.begin() + 1, words.end());
  return is_in_force();
}

// One end may never have been reached, and then only the other's certificate has the link.
bool QueryAnswers::is_down(const std::string& a, const std::string& b) {
  const routing::Topology& topology = context_.topology;
  for (const RouterId one : routers_called(a)) {
    for (const RouterId other : routers_called(b)) {
      if ((topology.edge(one, other) || topology.edge(other, one)) && !topology.is_up(one, other)) return true;
    }
  }
  return false;
}

std::vector<RouterId> QueryAnswers::routers_called(const std::string& name) {
  const uint64_t seen = context_.topology.certificates_seen();
  if (std::exchange(certificates_indexed_, seen) != seen) index_names();
  std::vector<RouterId> routers;
  for (auto [at, end] = by_name_.equal_range(name); at != end; ++at) routers.push_back(at->second);
  return routers;
}

void QueryAnswers::index_names() {
  const routing::Topology& topology = context_.topology;
  by_name_.clear();
  std::set<RouterId> unreached;
  for (size_t id = 0; id < topology.size(); ++id) {
    const routing::Node& node = topology.node(wire::router_id(id));
    if (!node.certificate) continue;
    by_name_.emplace(node.certificate->name, node.certificate->id);
    for (const routing::Edge& edge : node.edges) {
      if (!topology.certificate(edge.to) && unreached.insert(edge.to).second)
        by_name_.emplace(node.certificate->name_of(edge.to), edge.to);
    }
  }
}

}  // namespace tallymesh
