#include "router/inbox.h"

#include "wire/signed.h"

namespace tallymesh {
namespace {

// Work is counted in public-key operations, of about 60 microseconds each.
constexpr double kWorkPerPoll = 100;  // so that packets never wait long behind control messages
constexpr double kWorkPerMessage = 0.02;
constexpr double kWorkPerByte = 1.0 / 8192;
constexpr double kWorkPerRecord = 0.5;

// Whole, since it includes the work of whatever ran on this thread before: a fraction would be rounded by that.
uint64_t public_key_work() {
  const crypto::Work& work = crypto::work();
  return work.signatures + work.verifications + work.key_exchanges;
}

uint64_t faults_in(const Counters& counters) {
  const auto count = [&](Reject reason) { return counters.rejects[static_cast<size_t>(reason)]; };
  return count(Reject::kMalformed) + count(Reject::kBadSignature) + count(Reject::kUnexpected) +
         count(Reject::kOverBudget);
}

// A correct router checks what it floods. What it passes along a route may be another's fault.
bool is_its_own_doing(const pb::Control& message) {
  return message.has_inventory() || message.has_record() || message.has_record_request() || message.has_spent() ||
         message.has_advertisement() || message.has_certificate() || message.has_certificate_request() ||
         message.kind_case() == pb::Control::KIND_NOT_SET;
}

bool is_advertisement_of(RouterId router, const pb::Control& message) {
  const auto says = wire::peek<pb::Advertisement>(message.advertisement());
  return message.has_advertisement() && says && says->router() == number(router);
}

}  // namespace

void Inbox::poll() {
  const auto& all = links_.all();
  double work = 0;
  for (size_t visited = 0; visited < all.size() && work < kWorkPerPoll; ++visited) {
    link::Link& link = *all[next_reader_++ % all.size()];
    while (link.session() && link.session()->stream().has_unread() && work < kWorkPerPoll &&
           link.work().has_room(clock_.now())) {
      const auto bytes = link.session()->stream().read();
      if (!bytes) break;
      work += read(link, *bytes);
    }
  }
}

// Returns the work that it took.
double Inbox::read(link::Link& link, Bytes bytes) {
  const uint64_t before = public_key_work();
  const uint64_t faults = faults_in(counters_);
  pb::Control message;
  bool asker_pays = false;
  if (!wire::parse(message, bytes)) {
    message.Clear();
    counters_.count(Reject::kMalformed);
  } else {
    asker_pays = dispatch_(link.neighbor(), message);
  }
  const auto signatures = static_cast<double>(public_key_work() - before);
  const double handling =
      kWorkPerMessage + kWorkPerByte * static_cast<double>(bytes.size()) + (message.has_record() ? kWorkPerRecord : 0);
  link.work().spend(handling + (asker_pays ? 0 : signatures));
  if ((faults_in(counters_) > faults && is_its_own_doing(message)) || is_advertisement_of(link.neighbor(), message)) {
    link.on_waste();
    if (link.is_shut()) on_flooder_(link.neighbor());
  }
  return handling + signatures;
}

}  // namespace tallymesh
