#include "control/neighbor/control_reader.h"

#include "wire/packed_exchange.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

// Work is counted in public-key operations, of about 60 microseconds each.
constexpr double kWorkPerPoll = 100;  // so that packets never wait long behind control messages
constexpr double kWorkPerMessage = 0.02;
constexpr double kWorkPerByte = 1.0 / 8192;
constexpr double kWorkPerRecord = 0.5;
constexpr double kRecordByteWeight = 4;  // the costliest megabyte takes 27 ms

// Whole, since it includes the work of whatever ran on this thread before: a fraction would be rounded by that.
uint64_t public_key_work() {
  const crypto::Work& work = crypto::work();
  return work.signatures + work.verifications + work.key_exchanges;
}

// To a router with an old operator.pub, all that a correct neighbour sends as a session begins may look forged, and so
// may the certificates that it asks for. Its links must stay up, and the budget of work bounds what a liar gains.
bool may_rest_on_a_later_key(const link::Neighbor& neighbor, wire::ControlKind kind, Instant now) {
  if (kind == pb::Control::kRecord) return neighbor.state() == link::State::kSyncing;
  if (kind == pb::Control::kOrder) return now < neighbor.opened() + limits::kDistrustTime;
  return kind == pb::Control::kCertificate;
}

bool is_a_fault(Rejection rejection, bool may_be_true) {
  return rejection == Reject::kMalformed || (rejection == Reject::kBadSignature && !may_be_true) ||
         rejection == Reject::kUnexpected || rejection == Reject::kOverBudget;
}

// A correct router checks what it floods. What it passes along a route may be another's fault.
bool is_its_own_doing(wire::ControlKind kind) {
  return kind != pb::Control::kTrace && kind != pb::Control::kTestimony && kind != pb::Control::kExchange &&
         kind != pb::Control::kCanvass;
}

bool is_advertisement_of(RouterId router, const pb::Control& message) {
  const auto says = wire::peek<pb::Advertisement>(message.advertisement());
  return message.has_advertisement() && says && says->router() == number(router);
}

}  // namespace

void ControlReader::poll() {
  const auto& all = links_.all();
  const uint64_t worth_a_look = std::exchange(unread_, 0) | links_.take_arrivals();
  double work = 0;
  for (size_t visited = 0; visited < all.size() && work < kWorkPerPoll; ++visited) {
    const size_t place = next_reader_++ % all.size();
    if ((worth_a_look & boundary::Links::bit_of(place)) == 0) continue;
    link::Neighbor& neighbor = *all[place];
    while (neighbor.inbox() && work < kWorkPerPoll && neighbor.work().has_room(clock_.now())) {
      const auto taken = take_next(neighbor);
      if (!taken) break;
      work += *taken;
    }
    if (neighbor.inbox()) unread_ |= boundary::Links::bit_of(place);
  }
  if (work >= kWorkPerPoll) unread_ |= worth_a_look;
}

// Returns the work that it took, or nothing if more of the message must come first.
std::optional<double> ControlReader::take_next(link::Neighbor& neighbor) {
  link::Inbox& stream = *neighbor.inbox();
  const auto heading = stream.next();
  if (!heading) return std::nullopt;
  const wire::ControlKind kind = wire::kind_of(heading->start);
  const bool is_too_large = heading->size > wire::largest_size(kind);
  if (is_too_large || !neighbor.awaited().admits(kind)) {
    stream.skip();
    counters_.count(is_too_large ? Reject::kMalformed : Reject::kUnexpected);
    neighbor.work().spend(kWorkPerMessage);
    if (is_too_large || is_its_own_doing(kind)) on_waste(neighbor);
    return kWorkPerMessage;
  }
  const auto bytes = stream.read();
  if (!bytes) return std::nullopt;
  neighbor.awaited().on_read(kind);
  return read(neighbor, *bytes);
}

// Returns the work that it took.
double ControlReader::read(link::Neighbor& neighbor, Bytes bytes) {
  const uint64_t before = public_key_work();
  const bool may_be_true = may_rest_on_a_later_key(neighbor, wire::kind_of(bytes), clock_.now());
  alignas(8) std::array<char, 2048> memory;  // a fresh block of the heap would miss the cache
  google::protobuf::Arena arena(memory.data(), memory.size());
  pb::Control& message = *google::protobuf::Arena::CreateMessage<pb::Control>(&arena);
  Handled handled;
  size_t largest = bytes.size();  // certificates are put into a record, and may be taken out again
  if (!wire::parse_control(message, bytes) || (message.has_exchange() && !wire::unpack(*message.mutable_exchange()))) {
    message.Clear();
    handled.rejection = counters_.reject(Reject::kMalformed);
  } else if (message.has_record() && !neighbor.shown_by_it().restore(*message.mutable_record())) {
    handled.rejection = counters_.reject(Reject::kMalformed);
  } else {
    if (message.has_record()) {
      neighbor.shown_by_it().note(message.record());
      largest = std::max(largest, message.ByteSizeLong());
    }
    handled = dispatch_(neighbor.neighbor(), message);
  }
  const auto signatures = static_cast<double>(public_key_work() - before);
  if (message.has_record()) largest = std::max(largest, message.ByteSizeLong());
  const double parsing = kWorkPerByte * static_cast<double>(largest);
  const double handling =
      kWorkPerMessage + (message.has_record() ? kWorkPerRecord + kRecordByteWeight * parsing : parsing);
  neighbor.work().spend(handling + (handled.asker_pays ? 0 : signatures));
  const bool is_its_fault =
      is_a_fault(handled.rejection, may_be_true || handled.is_of_another_key) && is_its_own_doing(message.kind_case());
  if (is_its_fault || is_advertisement_of(neighbor.neighbor(), message)) on_waste(neighbor);
  return handling + signatures;
}

void ControlReader::on_waste(link::Neighbor& neighbor) {
  neighbor.on_waste();
  if (neighbor.is_shut()) on_flooder_(neighbor.neighbor());
}

}  // namespace tallymesh
