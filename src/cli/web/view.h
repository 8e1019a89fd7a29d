// The one value that the page draws, live or in a report. Times are Unix seconds; a spell has `from` and `until`,
// which is null while it lasts.
//
//   title, mode, start, end         mode is "live", "lab" or "sim"
//   routers, links                  {name, site, lat, lon, prefixes}; pairs of names
//   witnesses, silent, notices      how many routers were heard, which were not, and warnings in words
//   verdicts                        incident::story_json, with the worst harm; more_harm, more_untied_harm, noticed
//                                   and incident, which tells apart those with one id
//   more_verdicts, more_in_force    how many that list lacks
//   troubles                        spells of {state: "down", "full" or a verdict that the list lacks, routers}
//   loads                           [from, to, percent of the link's capacity], unless that is 0
//   moves                           {from, routers, new_route}
//   faults, strikes, streams        only a run knows these: its events, its attackers' harm, its endpoints' counts
//   totals                          as in report.json
//   answering                       live only: witnesses, and convicted routers, which answer but are not believed
//   with_history                    live only: the witnesses that were asked for their events
//   forgotten                       live only: {routers, until}, if their events do not go back to the start
//   complete, split and others      live only: incident::Coverage::json
#pragma once

#include "cli/incident/briefing.h"
#include "cli/web/prefixes.h"

namespace tallymesh::web {

// Throws BadInput.
Json view_of_run(const std::filesystem::path& run_folder);

// Of the accounts that the briefing has just gathered.
Json view_of_mesh(const incident::Briefing& briefing, const incident::Accounts& accounts, Prefixes& prefixes,
                  const std::string& title);

}  // namespace tallymesh::web
