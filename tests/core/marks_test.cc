#include "wire/frame_metadata.h"

#include <gmock/gmock.h>

namespace tallymesh::wire {
namespace {

TEST(AFramesMetadata, ComeBackAsTheyWereSentInAsManyBytesAsTheQueueCounts) {
  for (const size_t size : {size_t{30}, kLargestShortFrame, kLargestShortFrame + 1, kLargestFrame}) {
    for (const FrameMetadata& sent :
         {FrameMetadata{}, FrameMetadata{.is_congested = true}, FrameMetadata{.is_untraced = true},
          FrameMetadata{{63, 64, -64, -65}, true}, FrameMetadata{{kVoidDate, INT32_MAX, 0, 8192}, false, true}}) {
      const Buffer frame(size, 7);
      Buffer content;
      put_frame(content, frame, sent);
      EXPECT_EQ(content.size(), framed_size(frame, sent));
      size_t seen = 0;
      EXPECT_TRUE(for_each_frame(content, [&](Bytes got, const FrameMetadata& metadata) {
        seen += got.size();
        EXPECT_THAT(metadata, testing::FieldsAre(sent.dates, sent.is_congested, sent.is_untraced));
      }));
      EXPECT_EQ(seen, size);
    }
  }
}

TEST(ALongFrame, IsRefusedIfItIsCutShortOrTooLargeToSendOn) {
  const auto never = [](Bytes) { ADD_FAILURE(); };
  Buffer content;
  put_frame(content, Buffer(30), {.dates = {400, 0, kVoidDate}});
  for (size_t size = 1; size < content.size(); ++size) EXPECT_FALSE(for_each_frame(Bytes(content).first(size), never));
  content.clear();
  put_frame(content, Buffer(kLargestFrame + 1));
  EXPECT_FALSE(for_each_frame(content, never));
}

}  // namespace
}  // namespace tallymesh::wire
