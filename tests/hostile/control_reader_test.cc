// A neighbour that sends control messages which are too large, or which nobody asked for.
#include "control/neighbor/control_reader.h"

#include "control/ledger/record.h"
#include "hostile/two_ends.h"
#include "wire/packet.h"

namespace tallymesh {
namespace {

using Control = pb::Control;
using testing::ElementsAre;
using testing::IsEmpty;

// A field that holds `bytes`, in the encoding of Protocol Buffers.
Buffer field(uint32_t number, const Buffer& bytes = {}) {
  Buffer encoded;
  put_varint(encoded, number << 3 | 2);
  put_varint(encoded, bytes.size());
  append(encoded, bytes);
  return encoded;
}

// What is costliest to parse: an object for every two bytes. It fits a testimony's statements and a finding's
// accusations.
Buffer empty_entries(size_t bytes) {
  Buffer entries;
  while (entries.size() < bytes) append(entries, field(2));
  return entries;
}

class AControlReader : public TwoEnds {
 protected:
  AControlReader() { exchange(neighbor_); }

  // Returns the kinds of the messages that were parsed and handed on.
  std::vector<int> receive(const std::vector<Buffer>& messages) {
    for (const Buffer& message : messages) neighbor_.neighbor().send_message(message);
    do {
      round();
    } while (upstream_.link().session() && neighbor_.link().session()->stream().has_unsent());
    return std::exchange(kinds_, {});
  }
  void round() {
    exchange(neighbor_, 1, 1ms);
    control_reader_.poll();
  }
  uint64_t rejects(Reject reason) const { return upstream_.counters.rejects[static_cast<size_t>(reason)]; }

