#include "control/ledger/naming.h"

#include <bit>
#include <bitset>
#include <map>

#include "base/limits.h"
#include "base/search.h"
#include "base/segments.h"

namespace tallymesh::verdict {
namespace {

thread_local uint64_t steps_taken = 0;

bool holds(std::span<const RouterId> segment, RouterId router) { return std::ranges::count(segment, router) > 0; }

using Routers = std::bitset<number(kAnyRouter) + 1>;

// Branch and bound: one router of the segment with the fewest choices is faulty, so it tries each. A router that lies
// in no other segment is no better a choice than any beside it. Most accusers are such, and to try them too would
// multiply the work by their number for each culprit.
class Search {
 public:
  enum Result { kFound, kNone, kGaveUp };

  // For at most so many routers that touch all the segments, none of them acquitted.
  Search(const Segments& segments, size_t most, const Route& acquitted = {}) {
    for (const RouterId router : acquitted) acquitted_.set(number(router));
    std::vector<Untouched> all;
    all.reserve(segments.size());
    for (const Route& segment : segments) all.push_back({segment});
    result_ = run(std::move(all), most);
  }

  Result result() const { return result_; }
  // Empty unless they were found.
  const Route& faulty() const { return faulty_; }

 private:
  struct Untouched {
    std::span<const RouterId> routers;
    size_t choices = 0;
  };

  Result run(std::vector<Untouched> segments, size_t most) {
    if (segments.empty()) return kFound;
    steps_taken += segments.size();
    if ((steps_ += segments.size()) > limits::kNamingSteps) return kGaveUp;
    put_fewest_choices_first(segments);
    if (count_disjoint(segments) > most) return kNone;
    const Route choices = choices_in(segments.front());
    for (const RouterId router : choices) {
      std::vector<Untouched> rest = segments;
      std::erase_if(rest, [&](const Untouched& one) { return holds(one.routers, router); });
      const Result result = run(std::move(rest), most - 1);
      if (result == kFound) faulty_.push_back(router);
      if (result != kNone) return result;
      acquitted_.set(number(router));
    }
    for (const RouterId router : choices) acquitted_.reset(number(router));
    return kNone;
  }

  bool is_suspect(RouterId router) const { return !acquitted_[number(router)]; }

  Route choices_in(const Untouched& segment) const {
    Route choices;
    for (const RouterId router : segment.routers) {
      if (shared_[number(router)]) choices.push_back(router);
    }
    for (const RouterId router : segment.routers) {
      if (choices.empty() && is_suspect(router)) choices.push_back(router);
    }
    return choices;
  }

  void put_fewest_choices_first(std::vector<Untouched>& segments) {
    taken_.reset();
    shared_.reset();
    for (const Untouched& one : segments) {
      for (const RouterId router : one.routers) {
        if (is_suspect(router)) (taken_[number(router)] ? shared_ : taken_).set(number(router));
      }
    }
    for (Untouched& one : segments) one.choices = choices_in(one).size();
    if (!std::ranges::is_sorted(segments, {}, &Untouched::choices))
      std::ranges::stable_sort(segments, {}, &Untouched::choices);
  }

  // Each of these needs a faulty router of its own.
  size_t count_disjoint(const std::vector<Untouched>& segments) {
    taken_.reset();
    return std::ranges::count_if(segments, [this](const Untouched& one) {
      if (std::ranges::any_of(one.routers, [this](RouterId router) { return taken_.test(number(router)); }))
        return false;
      for (const RouterId router : one.routers) taken_[number(router)] = is_suspect(router);
      return true;
    });
  }

  Routers acquitted_;
  Routers taken_;
  Routers shared_;  // the suspects that lie in several untouched segments
  Route faulty_;
  size_t steps_ = 0;
  Result result_{};
};

bool others_cannot_explain(const Route& part, const Segments& segments, size_t f) {
  const auto has_others = [&](const Route& segment) {
    return std::ranges::any_of(segment, [&](RouterId router) { return !holds(part, router); });
  };
  if (segments.size() <= f) return !std::ranges::all_of(segments, has_others);
  return Search(segments, f, part).result() == Search::kNone;
}

}  // namespace

uint64_t naming_steps() { return steps_taken; }

Segments parts_of(const Route& segment) {
  Segments parts((1U << segment.size()) - 1);
  for (unsigned chosen = 1; chosen <= parts.size(); ++chosen) {
    Route& part = parts[chosen - 1];
    for (unsigned place = std::countr_zero(chosen); chosen >> place != 0; ++place) {
      part.push_back(chosen >> place & 1 ? segment[place] : kAnyRouter);
    }
    if (part.back() < part.front()) std::ranges::reverse(part);
  }
  return parts;
}

bool holds_part(const Route& segment, const Route& part) { return position_either_way(segment, part).has_value(); }

bool need_more_than(size_t f, const Segments& segments) { return others_cannot_explain({}, segments, f); }

bool are_explained_by(size_t f, const Segments& segments) { return Search(segments, f).result() == Search::kFound; }

// With more than f faulty routers, reasoning by elimination would name everyone.
bool is_named(const Route& part, const Segments& segments, size_t f, bool are_explained) {
  Segments around = segments;
  std::erase_if(around, [&](const Route& segment) { return !holds_part(segment, part); });
  return others_cannot_explain(part, around, f) || (part.size() == 1 && others_cannot_explain(part, segments, f) &&
                                                    (are_explained || are_explained_by(f, segments)));
}

std::optional<size_t> lowest_f_naming(const Route& part, const Segments& segments, size_t f) {
  for (; !is_named(part, segments, f); ++f) {
    if (part.size() > 1 || f >= limits::kHighestF || !need_more_than(f, segments)) return std::nullopt;
  }
  return f;
}

Segments named_parts(const Segments& segments, size_t f, const IsKnown& is_known) {
  std::map<std::pair<size_t, Route>, Segments> around;  // those with the fewest routers first
  for (const Route& segment : segments) {
    for (const Route& part : parts_of(segment)) {
      if (!is_known || std::ranges::none_of(part, std::cref(is_known)))
        around[{count_named(part), part}].push_back(segment);
    }
  }
  const Route faulty = Search(segments, f).faulty();
  Segments named;
  for (const auto& [key, theirs] : around) {
    const Route& part = key.second;
    if (std::ranges::any_of(named, [&](const Route& shorter) { return holds_part(part, shorter); })) continue;
    const bool is_suspect = part.size() == 1 && holds(faulty, part[0]);
    if (others_cannot_explain(part, is_suspect ? segments : theirs, f)) named.push_back(part);
  }
  return named;
}

}  // namespace tallymesh::verdict
