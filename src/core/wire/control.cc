#include "wire/control.h"

#include <google/protobuf/descriptor.h>

#include "base/limits.h"
#include "wire/packet.h"
#include "wire/query.h"
#include "wire/signed.h"

namespace tallymesh::wire {
namespace {

using google::protobuf::Descriptor;

constexpr size_t kEnvelope = limits::kLargestBody + 128;         // its signature, and the few fields around it
constexpr size_t kSample = 2 * limits::kLargestFilter / 8 + 64;  // two filters, and their few other fields
constexpr size_t kOfferAndRequest = 22;
constexpr size_t kGroupOffer = 18;
// Whatever is repeated in a control message is signed, and three fields have a signature's 64 bytes between them.
constexpr size_t kBytesPerField = 16;

enum WireType : uint8_t { kVarint = 0, kFixed64 = 1, kDelimited = 2 };

// Takes one from `fields` for each, at any depth. False if they run out. A signed body is parsed later, unseen by this.
bool count_fields(const Descriptor& type, Bytes bytes, size_t& fields) {
  if (&type == pb::Signed::descriptor() && bytes.size() > largest_size(pb::Control::kCertificate)) return false;
  Reader reader(bytes);
  while (!reader.rest().empty()) {
    if (fields-- == 0) return false;
    const uint32_t tag = reader.varint();
    if (tag % 8 == kVarint) {
      while (reader.get<uint8_t>() >= 0x80) continue;
    } else if (tag % 8 == kFixed64) {
      reader.get<uint64_t>();
    } else if (tag % 8 == kDelimited) {
      const Bytes content = reader.take(reader.varint());
      const auto* field = type.FindFieldByNumber(static_cast<int>(tag / 8));
      if (field && field->message_type() && !count_fields(*field->message_type(), content, fields)) return false;
    } else {
      return false;
    }
  }
  return reader.ok();
}

}  // namespace

ControlKind kind_of(Bytes start) {
  Reader reader(start.first(std::min<size_t>(start.size(), 2)));
  const auto* field = pb::Control::descriptor()->FindFieldByNumber(static_cast<int>(reader.varint() / 8));
  return field && field->containing_oneof() ? static_cast<ControlKind>(field->number()) : pb::Control::KIND_NOT_SET;
}

bool is_of_a_later_release(const pb::Control& message) {
  constexpr int kFirstFeatureKind = 100;
  const auto& fields = pb::Control::GetReflection()->GetUnknownFields(message);
  return fields.field_count() == 1 && fields.field(0).number() >= kFirstFeatureKind;
}

size_t largest_size(ControlKind kind) {
  switch (kind) {
    case pb::Control::kInventory:
    case pb::Control::kRecord:
      return limits::kLargestMessage;
    case pb::Control::kCertificate:
      return limits::kLargestCertificate + kEnvelope;
    case pb::Control::kTrace:
      return UINT16_MAX + 2 * kEnvelope;
    case pb::Control::kProof:
      return limits::kLargestProof;
    case pb::Control::kTestimony:
      return kMaxRoute * kEnvelope;
    case pb::Control::kAdmissions:
      return limits::kAdmissionsAtOnce * (limits::kLargestAdmission + 3);
    case pb::Control::kAdvertisementOffers:
    case pb::Control::kAdmissionOffers:
      return kEnvelope + std::max(limits::kOffersAtOnce * kOfferAndRequest, limits::kOfferGroups * kGroupOffer);
    case pb::Control::kExchange:
      return kEnvelope + kSample;
    case pb::Control::kCanvass:
      return kLargestQuery + kEnvelope;
    default:
      return kEnvelope;
  }
}

bool parse_control(pb::Control& message, Bytes bytes) {
  size_t fields = kBytesPerField + bytes.size() / kBytesPerField;
  return count_fields(*pb::Control::descriptor(), bytes, fields) && parse(message, bytes) &&
         message.kind_case() == kind_of(bytes);
}

}  // namespace tallymesh::wire
