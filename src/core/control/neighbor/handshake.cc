#include "control/neighbor/handshake.h"

#include "crypto/fast.h"
#include "wire/datagram.h"
#include "wire/signed.h"

namespace tallymesh::link {
namespace {

Buffer greeting_tag(const crypto::Secret& shared, Bytes covered) {
  const crypto::Secret tag = crypto::derive(shared, "greeting", covered);
  return {tag.begin(), tag.begin() + wire::kGreetingTagSize};
}

}  // namespace

std::string_view describe(Obstacle obstacle) {
  switch (obstacle) {
    case Obstacle::kSilence:
      return "nothing comes from it: it is not running, or an address, a firewall or its certificate leaves us out";
    case Obstacle::kOtherVersion:
      return "it speaks another version of the protocol: run the same release at both ends";
    case Obstacle::kOtherOperator:
      return "its certificate is not from our operator key: give both ends the same operator.pub";
    case Obstacle::kDeadKey:
      return "its key has been replaced: restart it with the new one";
    case Obstacle::kWrongKey:
      return "its greetings fail authentication: one end has a key that the other does not expect";
    case Obstacle::kOtherSize:
      return "one end sends larger datagrams than the other accepts: give both their latest tallyd.yaml";
    case Obstacle::kUnanswered:
      return "we hear it, but it does not answer: our datagrams do not reach it, or it refuses our certificate";
  }
  return {};
}

Handshake::Handshake(NeighborContext& context, RouterId neighbor, Transmit transmit)
    : context_(context),
      neighbor_(neighbor),
      transmit_(std::move(transmit)),
      identity_(context.self.certificate.message().identity()),
      cookie_(context.random() | 1) {}

void Handshake::poll() {
  const Instant now = context_.clock.now();
  if (now < next_greeting_ || (last_ && (!is_initiator() || now - last_->completed < limits::kRekeyAfter))) return;
  // A burst of loss takes a number of datagrams, however far apart they are, so sparse greetings would draw it out.
  // But a neighbour that stalls must read and answer every one.
  const Duration longest = std::max(peer_ ? 2 * limits::kGreetingPause : 10 * limits::kGreetingPause,
                                    std::min(context_.overload->longest_stall(neighbor_) / 2, limits::kLagMemory));
  pause_ = std::clamp(pause_ * 3 / 2, limits::kGreetingPause, longest);
  next_greeting_ = now + pause_;
  greet({cookie_, 0});
}

void Handshake::on_session_closed() {
  last_.reset();
  begin_afresh();
}

// A handshake in progress has named a boot id and a session, which may no longer be ours.
void Handshake::begin_afresh() {
  cookie_ = context_.random() | 1;
  initiation_.reset();
  pause_ = {};
}

Obstacle Handshake::obstacle() const {
  return context_.clock.now() - heard_ < 2 * limits::kIdleDeadTime ? obstacle_ : Obstacle::kSilence;
}

bool Handshake::refuse(Reject reason, Obstacle obstacle) {
  context_.counters.count(reason);
  obstacle_ = obstacle;
  heard_ = context_.clock.now();
  return false;
}

std::optional<SessionKeys> Handshake::on_greeting(Bytes datagram) {
  const Bytes covered = datagram.first(std::max(datagram.size(), wire::kGreetingTagSize) - wire::kGreetingTagSize);
  pb::Greeting greeting;
  if (covered.size() < wire::kAddressSize || !wire::parse(greeting, covered.subspan(wire::kAddressSize))) {
    context_.counters.count(Reject::kMalformed);
    return std::nullopt;
  }
  if (!recognise(greeting.identity()) || !peer_) return std::nullopt;
  obstacle_ = Obstacle::kUnanswered;
  heard_ = context_.clock.now();
  if (crypto::same(greeting_tag(peer_->shared, covered), datagram.last(wire::kGreetingTagSize))) {
    // Else the link would come up, and lose every full datagram.
    if (greeting.sends() <= context_.settings.largest_datagram &&
        context_.settings.datagram_bytes <= greeting.accepts())
      return answer(*peer_, greeting);
    refuse(Reject::kUnexpected, Obstacle::kOtherSize);
    return std::nullopt;
  }
  if (greeting.cookie() != 0) refuse(Reject::kBadTag, Obstacle::kWrongKey);
  // The neighbour cannot tag a greeting before it has heard who we are. Anyone can ask that, so an open session
  // answers with spent cookies, which begin nothing.
  if (greeting.cookie() == 0 && introductions_.take(heard_)) greet(last_ ? last_->cookies : Cookies{cookie_, 0});
  return std::nullopt;
}

bool Handshake::recognise(const pb::Signed& identity) {
  const auto claim = wire::peek<pb::Identity>(identity);
  if (!claim || claim->id() != number(neighbor_)) return refuse(Reject::kMalformed, Obstacle::kWrongKey);
  if (context_.listener.is_dead_key(neighbor_, claim->generation()))
    return refuse(Reject::kDeadKey, Obstacle::kDeadKey);
  if (peer_ && identity.body() == peer_->identity) return true;
  if (!context_.strangers.take(context_.clock.now())) return refuse(Reject::kOverBudget, obstacle());
  if (!wire::open<pb::Identity>(identity, context_.self.operator_key)) {
    return refuse(Reject::kBadSignature, Obstacle::kOtherOperator);
  }
  if (context_.listener.is_revoked(claim->key())) return refuse(Reject::kDeadKey, Obstacle::kDeadKey);
  if (peer_ && claim->generation() <= peer_->generation) return refuse(Reject::kDeadKey, Obstacle::kDeadKey);
  const crypto::ExchangeKey key = wire::exchange_key(claim->exchange_key());
  const auto shared = context_.self.key.shared_with(key);
  if (!shared) return refuse(Reject::kMalformed, Obstacle::kOtherVersion);
  peer_ = {identity.body(), claim->generation(), key, *shared};
  initiation_.reset();
  next_greeting_ = {};
  return true;
}

std::optional<SessionKeys> Handshake::answer(const Peer& peer, const pb::Greeting& greeting) {
  const Instant now = context_.clock.now();
  if (last_ && greeting.cookie() == last_->cookies.theirs) {
    if (!is_initiator() && answers_.take(now)) greet(last_->cookies, last_->response);
    return std::nullopt;
  }
  const bool is_fresh = greeting.echo() == cookie_;
  if (is_fresh && !greeting.noise().empty()) return exchanges_.take(now) ? complete(peer, greeting) : std::nullopt;
  if (is_fresh ? is_initiator() : greeting.echo() == 0 && answers_.take(now)) {
    is_initiator() ? initiate(peer, greeting.cookie()) : greet({cookie_, greeting.cookie()});
  }
  return std::nullopt;
}

void Handshake::initiate(const Peer& peer, uint64_t echo) {
  if (!initiation_) {
    crypto::NoiseKK noise = begin_noise(peer);
    auto message = write(noise);
    if (!message) return;
    initiation_ = {noise, std::move(*message)};
  }
  greet({cookie_, echo}, initiation_->message);
}

std::optional<SessionKeys> Handshake::complete(const Peer& peer, const pb::Greeting& greeting) {
  crypto::NoiseKK noise = initiation_ ? initiation_->noise : begin_noise(peer);
  const auto payload = noise.read(as_bytes(greeting.noise()));
  const auto response = is_initiator() || !payload ? Buffer() : write(noise);
  if (!payload || payload->size() != sizeof(Payload) || !response) {
    refuse(Reject::kBadTag, Obstacle::kWrongKey);
    return std::nullopt;
  }
  const auto said = load<Payload>(payload->data());
  const bool is_renewal = last_ && said.session == last_->session;
  const uint64_t session = is_renewal ? said.session : load<uint64_t>(noise.hash().data()) | 1;
  last_ = {{cookie_, greeting.cookie()}, *response, session, context_.clock.now()};
  if (!is_initiator()) greet(last_->cookies, *response);
  begin_afresh();
  return SessionKeys{noise.split(),  {said.boot, peer.generation}, is_renewal,
                     is_initiator(), greeting.accepts(),           greeting.features()};
}

crypto::NoiseKK Handshake::begin_noise(const Peer& peer) const {
  using Role = crypto::NoiseKK::Role;
  const std::string identities = is_initiator() ? identity_.body() + peer.identity : peer.identity + identity_.body();
  return {is_initiator() ? Role::kInitiator : Role::kResponder, as_bytes("tallymesh/3" + identities),
          context_.self.key.exchange(), peer.key};
}

std::optional<Buffer> Handshake::write(crypto::NoiseKK& noise) {
  Buffer payload;
  put(payload, Payload{context_.self.boot, last_ ? last_->session : 0});
  return noise.write(payload, context_.random.secret());
}

// A neighbour that has a new key, and so cannot check our tag, still learns our identity from this, and answers.
void Handshake::greet(Cookies cookies, Bytes noise) {
  pb::Greeting greeting;
  *greeting.mutable_identity() = identity_;
  if (peer_) {
    greeting.set_cookie(cookies.mine);
    greeting.set_echo(cookies.theirs);
    greeting.set_sends(context_.settings.datagram_bytes);
    greeting.set_accepts(context_.settings.largest_datagram);
    greeting.set_features(context_.self.features);
    greeting.set_noise(std::string(as_text(noise)));
  }
  Buffer datagram;
  put(datagram, wire::DatagramType::kGreeting);
  put(datagram, context_.self.id());
  append(datagram, as_bytes(greeting.SerializeAsString()));
  append(datagram, peer_ ? greeting_tag(peer_->shared, datagram) : Buffer(wire::kGreetingTagSize));
  transmit_(datagram);
}

}  // namespace tallymesh::link
