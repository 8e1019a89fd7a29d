#include "control/ledger/complaints.h"

#include <algorithm>

#include "control/ledger/naming.h"

namespace tallymesh::verdict {
namespace {

bool is_judge(RouterId router, Epoch epoch) { return number(router) % limits::kJudges == epoch % limits::kJudges; }

}  // namespace

Source source_of(const Record& record) {
  if (!record.slot.empty()) return {record.author()};
  if (record.parties.size() < 3) return {};
  Source ends(record.parties.size(), kAnyRouter);
  std::tie(ends.front(), ends.back()) = std::minmax(record.parties.front().id, record.parties.back().id);
  return ends;
}

bool is_source(const Route& routers) {
  if (routers.empty() || routers.front() == kAnyRouter || routers.back() == kAnyRouter) return false;
  return routers.size() == 1 || (routers.size() > 2 && routers.front() < routers.back() && count_named(routers) == 2);
}

Complaints::Complaints(const Records& records, const ExcludedSet& excluded, size_t f, Epoch first, Epoch last) : f_(f) {
  std::map<std::string_view, const Record*> latest;  // by slot
  for (const auto& [key, record] : records) {
    if (!record.complains_of.empty() && record.epoch <= last && !excluded.voids(record)) latest[record.slot] = &record;
  }
  for (const auto& [slot, record] : latest) {
    if (record->epoch <= first && last - record->epoch < complaint_life(f))
      authors_[record->complains_of].insert(record->author());
  }
  for (const auto& [id, exclusion] : excluded.all()) {
    if (exclusion.verdict == Verdict::kConvicted) convicted_.insert(exclusion.routers[0].id);
  }
}

const std::set<RouterId>& Complaints::authors_against(const Source& source) const {
  static const std::set<RouterId> none;
  const auto found = authors_.find(source);
  return found == authors_.end() ? none : found->second;
}

bool Complaints::holds(RouterId author, const Source& source) const { return authors_against(source).contains(author); }

bool Complaints::is_discredited(const Source& source) const {
  return is_convicted(source) || authors_against(source).size() > f_;
}

size_t Complaints::count_borne_out(const Source& author) const {
  return std::ranges::count_if(authors_, [&](const auto& one) {
    return author.size() == 1 && one.second.contains(author[0]) && is_discredited(one.first);
  });
}

bool Complaints::defers(const Source& source) const {
  const auto counts = [&](RouterId author) { return !is_discredited({author}); };
  return !is_convicted(source) && std::cmp_greater(std::ranges::count_if(authors_against(source), counts), f_);
}

// No judge's word counts against another judge, whose own might then count at one router and not at the next.
bool Complaints::is_judged(const Source& source, Epoch epoch) const {
  const auto judges = [&](RouterId author) { return is_judge(author, epoch) && !is_discredited({author}); };
  return (source.size() > 1 || !is_judge(source[0], epoch)) && std::ranges::any_of(authors_against(source), judges);
}

// An author that is left out may be late, so its own complaints must not count.
bool Complaints::is_left_out(const Source& source, Epoch epoch) const {
  if (source.empty() || is_convicted(source)) return false;
  const auto counts = [&](RouterId author) { return !is_discredited({author}) && !is_judged({author}, epoch); };
  return is_judged(source, epoch) || std::cmp_greater(std::ranges::count_if(authors_against(source), counts), f_);
}

Sources Complaints::left_out(Epoch epoch) const {
  Sources sources;
  for (const auto& [source, authors] : authors_) {
    if (is_left_out(source, epoch)) sources.insert(source);
  }
  return sources;
}

// Elsewhere a late author may have complained of anyone.
Sources Complaints::in_doubt(Epoch epoch, const Sources& late) const {
  const auto matters = [&](const Source& source) { return !is_convicted(source) && !is_left_out(source, epoch); };
  Sources doubted;
  std::set<RouterId> late_authors;
  for (const Source& source : late) {
    if (matters(source)) doubted.insert(source);
    if (source.size() == 1) late_authors.insert(source[0]);
  }
  if (!doubted.empty()) return doubted;
  if (late_authors.size() > f_) return {Source()};
  for (auto [source, authors] : authors_) {
    authors.insert(late_authors.begin(), late_authors.end());
    if (source.size() == 1) authors.erase(source[0]);
    if (authors.size() > f_ && matters(source)) doubted.insert(source);
  }
  return doubted;
}

}  // namespace tallymesh::verdict
