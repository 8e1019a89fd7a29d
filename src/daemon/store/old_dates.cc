#include "daemon/store/old_dates.h"

#include <map>
#include <set>
#include <sstream>

#include "operator/files.h"
#include "operator/json.h"

namespace tallymesh {

// Each start logged the verdicts in force again, with their epochs. For one without blame only the last line counted.
std::vector<pb::Spell> read_old_dates(const std::filesystem::path& file) {
  std::map<std::pair<std::string, std::multiset<uint32_t>>, pb::Spell> spells;
  for (const Json& line : json_lines_in(std::istringstream(read_file_or_nothing(file)))) {
    pb::Event event;
    const Json date = line.value("given", line.value("t", Json()));  // `t` moved with the clock until the next start
    if (!date.is_number() || !from_json(line, event) || event.ids().empty()) continue;
    const auto& keys = event.generations();
    pb::Spell& spell = spells[{event.id(), {keys.begin(), keys.end()}}];
    if (event.event() == "readmitted") {
      spell.mutable_until()->set_at(date);
    } else if (!spell.has_from() || spell.has_until() || keys.empty()) {
      spell.Clear();
      spell.mutable_from()->set_at(event.epoch() > 0 ? std::min<double>(date.get<double>(), event.epoch())
                                                     : date.get<double>());
      *spell.mutable_says() = event;
    }
  }
  std::vector<pb::Spell> all;
  for (auto& [incident, spell] : spells) {
    if (spell.has_from()) all.push_back(std::move(spell));
  }
  return all;
}

}  // namespace tallymesh
