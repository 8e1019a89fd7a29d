#include "manage/verdict_dates.h"

#include <fmt/format.h>

#include "control/ledger/branches.h"
#include "manage/event_writer.h"

namespace tallymesh {
namespace {

constexpr size_t kMostEndedKept = 256;  // without blame

// Either end of a link may declare it, and names can be given out again.
std::string key_of_spell(const pb::Event& says) {
  std::vector<std::pair<uint32_t, uint32_t>> routers;
  routers.reserve(says.ids_size());
  for (int i = 0; i < says.ids_size(); ++i)
    routers.emplace_back(says.ids(i), i < says.generations_size() ? says.generations(i) : 0);
  if (std::lexicographical_compare(routers.rbegin(), routers.rend(), routers.begin(), routers.end()))
    std::ranges::reverse(routers);
  std::string key = says.verdict();
  for (const auto& [id, generation] : routers) key += fmt::format("/{}.{}", id, generation);
  return key;
}

bool is_spell_of_blame(const pb::Spell& spell) { return !spell.says().generations().empty(); }

pb::Date message_of_date(verdict::Date date) {
  pb::Date message;
  message.set_at(date.at);
  message.set_shift_s(date.shift.count());
  return message;
}

}  // namespace

VerdictDates::VerdictDates(const wire::Self& self, const Clock& clock, verdict::Ledger& ledger,
                           const routing::Topology& topology)
    : clock_(clock),
      ledger_(ledger),
      topology_(topology),
      prefix_(fmt::format("{}dates/{:02x}/", verdict::Ledger::kAsideKeys,
                          fmt::join(std::span(self.operator_key.first()).first(8), ""))) {}

void VerdictDates::load(const std::map<std::string, std::string>& stored) {
  for (auto at = stored.lower_bound(prefix_); at != stored.end() && at->first.starts_with(prefix_); ++at) {
    if (pb::Spell spell; wire::parse(spell, as_bytes(at->second))) kept_[key_of_spell(spell.says())] = spell;
  }
  keep_first_dates();
}

// Of a verdict that it had only found as it caught up, that release gave its record's date, if there was one.
void VerdictDates::adopt(std::vector<pb::Spell> spells) {
  std::set<std::string> dated_by_records;
  for (const auto& [id, exclusion] : ledger_.excluded().all()) {
    const verdict::Record* record = record_by(exclusion.key);
    if (record && record->taken.at > 0) dated_by_records.insert(key_of_spell(event_about(exclusion, topology_)));
  }
  for (pb::Spell& spell : spells) {
    if (spell.says().epoch() > 0 && dated_by_records.contains(key_of_spell(spell.says()))) continue;
    spell.mutable_says()->clear_epoch();
    keep(spell);
  }
  keep_first_dates();
}

// At a start, what is kept may be behind the ledger. A verdict that has gone must not lend its date to the next.
void VerdictDates::keep_first_dates() {
  std::set<std::string> in_force;
  for (const auto& [id, exclusion] : ledger_.excluded().all()) {
    const pb::Spell spell = spell_in_force(exclusion, ledger_.excluded());
    const std::string& key = *in_force.insert(key_of_spell(spell.says())).first;
    if (!record_by(exclusion.key) && (!kept_.contains(key) || kept_.at(key).has_until())) keep(spell);
  }
  for (auto& [key, spell] : kept_) {
    if (spell.has_until() || is_spell_of_blame(spell) || in_force.contains(key)) continue;
    spell.mutable_until();  // with no date
    keep(pb::Spell(spell));
  }
}

void VerdictDates::on_change(const verdict::ExcludedSet& before, const verdict::Record* cause) {
  const verdict::ExcludedSet& now = ledger_.excluded();
  if (&before == &now) return;
  // A verdict's record may have the date of an earlier one.
  const verdict::Date end = cause && !cause->verdict ? cause->date() : verdict::Date::now(clock_);
  for (const auto& [id, exclusion] : before.all()) {
    if (now.holds(exclusion) || (is_blame(exclusion.verdict) && now.replaces(exclusion))) continue;
    pb::Spell spell = spell_in_force(exclusion, before);
    const bool is_pardoned = is_blame(exclusion.verdict) && ledger_.records().contains(exclusion.key);
    if (is_pardoned && !kept_.contains(key_of_spell(spell.says()))) continue;
    *spell.mutable_until() = message_of_date(end);
    keep(spell);
    make_room();
  }
  for (const auto& [id, exclusion] : now.all()) {
    if (exclusion.key.empty() && !before.holds(exclusion)) keep(spell_in_force(exclusion, now));
  }
}

void VerdictDates::keep(const pb::Spell& spell) {
  const std::string key = key_of_spell(spell.says());
  kept_[key] = spell;
  ledger_.store_aside(prefix_ + key, spell.SerializeAsString());
}

void VerdictDates::make_room() {
  const auto may_go = [](const auto& one) { return one.second.has_until() && !is_spell_of_blame(one.second); };
  if (std::cmp_less_equal(std::ranges::count_if(kept_, may_go), kMostEndedKept)) return;
  const auto oldest = std::ranges::min_element(
      kept_, {}, [&](const auto& one) { return std::pair(!may_go(one), one.second.until().at()); });
  ledger_.store_aside(prefix_ + oldest->first, "");
  kept_.erase(oldest);
}

const verdict::Record* VerdictDates::record_by(const std::string& key) const {
  for (const verdict::Records* records : {&ledger_.records(), &ledger_.fallen(), &told_}) {
    if (const auto found = records->find(key); found != records->end()) return &found->second;
  }
  return nullptr;
}

void VerdictDates::on_told(verdict::Record blame, verdict::Date ended) {
  ends_of_told_.emplace(blame.key, ended);
  told_.emplace(blame.key, std::move(blame));
}

std::pair<verdict::Date, verdict::Date> VerdictDates::dates_of_ended(const verdict::Record& blame) const {
  const pb::Spell spell = spell_of_ended(blame);
  return {{spell.from().at(), Shift(spell.from().shift_s())}, {spell.until().at(), Shift(spell.until().shift_s())}};
}

// One that follows from several records began with the last of them.
pb::Spell VerdictDates::spell_in_force(const verdict::Exclusion& exclusion, const verdict::ExcludedSet& among) const {
  pb::Spell spell;
  *spell.mutable_says() = event_about(exclusion, topology_);
  if (const auto kept = kept_.find(key_of_spell(spell.says())); kept != kept_.end() && !kept->second.has_until()) {
    *spell.mutable_from() = kept->second.from();
  } else if (const verdict::Record* record = record_by(exclusion.key)) {
    *spell.mutable_from() = message_of_date(record->date());
  } else {
    for (const auto& [id, part] : among.all()) {
      const verdict::Record* ground = part.verdict >= exclusion.verdict ? record_by(part.key) : nullptr;
      if (ground && std::ranges::count(part.routers, exclusion.routers[0]) > 0 && ground->date().at > spell.from().at())
        *spell.mutable_from() = message_of_date(ground->date());
    }
  }
  return spell;
}

// The first that voided it. Null if none has.
const verdict::Record* VerdictDates::pardon_of(const verdict::Record& blame) const {
  const auto [first, end] = verdict::pardons_among(ledger_.records());
  const bool is_upheld = std::any_of(first, end, [&](const auto& one) {
    return blame.convicts_by_witnesses() && verdict::upholds(one.second, blame.parties[0]);
  });
  std::vector<verdict::Record::Party> keys = blame.parties;
  for (const verdict::Record& ground : *blame.grounds) {
    if (!is_upheld) std::ranges::copy(ground.parties, std::back_inserter(keys));
  }
  const verdict::Record* earliest = nullptr;
  for (auto at = first; at != end; ++at) {
    const verdict::Record& pardon = at->second;
    const auto is_killed = [&](const auto& key) {
      return key.id == pardon.parties[0].id && key.generation < pardon.parties[0].generation;
    };
    if (std::ranges::none_of(keys, is_killed)) continue;
    const bool is_of_one_router = earliest && earliest->parties[0].id == pardon.parties[0].id;
    if (!earliest || (is_of_one_router ? pardon.parties[0].generation < earliest->parties[0].generation
                                       : pardon.date().at < earliest->date().at))
      earliest = &pardon;
  }
  return earliest;
}

// Without a pardon it has no end of its own: a conviction has replaced it, or it fell as the router started.
pb::Spell VerdictDates::spell_of_ended(const verdict::Record& blame) const {
  pb::Spell spell;
  *spell.mutable_says() = event_about({blame.verdict.value(), blame.parties, blame.epoch, blame.detail}, topology_);
  *spell.mutable_from() = message_of_date(blame.date());
  const verdict::Record* pardon = pardon_of(blame);
  *spell.mutable_until() = pardon ? message_of_date(pardon->date()) : pb::Date();
  if (const auto told = ends_of_told_.find(blame.key); told != ends_of_told_.end())
    *spell.mutable_until() = message_of_date(told->second);
  if (const auto kept = kept_.find(key_of_spell(spell.says())); kept != kept_.end()) {
    *spell.mutable_from() = kept->second.from();
    if (kept->second.has_until()) *spell.mutable_until() = kept->second.until();
  }
  if (pardon && pardon->date().at < spell.until().at() + verdict::kLongestLead)  // else it had fallen before
    add_pardoned(*spell.mutable_says(), verdict::ExcludedSet({{pardon->key, *pardon}}, ledger_.f()));
  return spell;
}

VerdictDates::Spells VerdictDates::ended_blame() const {
  std::vector<const verdict::Record*> ended;
  for (const verdict::Records* records : {&ledger_.records(), &ledger_.fallen(), &told_}) {
    for (const auto& [key, record] : *records) {
      const bool stands = record.blames() && !ledger_.excluded().voids(record) &&
                          ledger_.excluded().holds({record.verdict.value(), record.parties});
      if (record.blames() && !stands) ended.push_back(&record);
    }
  }
  std::ranges::sort(ended, std::greater(), [](const auto* one) { return std::pair(one->verdict, one->date().at); });
  Spells spells;
  for (const verdict::Record* record : std::span(ended).first(std::min(ended.size(), kMostEndedBlame))) {
    pb::Spell spell = spell_of_ended(*record);
    // Blame is still taken for some seconds after its pardon, for the open epochs. That was never in force.
    // But a neighbour's dates hide nothing.
    const double too_late_s = spell.from().at() - spell.until().at();
    if (too_late_s > 0 && too_late_s < verdict::kLongestLead && !told_.contains(record->key)) continue;
    spells.try_emplace(key_of_spell(spell.says()), std::move(spell));
  }
  return spells;
}

std::vector<pb::Spell> VerdictDates::all() const {
  Spells spells = ended_blame();
  const double now = verdict::Date::now(clock_).at;
  for (const auto& [key, spell] : kept_) {
    const double last = spell.until().at() > 0 ? spell.until().at() : spell.from().at();
    if (spell.has_until() && !is_spell_of_blame(spell) && now - last < seconds(limits::kCaseMemory))
      spells[key] = spell;
  }
  for (const auto& [id, exclusion] : ledger_.excluded().all()) {
    pb::Spell spell = spell_in_force(exclusion, ledger_.excluded());
    spells[key_of_spell(spell.says())] = spell;
  }
  std::vector<pb::Spell> all;
  for (auto& [key, spell] : spells) {
    spell.set_shift_s(clock_.shift().count());
    all.push_back(std::move(spell));
  }
  return all;
}

}  // namespace tallymesh
