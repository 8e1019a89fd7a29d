// The format of a file of customers' counts. Each record is a pb::CustomerCounts behind a header by which it can be
// found and checked, so that a damaged one costs only itself.
#pragma once

#include <functional>
#include <string>

#include "wire/status.pb.h"

namespace tallymesh {

// A record is this, a checksum of the message, the message's length as a varint, and the message. Files of 0.2.0 have
// only the last two.
inline constexpr std::string_view kRecordMagic{"\0\xffTMc\xfe", 6};

// A time, in Unix seconds, for which all that was counted is at hand.
struct CountedTime {
  double from = 0;
  double until = 0;
  bool is_open_ended = false;  // a sound file of 0.2.0 reaches to the next, if that is one too
  uint32_t part = 0;           // with several parts, the time is covered only if all are at hand
  uint32_t parts = 0;
};

CountedTime time_of(const pb::CustomerCounts& counts);

// Of two records with one id, only one may count. A process draws its first, and each further one is a digest of the
// record before. So the two lives of a resumed snapshot give one id to the records that both begin with its unsaved
// counts, and different ids to all after those. A record from before release 0.4 goes by its content.
uint64_t id_of(const pb::CustomerCounts& counts);

std::string record_of(const pb::CustomerCounts& counts);

// Records that each fit into a page of a copy. Nearly always that is one.
std::vector<pb::CustomerCounts> parts_of(pb::CustomerCounts counts);

// Visits each sound record of a file, but for another owner's, and returns the times that they cover.
std::vector<CountedTime> read_records(std::string_view file, uint32_t owner,
                                      const std::function<void(const pb::CustomerCounts&)>& visit);

}  // namespace tallymesh
