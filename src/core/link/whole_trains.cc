#include "link/whole_trains.h"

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
  keys.expect(named.bytes());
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

SealedTrain UnsealedTrain::write(std::span<uint8_t> out) const {
  const Seal seal = keys.seal(content, train);
  for (uint8_t index = 0; index < train.pieces; ++index, out = out.subspan(piece_size())) {
    wire::Piece piece{number, train.pieces, index};
    piece.bytes = content.subspan(size_t{index} * train.piece_bytes, train.piece_bytes);
    piece.ticket = keys.ticket(piece);
    std::copy_n(piece.bytes.data(), piece.bytes.size(), &out[wire::kHeaderSize]);
    wire::finish_piece(out.first(piece_size()), sender_of(ends), piece);
  }
  uint8_t* at = out.data();
  const Bytes footer = ends.subspan(wire::kHeaderSize);
  for (const Bytes part : {ends.first(wire::kHeaderSize), content.subspan(train.bytes()), footer})
    at = std::copy_n(part.data(), part.size(), at);
  store(at - footer.size() + wire::kTrainInFooter + wire::kTrainSize - wire::kTagSize, seal.digest);
  store(at, keys.tags.tag({out.data(), at}, seal.tail));
  return {neighbor, number, keys.tags, seal};
}

}  // namespace tallymesh::link
