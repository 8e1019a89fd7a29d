// Whom a verdict's routers hurt. An ingress counts damage for whole routes, and most of what a crowded mesh loses on
// the way through a liar is not the liar's doing. So only what was placed at those routers is laid to them. The rest
// is told apart, and packets on which no report came are not called lost.
#pragma once

#include "cli/incident/accounts.h"

namespace tallymesh::incident {

using Harms = std::vector<pb::Harm>;

struct Story;

struct Hurt {
  Harms tied;                      // placed at the verdict's routers. The worst first, in both
  Harms untied;                    // on routes through them at about that time
  bool is_also_elsewhere = false;  // traces placed some of `tied` at other routers
  Harms cut_off;          // those of `untied` that were on their way, unreported, when a link of the verdict failed
  Names full_books;       // ingresses that may have had more to tell
  Names restarted;        // soon after the verdict, and so perhaps before they had counted and stored all
  Names blamed_too;       // routers of other verdicts, to which some of `tied` can be laid just as well
  bool is_early = false;  // the verdict is so new that ingresses are still waiting for reports
  bool may_only_have_lied = false;  // about some of `tied`, for a router just before it

  static Hurt by(const Story& story, const Accounts& accounts);

  std::string tied_text() const;  // ends with the caveats
  Names caveats() const;
  std::string untied_text() const;  // empty if no such packet is known to be missing or forged
  std::string unknown_text() const;
  Json json() const;  // of those three, and what they say that the counts do not
};

// "acme and bank: 6 packets dropped and 1 packet altered"
std::string damage_text(const Harms& harms);

}  // namespace tallymesh::incident
