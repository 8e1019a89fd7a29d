#include "manage/copy_channel.h"

namespace tallymesh {
namespace {

constexpr size_t kLargestCopyPiece = limits::kLargestBody;
constexpr size_t kMostCopiesWaiting = 4;  // a request and an answer, and as many from the session before
constexpr double kCopiesShareOfLink = 0.01;
constexpr uint64_t kUnknownLinkBps = 20'000'000;
constexpr double kLeastCopyBytesPerSecond = 2000;
constexpr double kLeastCostOfCopy = 16 << 10;  // in bytes, as even a short message may take the host to its disk
constexpr Duration kCopyCredit = 20ms;         // so that the rate does not depend on how often polls come

}  // namespace

void CopyChannel::open(RouterId neighbor) {
  Peer& peer = peers_[neighbor];
  peer = {.deliveries = peer.deliveries};
  busy_.insert(neighbor);
}

bool CopyChannel::send(RouterId neighbor, std::string message) {
  const link::Neighbor* link = links_.find(neighbor);
  if (!link || link->state() != link::State::kUp || message.size() > kLargestMessage) return false;
  Peer& peer = peers_[neighbor];
  if (peer.outgoing.size() >= kMostCopiesWaiting) return false;
  peer.outgoing.push_back(std::move(message));
  busy_.insert(neighbor);
  return true;
}

bool CopyChannel::on_piece(RouterId neighbor, const pb::Control& piece) {
  Peer& peer = peers_[neighbor];
  const std::string& bytes = piece.has_copy_end() ? piece.copy_end() : piece.copy_piece();
  if (peer.arriving.size() + bytes.size() > kLargestMessage || peer.arrived.size() >= kMostCopiesWaiting) {
    peer.arriving = {};
    return false;
  }
  peer.arriving += bytes;
  if (!piece.has_copy_end()) return true;
  peer.arrived.push_back(std::exchange(peer.arriving, {}));
  busy_.insert(neighbor);
  return true;
}

void CopyChannel::poll() {
  std::erase_if(busy_, [&](RouterId neighbor) { return !serve(neighbor, peers_.at(neighbor)); });
}

bool CopyChannel::serve(RouterId neighbor, Peer& peer) {
  link::Neighbor* link = links_.find(neighbor);
  if (!link || !link->has_session()) {
    peer = {.deliveries = peer.deliveries};
    return false;
  }
  if (link->state() != link::State::kUp) return true;
  if (!std::exchange(peer.is_announced, true)) host_.on_copy_channel_opened(neighbor);
  if (!peer.arrived.empty() &&
      peer.deliveries.take(clock_.now(), std::max(kLeastCostOfCopy, static_cast<double>(peer.arrived[0].size())))) {
    host_.on_copy_message(neighbor, as_bytes(peer.arrived.front()));
    peer.arrived.pop_front();
  }
  if (!link->has_unsent()) {
    while (!peer.outgoing.empty() && peer.next_piece <= clock_.now()) send_piece(*link, peer);
  }
  return !peer.outgoing.empty() || !peer.arrived.empty();
}

void CopyChannel::send_piece(const link::Neighbor& link, Peer& peer) {
  const std::string bytes = peer.outgoing.front().substr(peer.sent, kLargestCopyPiece);
  const bool is_last = peer.sent + bytes.size() == peer.outgoing.front().size();
  const uint64_t known_bps = std::max(link.report().capacity_bps, link.report().measured_bps);
  const double rate = std::clamp(kCopiesShareOfLink * static_cast<double>(known_bps ? known_bps : kUnknownLinkBps) / 8,
                                 kLeastCopyBytesPerSecond, kMostBytesPerSecond);
  peer.next_piece = std::max(peer.next_piece, clock_.now() - kCopyCredit) +
                    std::chrono::duration_cast<Duration>(kLargestCopyPiece / rate * 1s);
  pb::Control piece;
  is_last ? piece.set_copy_end(bytes) : piece.set_copy_piece(bytes);
  if (!links_.send(link.neighbor(), piece)) return;
  peer.sent = is_last ? 0 : peer.sent + bytes.size();
  if (is_last) peer.outgoing.pop_front();
}

}  // namespace tallymesh
