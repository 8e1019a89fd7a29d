// The one value that the page draws, live or in a report. Times are Unix seconds; a spell has `from` and `until`,
// which is null while it lasts.
//
//   title, mode, start, end         mode is "live", "lab" or "sim"
//   routers, links                  {name, site, lat, lon}; pairs of names
//   witnesses, silent, notices      how many routers were heard, which were not, and warnings in words
//   verdicts                        incident::story_json, with the worst harm; more_harm, more_untied_harm, noticed
//   troubles                        spells of {state: "down" or "full", routers}
//   loads                           [from, to, percent of the link's capacity], unless that is 0
//   moves                           {from, routers, new_route}
//   faults, strikes, streams        only a run knows these: its events, its attackers' harm, its endpoints' counts
//   totals                          as in report.json
//   answering                       live only: witnesses, and convicted routers, which answer but are not believed
#pragma once

#include "cli/incident/briefing.h"

namespace tallymesh::web {

// Throws BadInput.
Json view_of_run(const std::filesystem::path& run_folder);

Json view_of_mesh(incident::Briefing& briefing, const std::string& title);

}  // namespace tallymesh::web
