// Puts one neighbour's trains together again, from pieces and tails that may come in any order. It keeps a train that
// lacks a piece, so the attempts to send it add up: a wire that turns bad would seldom let a long one through whole.
#pragma once

#include "dataplane/link/datagram_buffer.h"
#include "wire/train.h"

namespace tallymesh::link {

class Joiner {
 public:
  // What a tail says beside its content.
  struct Tail {
    uint64_t number = 0;
    uint64_t base = 0;
    wire::Train train;
    uint32_t checksum = 0;
  };
  // Its digest is yet to be checked. The buffer's memory is the pool's.
  struct Whole {
    Tail tail;
    DatagramBuffer buffer;
  };
  // At most 16 MiB. Beyond that the highest numbers give way, as the link waits for the lowest.
  static constexpr size_t kMostTrains = 256;

  explicit Joiner(BufferPool& pool) : pool_(&pool) {}

  // Both must have been authenticated. False if the piece is known, from this attempt or a later one.
  bool add(const wire::Piece& piece);
  void add(const Tail& tail, Bytes content);
  // That train, if nothing of it is missing. It is then forgotten.
  std::optional<Whole> take(uint64_t number);
  void forget_below(uint64_t number) {
    while (!trains_.empty() && trains_.front().tail.number < number) forget(trains_.begin());
  }

 private:
  struct Partial : Whole {
    std::array<uint8_t, wire::kTrainDatagrams> attempts{};  // that each piece came by, or 0; and then the tail
    size_t missing = 0;
  };
  using Trains = std::vector<Partial>;

  Trains::iterator place_of(uint64_t number);
  Partial& partial_for(uint64_t number, const wire::Train& train);
  static bool put(Partial& partial, size_t index, uint8_t attempt, Bytes bytes);
  void forget(Trains::iterator train);

  BufferPool* pool_;
  Trains trains_;  // by number
};

}  // namespace tallymesh::link
