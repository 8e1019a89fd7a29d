#include "dataplane/link/joiner.h"

#include <utility>

namespace tallymesh::link {

bool Joiner::add(const wire::Piece& piece) {
  return put(partial_for(piece.number, piece.train()), piece.index, piece.attempt, piece.bytes);
}

void Joiner::add(const Tail& tail, Bytes content) {
  Partial& partial = partial_for(tail.number, tail.train);
  if (put(partial, tail.train.pieces, 1, content)) partial.tail = tail;
}

std::optional<Joiner::Whole> Joiner::take(uint64_t number) {
  const auto train = place_of(number);
  if (train == trains_.end() || train->tail.number != number || train->missing > 0) return std::nullopt;
  Whole whole{train->tail, std::move(train->buffer)};
  trains_.erase(train);
  return whole;
}

Joiner::Trains::iterator Joiner::place_of(uint64_t number) {
  return std::ranges::lower_bound(trains_, number, {}, [](const Partial& one) { return one.tail.number; });
}

Joiner::Partial& Joiner::partial_for(uint64_t number, const wire::Train& train) {
  if (const auto known = place_of(number); known != trains_.end() && known->tail.number == number) {
    if (known->tail.train.pieces == train.pieces && known->tail.train.piece_bytes == train.piece_bytes) return *known;
    forget(known);
  }
  if (trains_.size() == kMostTrains) forget(std::prev(trains_.end()));
  Partial& partial = *trains_.insert(place_of(number), Partial{});
  partial.tail = {.number = number, .train = train};
  partial.buffer.bytes = pool_->take(std::min(train.bytes() + train.piece_bytes, wire::kTrainBytes));
  partial.buffer.train = train;
  partial.missing = train.pieces + 1;
  return partial;
}

// Whoever has seen a piece can send its ticket with other bytes. So the first to come counts, until the next attempt.
bool Joiner::put(Partial& partial, size_t index, uint8_t attempt, Bytes bytes) {
  if (attempt <= partial.attempts[index]) return false;
  partial.missing -= std::exchange(partial.attempts[index], attempt) == 0;
  Buffer& all = partial.buffer.bytes;
  const size_t at = wire::kHeaderSize + index * partial.tail.train.piece_bytes;
  if (at < all.size()) {
    std::memcpy(&all[at], bytes.data(), bytes.size());
  } else {
    all.resize(at);
    append(all, bytes);
  }
  return true;
}

void Joiner::forget(Trains::iterator train) {
  pool_->give(std::move(train->buffer.bytes));
  trains_.erase(train);
}

}  // namespace tallymesh::link
