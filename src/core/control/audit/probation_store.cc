#include "control/audit/probation_store.h"

#include "control/ledger/naming.h"
#include "wire/signed.h"

namespace tallymesh::audit {
namespace {

// It grows with each pardon that replaces a key in the segment.
uint64_t pardoned_in(const Route& segment, const verdict::Ledger& ledger) {
  uint64_t sum = 0;
  for (auto [at, end] = verdict::pardons_among(ledger.records()); at != end; ++at) {
    const verdict::Record::Party& renewed = at->second.parties[0];
    if (std::ranges::count(segment, renewed.id) > 0) sum += renewed.generation;
  }
  return sum;
}

}  // namespace

void ProbationStore::load(const std::map<std::string, std::string>& stored) {
  const auto entry = stored.find(std::string(verdict::Ledger::kProbationsKey));
  pb::Signed envelope;
  if (entry == stored.end() || !wire::parse(envelope, as_bytes(entry->second))) return;
  earlier_ = wire::open<pb::KeptProbations>(envelope, self_.key.public_key()).value_or(pb::KeptProbations());
  saved_ = entry->second;
  if (!ledger_.is_whole()) begin_again();
}

// The book may be a backup's, and offences may have begun each probation again at any time until this start. It leaves
// the disk at once, or a restart that comes before the first review would take it for the present one.
void ProbationStore::begin_again() {
  ledger_.store_aside(verdict::Ledger::kProbationsKey, "");
  doubted_until_ = clock_.now() - 1s;  // a review comes up to a second after a probation's end
}

void ProbationStore::forgive(RouterId router) {
  for (pb::KeptProbations::Probation& kept : *earlier_.mutable_probations()) {
    if (std::ranges::count(kept.segment(), number(router)) > 0) kept.clear_until();
  }
}

// It rests only on what is stored, so it comes out the same after a restart, and in whatever order things arrive.
void ProbationStore::forgive_by_date(std::span<const verdict::Declaration> declared) {
  for (const auto& [part, until] : cleared_) penalty_.forgive(part, until);
  if (std::ranges::none_of(declared, [&](const auto& one) { return ledger_.predates_a_pardon(one); })) return;
  for (auto [at, end] = verdict::pardons_among(ledger_.records()); at != end; ++at) {
    const verdict::Record& pardon = at->second;
    if (pardon.parties[0].generation > 0)
      penalty_.forgive({pardon.parties[0].id}, clock_.instant_of(MeshTime(pardon.epoch * 1s)));
  }
}

void ProbationStore::review() {
  const std::vector<verdict::Declaration> declared = ledger_.declared();
  resume(declared);
  // An empty disk is sent the pardons before its own verdicts, when there is nothing yet to forgive.
  for (const verdict::Declaration& one : declared) {
    if (penalty_.probation_of(one.segment).declared == 0 && ledger_.predates_a_pardon(one))
      penalty_.resume(one.segment, {.until = clock_.now(), .declared = one.since});
  }
  penalty_.review(declared);  // which dates the verdicts that the book lacks
  forgive_by_date(declared);
  const std::vector<Route> passed = penalty_.review(declared);
  if (ledger_.may_store_aside()) save(declared);
  for (const Route& segment : passed) {
    const auto is_in_it = [&](const auto& clear) { return verdict::holds_part(segment, clear.first); };
    ledger_.lift(segment, std::ranges::any_of(cleared_, is_in_it));
  }
  cleared_.clear();
  sign_longer_ones(declared);
}

// A disk that is lost, or older than the change, has only the declaration to go by. A probation that merely begins
// again is about as long as was signed, and one that grows at least doubles.
void ProbationStore::sign_longer_ones(std::span<const verdict::Declaration> declared) {
  std::map<Route, const verdict::Declaration*> longest;  // a segment may stand in two slots
  for (const verdict::Declaration& one : declared) {
    const verdict::Declaration*& known = longest[one.segment];
    if (!known || one.probation > known->probation) known = &one;
  }
  for (const auto& [segment, one] : longest) {
    const Duration left = penalty_.probation_of(segment).until - clock_.now();
    if (one->probation > 0s && left > one->probation * 3 / 2) ledger_.renew(*one);
  }
}

// `today` is by the book's own clock. If hosts have booted in its past, no time has passed.
void ProbationStore::resume(std::span<const verdict::Declaration> declared) {
  const pb::KeptProbations earlier = std::exchange(earlier_, {});
  const MeshTime written(earlier.written() * 1s);
  const Shift shift = earlier.has_shift_s() ? limits::shift_of(earlier.shift_s()) : clock_.shift();
  const MeshTime today = written + std::max<Duration>(clock_.mesh() - clock_.readings_of(written, shift).latest, 0s);
  for (const pb::KeptProbations::Probation& kept : earlier.probations()) {
    const auto declaration = std::ranges::find_if(
        declared, [&](const auto& one) { return std::ranges::equal(one.segment, kept.segment(), {}, number); });
    if (declaration == declared.end()) continue;
    // A restart may have come between a pardon and the next review.
    const bool is_forgiven =
        kept.until() == 0 || (kept.has_pardoned() && pardoned_in(declaration->segment, ledger_) > kept.pardoned());
    Instant until = clock_.now();
    if (!is_forgiven) until += std::max<Duration>(MeshTime(kept.until() * 1s) - today, 0s);
    if (doubted_until_ && !is_forgiven) until = std::max(until, *doubted_until_ + kept.length_s() * 1s);
    const MeshTime offended((kept.offended() > 0 ? kept.offended() : earlier.written() + 1) * 1s);
    penalty_.resume(declaration->segment, {.verdicts = static_cast<int>(kept.verdicts()),
                                           .length = kept.length_s() * 1s,
                                           .until = until,
                                           .lossy_until = kept.is_lossy() ? until : Instant{},
                                           .declared = kept.declared(),
                                           .offended = clock_.now() - std::max<Duration>(today - offended, 0s)});
  }
}

void ProbationStore::save(std::span<const verdict::Declaration> declared) {
  pb::KeptProbations book;
  for (const verdict::Declaration& declaration : declared) {
    const Probation probation = penalty_.probation_of(declaration.segment);
    pb::KeptProbations::Probation& kept = *book.add_probations();
    for (const RouterId router : declaration.segment) kept.add_segment(number(router));
    kept.set_verdicts(probation.verdicts);
    kept.set_length_s(probation.length / 1s);
    kept.set_until(clock_.mesh_of(probation.until).time_since_epoch() / 1s);
    kept.set_is_lossy(probation.lossy_until > clock_.now());
    kept.set_declared(probation.declared);
    kept.set_pardoned(pardoned_in(declaration.segment, ledger_));
    if (probation.offended) kept.set_offended(clock_.mesh_of(*probation.offended).time_since_epoch() / 1s + 1);
  }
  const std::string news = book.SerializeAsString();
  if (std::exchange(saved_, news) == news) return;
  book.set_written(clock_.epoch());
  book.set_shift_s(clock_.shift().count());
  ledger_.store_aside(verdict::Ledger::kProbationsKey,
                      declared.empty() ? "" : wire::sign(book, self_.key).SerializeAsString());
}

}  // namespace tallymesh::audit
