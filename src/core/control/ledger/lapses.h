// A conviction by witnesses falls when a pardon kills a witness's key, or when f is raised. It must, as the same
// records could be a frame-up. But it must not fall in silence. So a router notes each such conviction on its disk, and
// one that has gone without the operator having named it is `lapsed`. That is this router's own memory: it is neither
// flooded nor sealed, so a dead key gains nothing by it at any router that has the pardon.
#pragma once

#include <functional>

#include "control/ledger/excluded_set.h"

namespace tallymesh::verdict {

class Lapses {
 public:
  using Lapsed = std::map<RouterId, Exclusion>;

  // What the notes need of the ledger whose disk they share.
  class Store {
   public:
    virtual uint64_t store_note(const std::string& key, const std::string& value) = 0;  // returns its ticket
    virtual bool is_stored(uint64_t ticket) const = 0;
    // A finding against that key is on its way to the disk, or waits there.
    virtual bool is_about_to_convict(const Record::Party& convict) const = 0;
    virtual std::string why_not_convicted(const Record::Party& convict) const = 0;

   protected:
    ~Store() = default;
  };

  Lapses(const wire::OperatorKey& operator_key, const ExcludedSet& excluded, Store& store);

  static bool is_note(std::string_view key) { return key.starts_with(kPrefix); }
  std::string key_of(const Record::Party& convict) const;
  // Notes that are damaged or lost are made again from the `findings` of the same disk. Returns how many cannot be.
  size_t load(const std::map<std::string, std::string>& stored, const std::vector<Record>& findings);
  // Does nothing unless the record is a conviction by witnesses, of a key that has no open note.
  void note(const Record& record);
  // The router has sealed with these liftings. One that has found no conviction by then is for none that comes later.
  void spend_liftings(const ExcludedSet& sealed);
  // Ends the notes that the operator has settled, and finds which of the others have lapsed. True if that has changed.
  bool review();
  const Lapsed& lapsed() const { return lapsed_; }

 private:
  struct Note {
    Record::Party convict;
    Epoch epoch = 0;
    size_t liftings = 0;     // pardons that had lifted an earlier conviction of that key, and say nothing of this one
    bool is_lifted = false;  // the note is closed, and stays only to count those
    uint64_t ticket = 0;
  };

  static constexpr std::string_view kPrefix = "held/";

  static std::optional<Note> read_note(const std::string& value);
  void write(const std::string& key, Note note);
  void settle();
  void take_back_liftings();
  bool has_lapsed(const Note& note) const;

  std::string prefix_;  // names the mesh, as a router may be run with another's files by mistake
  const ExcludedSet& excluded_;
  Store& store_;
  std::map<std::string, Note> notes_;  // by their keys on the disk
  Lapsed lapsed_;
};

}  // namespace tallymesh::verdict
