#include "link/stream.h"

#include <gmock/gmock.h>

namespace tallymesh::link {
namespace {

// The first letters of the messages that arrive whole in so many chunks.
std::string carry(Stream& from, Stream& to, size_t chunks) {
  std::string letters;
  for (; chunks > 0 && from.has_unsent(); --chunks) {
    Buffer chunk;
    from.put_chunk(chunk, 1000);
    EXPECT_TRUE(to.on_chunk(chunk));
    while (const auto message = to.read()) letters += static_cast<char>(message->front());
  }
  return letters;
}

TEST(TheControlStream, SendsARecordAndThenASummaryAheadOfTracesThatHaveNotBegun) {
  Stream from;
  Stream to;
  for (const char trace : {'a', 'b', 'c'}) from.write(Buffer(1500, trace), Lane::kOther);
  EXPECT_EQ(carry(from, to, 1), "");
  from.write(Buffer(100, 'S'), Lane::kSummaries);
  from.write(Buffer(100, 'R'));
  EXPECT_TRUE(from.has_room());
  EXPECT_EQ(carry(from, to, 100), "aRSbc");
}

}  // namespace
}  // namespace tallymesh::link
