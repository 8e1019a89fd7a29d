#include "dataplane/link/whole_trains.h"

namespace tallymesh::link {
namespace {

RouterId sender_of(Bytes datagram) { return load<RouterId>(&datagram[1]); }

}  // namespace

bool join_train(const TagKeys& keys, wire::Datagrams train, Buffer& content) {
  const auto tail = wire::SealedDatagram::parse(train.back());
  if (!tail) return false;
  const wire::Train named = wire::train_in(tail->footer);
  if (!wire::is_possible(named) || named.pieces != train.size() - 1 ||
      named.piece_bytes != train.front().size() - wire::kPieceOverhead) {
    return false;
  }
  keys.prefetch(named.bytes());
  for (const Bytes piece : train.first(named.pieces))
    append(content, piece.subspan(wire::kHeaderSize, named.piece_bytes));
  const bool is_intact = crypto::same(keys.digest(Bytes(content).last(named.bytes())), named.digest);
  append(content, tail->content);
  return is_intact;
}

void JoinedTrains::join(wire::Datagrams datagrams) {
  trains_.clear();
  for (wire::Datagrams train; !datagrams.empty(); datagrams = datagrams.subspan(train.size())) {
    train = wire::first_train(datagrams);
    const auto known = train.size() > 1 ? keys_.find(sender_of(train.front())) : keys_.end();
    if (known == keys_.end()) continue;
    if (contents_.size() == trains_.size()) contents_.emplace_back();
    Buffer& content = contents_[trains_.size()];
    content.clear();
    if (join_train(known->second, train, content)) trains_.push_back({train, known->second, content});
  }
}

std::optional<Bytes> JoinedTrains::find(wire::Datagrams train, const TagKeys& keys) {
  for (const Train& joined : trains_) {
    const bool is_same = joined.datagrams.back().data() == train.back().data() && joined.keys.is_copy_of(keys);
    if (is_same) return joined.content;  // the tail names it, whatever pieces come with that
  }
  keys_.erase(sender_of(train.front()));
  keys_.try_emplace(sender_of(train.front()), keys);
  return std::nullopt;
}

SealedTrain UnsealedTrain::write(std::span<uint8_t> out, std::vector<Bytes>* parts) const {
  const Seal seal = keys.seal(content, train);
  uint8_t* at = out.data();
  const uint8_t* unlisted = at;
  const auto copy = [&](Bytes bytes) { at = std::copy_n(bytes.data(), bytes.size(), at); };
  const auto put_content = [&](Bytes bytes) {
    if (!parts) return copy(bytes);
    parts->emplace_back(std::exchange(unlisted, at), at);
    parts->push_back(bytes);
  };
  if (parts) parts->clear();
  for (uint8_t index = 0; index < train.pieces; ++index) {
    wire::Piece piece{number, train.pieces, index};
    piece.bytes = content.subspan(size_t{index} * train.piece_bytes, train.piece_bytes);
    piece.ticket = keys.ticket(piece);
    uint8_t* const header = std::exchange(at, at + wire::kHeaderSize);
    put_content(piece.bytes);
    at += wire::kPieceTrailerSize;
    wire::finish_piece({header, at}, sender_of(ends), piece);
  }
  copy(ends.first(wire::kHeaderSize));
  put_content(content.subspan(train.bytes()));
  uint8_t* const footer = at;
  copy(ends.subspan(wire::kHeaderSize));
  store(footer + wire::kTrainInFooter + wire::kTrainSize - wire::kTagSize, seal.digest);
  copy(keys.tags.tag(ends.first(wire::kHeaderSize), seal.tail, {footer, at}));
  if (parts) parts->emplace_back(unlisted, at);
  return {neighbor, number, keys.tags, seal};
}

}  // namespace tallymesh::link
