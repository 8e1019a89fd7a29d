#include "wire/train.h"

namespace tallymesh::wire {

std::optional<Piece> Piece::parse(Bytes datagram, uint64_t expected) {
  if (datagram.size() < kPieceOverhead || datagram.size() > kTrainBytes) return std::nullopt;
  Reader reader(datagram.subspan(kAddressSize));
  Piece piece{widen(reader.get<uint32_t>(), expected), reader.get<uint8_t>(), reader.get<uint8_t>()};
  piece.bytes = reader.take(datagram.size() - kPieceOverhead);
  piece.attempt = reader.get<uint8_t>();
  std::memcpy(&piece.ticket, reader.rest().data(), kTicketSize);
  if (!is_possible(piece.train()) || piece.index >= piece.pieces || piece.attempt == 0) return std::nullopt;
  return piece;
}

Datagrams first_train(Datagrams datagrams) {
  const Bytes first = datagrams.front();
  if (first.size() <= kPieceOverhead || first[0] != static_cast<uint8_t>(DatagramType::kPiece))
    return datagrams.first(1);
  const size_t pieces = first[kHeaderSize - 2];
  bool is_whole = pieces < datagrams.size() && datagrams[pieces].size() >= kHeaderSize &&
                  datagrams[pieces][0] == static_cast<uint8_t>(DatagramType::kSealed) &&
                  load<RouterId>(&datagrams[pieces][1]) == load<RouterId>(&first[1]);
  for (size_t index = 0; is_whole && index < pieces; ++index) {
    const Bytes piece = datagrams[index];
    is_whole = piece.size() == first.size() && std::memcmp(piece.data(), first.data(), kHeaderSize - 1) == 0 &&
               piece[kHeaderSize - 1] == index;
  }
  return datagrams.first(is_whole ? pieces + 1 : 1);
}

void finish_piece(std::span<uint8_t> datagram, RouterId sender, const Piece& piece) {
  store(datagram.data(), DatagramType::kPiece);
  store(&datagram[1], sender);
  store(&datagram[kAddressSize], static_cast<uint32_t>(piece.number));
  datagram[kHeaderSize - 2] = piece.pieces;
  datagram[kHeaderSize - 1] = piece.index;
  datagram.last(kPieceTrailerSize)[0] = piece.attempt;
  std::memcpy(datagram.last(kTicketSize).data(), &piece.ticket, kTicketSize);
}

}  // namespace tallymesh::wire