  End neighbor_{clock_, {kDownstream}};
  std::vector<int> kinds_;
  std::function<Rejection(const Control&)> on_message_ = [](const Control&) { return Rejection(); };
  ControlReader control_reader_{upstream_.neighbors, clock_, upstream_.counters,
                                [this](RouterId, Control& message) {
                                  kinds_.push_back(message.kind_case());
                                  if (!message.abridged().empty())  // as a ledger does that knows none of its routers
                                    verdict::set_certificates(*message.mutable_record(),
                                                              [](RouterId) { return nullptr; });
                                  return ControlReader::Handled{.rejection = on_message_(message)};
                                },
                                [](RouterId) {}};
};

TEST_F(AControlReader, SkipsAMessageThatIsLargerThanItsKindNeedsAndReadsTheNext) {
  for (const int kind : {Control::kTrace, Control::kTestimony, Control::kCertificate, Control::kAdvertisement,
                         Control::kExchange, Control::kSpent, Control::kRecordRequest}) {
    upstream_.neighbor().send_message(field(Control::kTrace));
    upstream_.neighbor().send_message(Buffer{Control::kCertificateRequest << 3, 1});
    EXPECT_THAT(receive({field(kind, empty_entries(200'000)), field(Control::kSpent)}), ElementsAre(Control::kSpent));
  }
  EXPECT_EQ(rejects(Reject::kMalformed), 7);
}

// With several threads, any datagram may be counted as malformed while a sound message is being read.
TEST_F(AControlReader, HoldsAgainstANeighborOnlyWhatItsOwnMessagesWereRejectedFor) {
  const std::vector<Buffer> many(static_cast<size_t>(20 * limits::kWastePerSecond), field(Control::kSpent));
  on_message_ = [this](const Control&) {
    upstream_.counters.count(Reject::kMalformed);
    return Rejection();
  };
  size_t read = receive(many).size();
  for (int rounds = 0; rounds < 10; ++rounds) read += receive({}).size();
  EXPECT_EQ(read, many.size());
  EXPECT_FALSE(upstream_.neighbor().is_shut());

  on_message_ = [](const Control&) { return Reject::kMalformed; };
  receive(many);
  EXPECT_TRUE(upstream_.neighbor().is_shut());
}

TEST_F(AControlReader, KeepsNothingOfAMessageThatItSkips) {
  neighbor_.neighbor().send_message(field(Control::kAdvertisement, Buffer(1'000'000)));
  round();
  while (neighbor_.link().session()->stream().has_unsent()) {
    exchange(neighbor_, 1, 1ms);
    ASSERT_FALSE(upstream_.link().session()->stream().has_unread());
  }
}

TEST_F(AControlReader, TakesOneAnswerForEachQuestion) {
  const Buffer testimony = field(Control::kTestimony);
  const Buffer certificate = field(Control::kCertificate);
  EXPECT_THAT(receive({testimony, certificate}), IsEmpty());
  upstream_.neighbor().send_message(field(Control::kTrace));
  EXPECT_THAT(receive({certificate, testimony, testimony}), ElementsAre(Control::kTestimony));
  upstream_.neighbor().send_message(Buffer{Control::kCertificateRequest << 3, 1});
  EXPECT_THAT(receive({testimony, certificate, certificate}), ElementsAre(Control::kCertificate));
  EXPECT_EQ(rejects(Reject::kUnexpected), 6);
}

TEST_F(AControlReader, TakesOneInventoryInEachSession) {
  const Buffer inventory = field(Control::kInventory);
  EXPECT_THAT(receive({inventory, inventory}), ElementsAre(Control::kInventory));
  neighbor_.neighbor().close("it was reset");
  exchange(neighbor_);
  EXPECT_THAT(receive({inventory}), ElementsAre(Control::kInventory));
}

// Of several fields of a `oneof` the last counts, though all are parsed.
TEST_F(AControlReader, TakesNoMessageThatHidesBehindAnotherKind) {
  for (const int kind : {Control::kTrace, Control::kRecord}) {
    Buffer message = field(kind);
    append(message, field(Control::kTestimony, empty_entries(10)));
    EXPECT_THAT(receive({message}), IsEmpty());
  }
}

TEST_F(AControlReader, ParsesNoRecordOfEmptyEntries) {
  const Buffer finding = field(pb::Record::kFinding, empty_entries(1'000'000));
  EXPECT_THAT(receive({field(Control::kRecord, finding)}), IsEmpty());
}

// Each message has 500 bytes, and names the same large certificate seven times.
TEST_F(AControlReader, ChargesForCertificatesThatItRestoresThoughTheyAreThenThrownAway) {
  Control message;
  pb::Accusation& accusation = *message.mutable_record()->mutable_accusation();
  accusation.add_certificates()->mutable_body()->resize(120'000);
  accusation.mutable_certificates(0)->mutable_signature()->resize(64);
  neighbor_.neighbors.send(kUpstream, message);
  ASSERT_THAT(receive({}), ElementsAre(Control::kRecord));
  while (accusation.certificates_size() < 7) *accusation.add_certificates() = accusation.certificates(0);
  message.set_abridged("any key");
  for (int sent = 0; sent < 200; ++sent) neighbor_.neighbors.send(kUpstream, message);
  for (int ms = 0; ms < 1000; ++ms) round();
  EXPECT_THAT(kinds_.size(), testing::AllOf(testing::Gt(10), testing::Lt(40)));
}

TEST_F(AControlReader, StaysInStepWithItsNeighbourThroughARefusedRecordAndANewSession) {
  Control message;
  pb::Signed& certificate = *message.mutable_record()->mutable_declared()->add_certificates();
  certificate.mutable_body()->resize(300);
  certificate.mutable_signature()->resize(64);
  Control too_large = message;
  too_large.mutable_abridged()->resize(limits::kLargestMessage);
  for (int session = 0; session < 2; ++session) {
    EXPECT_FALSE(neighbor_.neighbors.send(kUpstream, too_large));
    for (int sent = 0; sent < 2; ++sent) neighbor_.neighbors.send(kUpstream, message);
    EXPECT_THAT(receive({}), ElementsAre(Control::kRecord, Control::kRecord));
    neighbor_.neighbor().close("it was reset");
    exchange(neighbor_);
  }
  EXPECT_EQ(rejects(Reject::kMalformed), 0);
}

TEST_F(AControlReader, TakesTheLargestMessagesThatCorrectRoutersRelay) {
  pb::Signed largest;
  largest.mutable_body()->resize(512);
  largest.mutable_signature()->resize(64);
  std::array<Control, 4> messages;
  messages[0].mutable_trace()->mutable_subject()->resize(UINT16_MAX);
  *messages[0].mutable_trace()->mutable_statement() = *messages[0].mutable_trace()->mutable_opening() = largest;
  messages[1].mutable_testimony()->mutable_after()->resize(32);
  for (size_t hop = 1; hop < wire::kMaxRoute; ++hop) *messages[1].mutable_testimony()->add_statements() = largest;
  *messages[2].mutable_exchange()->mutable_summary() = largest;
  messages[2].mutable_exchange()->set_tag(1);
  messages[2].mutable_exchange()->mutable_overflows()->Resize(limits::kLongestSegment - 2, UINT32_MAX);
  pb::Accusation& accusation = *messages[3].mutable_record()->mutable_accusation();
  while (accusation.certificates_size() < 7)
    accusation.add_certificates()->mutable_body()->resize(limits::kLargestCertificate);
  messages[3].set_abridged("its key");
  upstream_.neighbor().send_message(field(Control::kTrace));
  for (const Control& message : messages) {
    const std::string bytes = message.SerializeAsString();
    EXPECT_THAT(receive({Buffer(bytes.begin(), bytes.end())}), ElementsAre(message.kind_case()));
  }
}

}  // namespace
}  // namespace tallymesh
