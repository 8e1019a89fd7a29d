// The one value that the page draws, live or in a report. Times are Unix seconds; a spell has `from` and `until`,
// which is null while it lasts.
//
//   title, mode, start, end         mode is "live", "lab" or "sim"
//   routers, links                  {name, site, lat, lon, prefixes}; pairs of names
//   witnesses, silent, notices      how many routers were heard, which were not, and warnings in words
//   verdicts                        incident::story_json, with the worst harm; more_harm, more_untied_harm, noticed
//                                   and incident, which tells apart those with one id. Live, also evidence: the name of
//                                   the file at evidence?id=ID, if there is one
//   more_verdicts, more_in_force    how many that list lacks
//   troubles                        spells of {state: "down", "cut off", "full" or a verdict that the list lacks,
//                                   routers}. A router's has `word_of`, the neighbours that tell of it
//   loads                           [from, to, percent of the link's capacity], unless that is 0
//   rates                           [from, to, bits a second], of links without a capacity: see rates.h
//   conditions                      live only: spells of {state, routers, seen}. "drained" has `by`, the ends that say
//                                   they have drained a link; `word_of` is its tellers, if all of them may lie;
//                                   "avoided" and "cleared" have issued_at, remaining_s, reason and holders; "stranded"
//                                   routers have no way to the largest part of the mesh; and while "unheard" no router
//                                   answers
//   last_known                      live only, while no router answers: the last view for which one did, or null
//   cost                            live only: what customers lose now, in the words of `tally explain`
//   moves                           {from, routers, new_route}
//   faults, strikes, streams        only a run knows these: its events, its attackers' harm, its endpoints' counts
//   totals, checks                  as in report.json; and for each of its checks, whether it held
//   answering                       live only: witnesses, and convicted routers, which answer but are not believed
//   with_history                    live only: the witnesses that were asked for their events
//   forgotten                       live only: {routers, until}, if their events do not go back to the start
//   complete, split and others      live only: incident::Coverage::json
#pragma once

#include "cli/incident/briefing.h"
#include "cli/web/history.h"
#include "cli/web/prefixes.h"
#include "cli/web/rates.h"

namespace tallymesh::web {

// Throws BadInput.
Json view_of_run(const std::filesystem::path& run_folder);

// What one live view leaves for the next.
struct Memory {
  Prefixes prefixes;
  Rates rates;
  History history;
};

// Of the accounts that the briefing has just gathered.
Json view_of_mesh(const incident::Briefing& briefing, const incident::Accounts& accounts, Memory& memory,
                  const std::string& title);

}  // namespace tallymesh::web
