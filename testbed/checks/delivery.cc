// Promise 5: traffic between correct endpoints keeps flowing whenever a path made only of unsuspected routers exists.
#include <fmt/format.h>

#include "checks/fair_share.h"

namespace tallymesh::scenario::checks {
namespace {

// The promise gives no time. A failure is noticed within a second; a liar may have the 30 s that any excuse has.
constexpr size_t kLongestOutage = 5;
constexpr size_t kLongestOutageUnderAttack = 30;

// A stream that gets just its fair share on average gets less in half of all seconds.
constexpr double kOwedOfFairShare = 2.0 / 3;

// Loss in four spells on end has gone on for more than 30 s.
constexpr size_t kSpellSeconds = 15;
constexpr size_t kMostLossySpells = 4;

bool has_sound_path(const Run& run, const Stream& stream, double from, double to) {
  const Topology& topology = run.scenario().topology;
  return run.has_sound_path(topology[stream.from].name, topology[stream.to].name, from, to);
}

// Under half arrives, although a sound path had room for more.
bool is_out(FairShares& shares, const Run& run, const Stream& stream, const StreamRow& row) {
  if (2 * row.delivered >= row.sent || !has_sound_path(run, stream, row.t, row.t + 1)) return false;
  const double owed = kOwedOfFairShare * shares.share(stream, row.t);
  return static_cast<double>(row.delivered) < owed * static_cast<double>(row.sent);
}

void check_outages(FairShares& shares, const Run& run, const Stream& stream, Check& check) {
  std::vector<const StreamRow*> outage;
  std::vector<const StreamRow*> unjudged;
  for (const StreamRow& row : run.records().streams) {
    if (row.stream != stream.name) continue;
    if (row.damaged > 0 && run.compromised().empty()) {
      check.violations.push_back(fmt::format("{} arrived damaged at {}", stream.name, run.when(row.t)));
    }
    // A fair share takes long to work out in a large mesh, so it waits until the seconds could add up to too many.
    unjudged.push_back(&row);
    if (2 * row.delivered >= row.sent) unjudged.clear(), outage.clear();
    if (outage.size() + unjudged.size() <= kLongestOutage) continue;
    for (const StreamRow* second : std::exchange(unjudged, {}))
      is_out(shares, run, stream, *second) ? outage.push_back(second) : outage.clear();
    if (outage.size() <= kLongestOutage || shares.is_bad_luck(stream, outage)) continue;
    if (outage.size() > kLongestOutageUnderAttack || !run.is_harmed(stream.customer, row.t, 2)) {
      check.violations.push_back(fmt::format("{} had a sound path, yet was out for {} s up to {}", stream.name,
                                             outage.size(), run.when(row.t)));
      return;
    }
  }
}

// A sound path with room, all through the spell that ends at `end`.
bool had_a_refuge(FairShares& shares, const Run& run, const Stream& stream, double end) {
  if (!has_sound_path(run, stream, end - kSpellSeconds, end)) return false;
  for (size_t ago = 1; ago <= kSpellSeconds; ++ago) {
    if (!shares.has_room(stream, end - static_cast<double>(ago))) return false;
  }
  return true;
}

// No excuse is free: with room to spare and a sound path at hand, a stream may not go on losing 2%.
void check_lasting_loss(FairShares& shares, const Run& run, const Stream& stream, Check& check) {
  StreamRow spell;
  size_t seconds = 0;
  std::vector<double> lossy_ends;  // of the spells in a row
  for (const StreamRow& row : run.records().streams) {
    if (row.stream != stream.name) continue;
    spell += row;
    if (++seconds % kSpellSeconds != 0) continue;
    const bool lossy = spell.delivered <= (1 - kIntolerableLoss) * spell.sent;
    lossy ? lossy_ends.push_back(row.t + 1) : lossy_ends.clear();
    spell = {};
    const auto had_one = [&](double end) { return had_a_refuge(shares, run, stream, end); };
    if (lossy_ends.size() < kMostLossySpells ||
        !std::ranges::all_of(std::span(lossy_ends).last(kMostLossySpells), had_one))
      continue;
    check.violations.push_back(fmt::format("{} had a sound path, yet kept losing 2% for {} s up to {}", stream.name,
                                           kMostLossySpells * kSpellSeconds, run.when(row.t)));
    return;
  }
}

// Only a flow's own ingress or egress can have a packet delivered twice.
void check_doubles(const Run& run, const Stream& stream, Check& check) {
  const auto is_faulty = [&](RouterId end) { return run.compromised().contains(run.scenario().topology[end].name); };
  if (is_faulty(stream.from) || is_faulty(stream.to)) return;
  for (const StreamRow& row : run.records().streams) {
    if (row.doubled > 0 && row.stream == stream.name)
      check.violations.push_back(fmt::format("{} arrived twice at {}", stream.name, run.when(row.t)));
  }
}

}  // namespace

Check delivery(const Plan& plan, const Run& run) {
  Check check{"traffic keeps flowing"};
  FairShares shares(plan, run);
  for (const Stream& stream : run.scenario().traffic.streams) {
    check_outages(shares, run, stream, check);
    check_lasting_loss(shares, run, stream, check);
    check_doubles(run, stream, check);
  }
  check_recovery(shares, run, check);
  return check;
}

}  // namespace tallymesh::scenario::checks
