// Passes on the convictions and accusations that pardons have ended, with their dates. The ledger neither sends nor
// takes those, so a router that is new, has lost its disk or was away would tell of none.
//
// They are kept apart from the ledger, and nothing obeys or seals them. Each needs its evidence, and must be against a
// key that a pardon has killed. If liars could have made it up, more than f neighbours must send it. Only the dates are
// one sender's word.
#pragma once

#include "control/neighbor/neighbors.h"
#include "manage/verdict_dates.h"

namespace tallymesh {

class EndedBlame {
 public:
  EndedBlame(const wire::Self& self, const Clock& clock, Counters& counters, link::Neighbors& links,
             verdict::Ledger& ledger, VerdictDates& dates)
      : self_(self), clock_(clock), counters_(counters), links_(links), ledger_(ledger), dates_(dates) {}

  // After the ledger.
  void load(const std::map<std::string, std::string>& stored);
  void open(RouterId neighbor) { peers_.erase(neighbor); }
  // False if it asks for a record of the ledger.
  bool on_request(RouterId from, const std::string& key);
  Rejection on_record(RouterId from, const pb::Control& message);
  void poll();

 private:
  struct Peer {
    std::string heard;                   // its latest request
    bool is_asked = false;               // since what is held here last changed
    std::optional<std::string> sent_to;  // the key after which to go on sending
    std::set<std::string> unconfirmed;   // what it has sent that waits for more senders
  };

  bool is_ended(const verdict::Record& blame) const;
  bool could_be_made_up(const verdict::Record& blame) const;
  // From a neighbour, or else from the disk.
  Rejection take(const pb::Control& message, std::optional<RouterId> from);
  void review();
  void ask_one();
  void send_next(RouterId neighbor, Peer& peer);

  const wire::Self& self_;
  const Clock& clock_;
  Counters& counters_;
  link::Neighbors& links_;
  verdict::Ledger& ledger_;
  VerdictDates& dates_;
  std::map<RouterId, Peer> peers_;
  std::map<std::string, std::string> held_;  // the keys of records, by what they say
  std::string request_;                      // with a digest of that. Empty while there is no pardon
  size_t reviewed_ = 0;                      // so many records
  size_t next_to_ask_ = 0;                   // among the links
  bool has_changed_ = false;                 // since the last turn to ask
  Ticker asks_{1s};
  Ticker sends_{50ms};  // the receiver checks their signatures in the time that it has for all our messages
};

}  // namespace tallymesh
