// Keeps a copy of this router's counts, and of who was hurt, at f + 1 neighbours, and takes back from any neighbour
// what its own disk lacks. See journal/decisions/copies-at-neighbors.md.
//
// A holder has a row of pages, and stores a new one only behind the last. So an owner that has forgotten some, by a
// lost disk, an old one or a snapshot, is handed them before it can go on, and never needs to know that it forgot.
// Its note of the last page lists the files that it had then, and holds the harm. If any file lacks something, by
// whatever cause, the note is void: all is fetched, and all is sent again.
#pragma once

#include <set>

#include "base/pacing.h"
#include "crypto/box.h"
#include "daemon/customers/customer_files.h"

namespace tallymesh {

// All of it runs on the thread that uses the files.
class CopyOwner {
 public:
  struct Effects {
    std::function<void(RouterId holder, const pb::CopyMessage&)> send;
    // Harm has come back, or files need a sync.
    std::function<void(std::vector<pb::Harm>)> on_recovered;
  };
  struct Round {
    std::vector<RouterId> neighbors;  // the first that answer and have room are the holders
    std::vector<pb::Harm> harm;
    size_t liars = 0;  // f
  };

  CopyOwner(const std::filesystem::path& folder, const crypto::Secret& secret, CustomerFiles& files, Effects effects);

  // Before all else. Without it, all pages are fetched and all records sent again.
  void load_progress();
  // Earlier requests may never be answered.
  void on_channel_opened(Instant now, RouterId neighbor);
  void on_answer(Instant now, RouterId neighbor, const pb::CopyMessage& message);
  // Sends what is new.
  void begin_round(Instant now, Round round);

 private:
  // What a holder has beside the records.
  struct Told {
    std::set<uint64_t> harm;
    std::optional<uint64_t> naming;
    size_t bytes = 0;  // since it was told all harm and names
  };
  // The page that is on its way.
  struct Telling {
    Told told;
    std::string file;
    uintmax_t end = 0;
  };
  struct Holder {
    pb::CopyPlace place;
    FileOffsets sent;
    Told told;
    std::optional<Telling> telling;
    bool has_lost_some = false;  // of what was sent
    bool is_open = false;
    bool is_level = false;  // it has no page that we lack, and has room
    uint64_t awaited = 0;   // the number of a request, or 0
    Instant asked_at;
    std::optional<Instant> failing_since;
    // A liar's few bytes must not buy a page each, nor all pages again.
    TokenBucket unprompted_pages{1.0 / 60, 2};
    TokenBucket fresh_starts{1.0 / 3600, 2};
  };

  void save();
  void tend(Instant now, RouterId neighbor);
  bool is_chosen(Instant now, RouterId neighbor);
  void ask(Instant now, RouterId neighbor, std::string page = {}, bool is_repeat = false);
  void send_page(Instant now, RouterId neighbor);
  std::string boxed(const pb::CopyPage& page);
  bool take_page(Instant now, const std::string& page);

  std::filesystem::path file_;
  crypto::Box box_;
  crypto::Box progress_box_;
  CustomerFiles& files_;
  Effects effects_;
  Round round_;
  Instant round_began_;
  std::map<RouterId, Holder> holders_;
  uint64_t requests_ = 0;
  bool is_unsaved_ = false;
  std::optional<Instant> recovered_at_;
  std::pair<crypto::Digest, std::string> last_box_;  // holders that are level get the same page
};

}  // namespace tallymesh
