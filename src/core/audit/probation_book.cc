#include "audit/probation_book.h"

#include "wire/signed.h"

namespace tallymesh::audit {

void ProbationBook::load(const std::map<std::string, std::string>& stored) {
  const auto entry = stored.find(std::string(verdict::Ledger::kProbationsKey));
  pb::Signed envelope;
  if (entry == stored.end() || !wire::parse(envelope, as_bytes(entry->second))) return;
  earlier_ = wire::open<pb::KeptProbations>(envelope, self_.key.public_key()).value_or(pb::KeptProbations());
  saved_ = entry->second;
}

void ProbationBook::forgive(RouterId router) {
  for (pb::KeptProbations::Probation& kept : *earlier_.mutable_probations()) {
    if (std::ranges::count(kept.segment(), number(router)) > 0) kept.clear_until();
  }
}

void ProbationBook::review() {
  const std::vector<verdict::Declaration> declared = ledger_.declared();
  resume(declared);
  // An empty disk is sent the pardons before its own verdicts, when there is nothing yet to forgive.
  for (const verdict::Declaration& one : declared) {
    if (penalty_.probation_of(one.segment).declared == 0 && ledger_.predates_a_pardon(one))
      penalty_.resume(one.segment, {.until = clock_.now(), .declared = one.since});
  }
  const std::vector<Route> passed = penalty_.review(declared);
  if (ledger_.may_store_aside()) save(declared);
  for (const Route& segment : passed) ledger_.lift(segment);
}

// If the clock has gone back, no time has passed since the book was written.
void ProbationBook::resume(std::span<const verdict::Declaration> declared) {
  const pb::KeptProbations earlier = std::exchange(earlier_, {});
  const MeshTime today = std::max(clock_.mesh(), MeshTime(earlier.written() * 1s));
  for (const pb::KeptProbations::Probation& kept : earlier.probations()) {
    const auto declaration = std::ranges::find_if(
        declared, [&](const auto& one) { return std::ranges::equal(one.segment, kept.segment(), {}, number); });
    if (declaration == declared.end()) continue;
    const Instant until = clock_.now() + std::max<Duration>(MeshTime(kept.until() * 1s) - today, 0s);
    penalty_.resume(declaration->segment, {.verdicts = static_cast<int>(kept.verdicts()),
                                           .length = kept.length_s() * 1s,
                                           .until = until,
                                           .lossy_until = kept.is_lossy() ? until : Instant{},
                                           .declared = kept.declared()});
  }
}

void ProbationBook::save(std::span<const verdict::Declaration> declared) {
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
  }
  const std::string news = book.SerializeAsString();
  if (std::exchange(saved_, news) == news) return;
  book.set_written(clock_.epoch());
  ledger_.store_aside(verdict::Ledger::kProbationsKey,
                      declared.empty() ? "" : wire::sign(book, self_.key).SerializeAsString());
}

}  // namespace tallymesh::audit
