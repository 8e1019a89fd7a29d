// One entry of the ledger, decoded. Reading is cheap and believing is costly, so they are two steps.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/limits.h"
#include "base/shared.h"
#include "boundary/verdicts.h"
#include "wire/certificate.h"

namespace tallymesh::verdict {

std::string_view name_of(Verdict verdict);

// Slot 32 held `congested` in earlier versions.
inline constexpr size_t kFirstComplaintSlot = limits::kSlots + 1;
// Beside its limits::kSlots common slots, an author has one for each certified link: see slots.h.
inline constexpr size_t kFirstLinkSlot = 2 * limits::kSlots;
static_assert(kFirstComplaintSlot + limits::kComplaintSlots <= kFirstLinkSlot);
constexpr size_t link_slot(RouterId neighbor) { return kFirstLinkSlot + number(neighbor); }

// Whoever can make one kind of record at will: see complaints.h.
using Source = Route;

// Null for a router that is not known.
using CertificateOf = std::function<const wire::Certificate*(RouterId)>;

// As in pb::Declaration. See branches.h.
struct Branch {
  uint32_t number = 0;
  uint32_t tag = 0;
  bool operator==(const Branch&) const = default;
};
struct Rank {
  Branch branch;
  uint32_t era = 0;
  uint32_t version = 0;
};

// By the mesh's time of that moment, for the operator. It never changes. The shift tells of the steps since.
struct Date {
  double at = 0;  // Unix seconds
  Shift shift{};

  static Date now(const Clock& clock) { return {seconds(clock.mesh().time_since_epoch()), clock.shift()}; }
  // Empty unless it is a time.
  static std::optional<Date> read(const pb::Control::Moment& moment);
  pb::Control::Moment moment() const;
  // Whatever steps of the mesh's time lie between the two.
  bool is_after(const Date& other) const { return at - seconds(shift) > other.at - seconds(other.shift); }
};

struct Record {
  enum class Kind : uint8_t { kAccusation, kFinding, kDeclaration, kPardon };
  struct Party {
    RouterId id;
    uint32_t generation;
    std::string name;
    bool operator==(const Party&) const = default;
  };

  Kind kind{};
  std::vector<Party> parties;      // in path order, a declaration's author first; for a pardon, with the new generation
  std::optional<Verdict> verdict;  // none for a pardon or a free slot
  Epoch epoch = 0;
  Date taken;                 // when this router began to store it, or an earlier record of the same verdict
  bool is_date_seen = false;  // a verdict without blame came here at about its date, so the mesh has been there
  std::string detail;
  bool was_cut_off = false;             // as in pb::Declaration
  uint32_t spared = 0;                  // likewise
  Duration probation{};                 // likewise
  Shift shift{};                        // likewise
  std::string key;                      // records with one key say the same, so the ledger keeps one of them
  std::string slot;                     // a declaration's key begins with this, and goes on with its rank
  uint32_t slot_number = 0;             // a declaration's
  Rank rank;                            // likewise
  Source complains_of;                  // empty unless it is a complaint, which is a declaration without a verdict
  size_t certified_f = 0;               // the highest in its certificates: an outsider judges it by no less
  Shared<std::vector<Record>> grounds;  // a finding's accusations
  Shared<pb::Record> message;           // without any field that this version does not know

  // Empty unless it is well formed, and its accusations would prove what they claim, were their signatures good.
  // Certificates that are `known` need not be parsed again.
  static std::optional<Record> read(pb::Record message, const CertificateOf& known = {});
  // A process with many routers may put a cache before that. Its routers then share their records' memory.
  using Read = std::function<std::optional<Record>()>;
  using CachedRead = std::optional<Record> (*)(const pb::Record& message, const Read& read);
  static void set_cached_read(CachedRead cached);
  // Checks every signature but those of certificates that are `known`, and that a finding follows if at most `f`
  // routers are faulty.
  // It takes for true each ground that `is_checked`.
  using IsChecked = std::function<bool(const Record& ground)>;
  bool is_true(const wire::OperatorKey& operator_key, size_t f, const CertificateOf& known,
               const IsChecked& is_checked = {}) const;
  // Of a finding: whether its accusations bear it out if as many as `f` routers may be faulty. Routers and the
  // operator's tool both judge by this. What follows by one f follows by every lower one.
  bool follows_by(size_t f) const;
  // The highest such figure, from `certified_f` up. 0 if it needs no witnesses, or there is none.
  size_t highest_f() const;

  // Earlier releases stored none with some records. The epoch tells in which second those were made.
  Date date() const { return taken.at > 0 ? taken : Date{std::max(epoch - (limits::kDelta + 1.0), 1.0)}; }
  bool blames() const { return verdict && is_blame(*verdict); }
  bool is_large() const { return is_large_finding(grounds->size()); }
  bool convicts_by_witnesses() const { return kind == Kind::kFinding && parties.size() == 1; }
  // Some pardons only uphold or lift convictions.
  bool kills_keys() const { return kind == Kind::kPardon && parties[0].generation > 0; }
  // kAnyRouter unless it is a declaration.
  RouterId author() const { return kind == Kind::kDeclaration ? parties[0].id : kAnyRouter; }
  // For operators. The same at every router.
  std::string id() const;
};

// The first and the end of the pardons, in a map by the keys of records.
auto pardons_among(auto& by_key) { return std::pair(by_key.lower_bound("pardon/"), by_key.lower_bound("pardon0")); }
// Whether the record is a pardon that upholds the conviction of this key.
bool upholds(const Record& record, const Record::Party& convict);

Route route_of(std::span<const Record::Party> parties);
// The keys of all its slots begin with this.
std::string slots_key(RouterId author, uint32_t generation);
std::string slot_key(RouterId author, uint32_t generation, size_t slot);
// Empty if it cannot be read.
std::string declaration_key(const pb::Signed& declaration);
// "accused:de:at": the verdict, then the routers' names from the end with the lower id.
std::string exclusion_id(std::string_view verdict, std::vector<Record::Party> parties);

// Certificates are most of a record's bytes, and nearly every router has them already. This puts in their place what
// `find` returns, or nothing for null. False if any was null. Two bytes can ask for a large one, so it is false too if
// they would fill a message, and are more than `f` + 1 witnesses need.
bool set_certificates(pb::Record& record, const CertificateOf& find, size_t f = 0);

}  // namespace tallymesh::verdict
