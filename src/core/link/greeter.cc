#include "link/greeter.h"

#include "crypto/fast.h"

namespace tallymesh::link {
namespace {

constexpr Duration kFirstPause = 50ms;
// A burst of loss takes a number of datagrams, however far apart they are. So sparse greetings would draw it out.
constexpr Duration kLongestPause = 100ms;
constexpr Duration kLongestPauseForAStranger = 500ms;

Buffer greeting_tag(const crypto::Secret& shared, Bytes covered) {
  const crypto::Secret tag = crypto::derive(shared, "greeting", covered);
  return {tag.begin(), tag.begin() + wire::kGreetingTagSize};
}

}  // namespace

Greeter::Greeter(Context& context, RouterId neighbor)
    : context_(context),
      neighbor_(neighbor),
      identity_(context.self.certificate.message().identity()),
      offer_(context.random() | 1) {}

void Greeter::poll() {
  if (context_.clock.now() < next_greeting_) return;
  pause_ = std::clamp(pause_ * 3 / 2, kFirstPause, peer_ ? kLongestPause : kLongestPauseForAStranger);
  next_greeting_ = context_.clock.now() + pause_;
  greet({offer_, 0}, false);
}

void Greeter::on_session_closed() {
  // A handshake in progress may have named a boot id that is now given up.
  offer_ = context_.random() | 1;
  session_.reset();
  pause_ = {};
}

std::optional<SessionKeys> Greeter::on_greeting(Bytes datagram) {
  const Bytes covered = datagram.first(std::max(datagram.size(), wire::kGreetingTagSize) - wire::kGreetingTagSize);
  pb::Greeting greeting;
  if (covered.size() < wire::kAddressSize || !wire::parse(greeting, covered.subspan(wire::kAddressSize))) {
    context_.counters.count(Reject::kMalformed);
    return std::nullopt;
  }
  if (!recognise(greeting.identity())) return std::nullopt;
  if (crypto::same(greeting_tag(peer_->shared, covered), datagram.last(wire::kGreetingTagSize))) {
    return answer(greeting);
  }
  // The neighbour cannot tag a greeting before it has heard who we are. Tell it, and believe nothing.
  if (greeting.nonce() != 0) context_.counters.count(Reject::kBadTag);
  // Anyone can send this, so it must not draw a fresh offer: a neighbour that took one up would end a live session.
  if (greeting.nonce() == 0 && introductions_.take(context_.clock.now())) {
    greet(session_.value_or(Nonces{offer_, 0}), session_.has_value());
  }
  return std::nullopt;
}

bool Greeter::recognise(const pb::Signed& identity) {
  const auto refuse = [&](Reject reason) {
    context_.counters.count(reason);
    return false;
  };
  const auto claim = wire::peek<pb::Identity>(identity);
  if (!claim || claim->id() != number(neighbor_)) return refuse(Reject::kMalformed);
  if (context_.listener.is_dead_key(neighbor_, claim->generation())) return refuse(Reject::kDeadKey);
  if (peer_ && identity.body() == peer_->identity) return true;
  if (peer_ && claim->generation() <= peer_->generation) return refuse(Reject::kDeadKey);
  if (!context_.strangers.take(context_.clock.now())) return refuse(Reject::kOverBudget);
  if (!wire::open<pb::Identity>(identity, context_.self.operator_key)) return refuse(Reject::kBadSignature);
  const auto key = wire::public_key(claim->key());
  const auto shared = key ? context_.self.key.shared_with(*key) : std::nullopt;
  if (!shared) return refuse(Reject::kMalformed);
  peer_ = {identity.body(), claim->generation(), *shared};
  next_greeting_ = {};
  return true;
}

std::optional<SessionKeys> Greeter::answer(const pb::Greeting& greeting) {
  const Instant now = context_.clock.now();
  if (session_ && greeting.nonce() == session_->theirs) {
    if (!greeting.done() && answers_.take(now)) greet(*session_, true);
    return std::nullopt;
  }
  if (greeting.echo() != offer_) {
    if (greeting.echo() == 0 && answers_.take(now)) greet({offer_, greeting.nonce()}, false);
    return std::nullopt;
  }
  const Nonces nonces{std::exchange(offer_, context_.random() | 1), greeting.nonce()};
  session_ = nonces;
  if (!greeting.done()) greet(nonces, true);
  return SessionKeys{session_key(context_.self.id(), nonces), session_key(neighbor_, {nonces.theirs, nonces.mine}),
                     Incarnation{BootId{greeting.boot()}, peer_->generation}};
}

// A neighbour that has a new key, and so cannot check our tag, still learns our identity from this, and answers.
void Greeter::greet(Nonces nonces, bool done) {
  pb::Greeting greeting;
  *greeting.mutable_identity() = identity_;
  if (peer_) {
    greeting.set_boot(static_cast<uint64_t>(context_.self.boot));
    greeting.set_nonce(nonces.mine);
    greeting.set_echo(nonces.theirs);
    greeting.set_done(done);
  }
  Buffer datagram;
  put(datagram, wire::DatagramType::kGreeting);
  put(datagram, context_.self.id());
  append(datagram, as_bytes(greeting.SerializeAsString()));
  append(datagram, peer_ ? greeting_tag(peer_->shared, datagram) : Buffer(wire::kGreetingTagSize));
  context_.counters.bytes.control += datagram.size();
  context_.listener.transmit(neighbor_, datagram);
}

crypto::Secret Greeter::session_key(RouterId sender, Nonces nonces) const {
  Buffer salt;
  put(salt, sender);
  put(salt, nonces);
  return crypto::derive(peer_->shared, "session", salt);
}

}  // namespace tallymesh::link
