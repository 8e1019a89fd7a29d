#include "control/neighbor/shown_certificates.h"

#include <gtest/gtest.h>

#include "base/limits.h"

namespace tallymesh::link {
namespace {

// A certificate's signature is its letter 64 times, and its body is that letter too.
pb::Record record_with(std::string_view letters, size_t body_bytes = 300) {
  pb::Record record;
  for (const char letter : letters) {
    pb::Signed& certificate = *record.mutable_finding()->add_accusations()->add_certificates();
    certificate.set_body(std::string(body_bytes, letter));
    certificate.set_signature(std::string(64, letter));
  }
  return record;
}

class CertificatesInASession : public testing::Test {
 protected:
  // The bytes that it took.
  size_t carry(const pb::Record& whole) {
    pb::Record record = whole;
    sender.shorten(record);
    sender.note(whole);
    const size_t bytes = record.ByteSizeLong();
    EXPECT_TRUE(receiver.restore(record));
    receiver.note(record);
    EXPECT_EQ(record.SerializeAsString(), whole.SerializeAsString());
    return bytes;
  }

  ShownCertificates sender;
  ShownCertificates receiver;
};

TEST(SessionsThatPoolTheirCertificates, EachRestoreWhatTheyWereShownUnderOneSignature) {
  ShownCertificates::Pool pool;
  for (std::vector<ShownCertificates> sessions; const size_t body_bytes : {300, 301, 300}) {
    const pb::Record whole = record_with("a", body_bytes);
    pb::Record record = whole;
    sessions.emplace_back(&pool).note(whole);
    sessions.back().shorten(record);
    EXPECT_LT(record.ByteSizeLong(), body_bytes);
    EXPECT_TRUE(sessions.back().restore(record));
    EXPECT_EQ(record.SerializeAsString(), whole.SerializeAsString());
  }
  ShownCertificates::trim(pool);
  EXPECT_TRUE(pool.empty());
}

TEST_F(CertificatesInASession, CrossItOnce) {
  EXPECT_EQ(carry(record_with("abc")), record_with("abc").ByteSizeLong());
  EXPECT_LT(carry(record_with("cab")), 300U);
}

TEST_F(CertificatesInASession, GoWholeIfTheyOnlyShareASignature) {
  carry(record_with("a"));
  EXPECT_EQ(carry(record_with("a", 301)), record_with("a", 301).ByteSizeLong());
}

TEST_F(CertificatesInASession, GoWholeOnceTheRoomIsUsedUp) {
  constexpr size_t kLarge = ShownCertificates::kMostBytes * 2 / 3;
  carry(record_with("ab", kLarge));
  EXPECT_LT(carry(record_with("a", kLarge)), 300U);
  EXPECT_GT(carry(record_with("b", kLarge)), kLarge);
}

TEST_F(CertificatesInASession, AreNotMadeUpNorMultipliedWithoutEnd) {
  constexpr size_t kLarge = ShownCertificates::kMostBytes / 2;
  carry(record_with("a", kLarge));
  pb::Record unknown = record_with("b", 0);
  EXPECT_FALSE(receiver.restore(unknown));
  pb::Record many = record_with(std::string(limits::kLargestMessage / kLarge + 1, 'a'), 0);
  EXPECT_FALSE(receiver.restore(many));
}

}  // namespace
}  // namespace tallymesh::link
