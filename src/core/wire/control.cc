#include "wire/control.h"

#include <google/protobuf/descriptor.h>

#include <bitset>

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

// Which fields of a message hold others. The library's own search for a field costs several cache misses.
struct Shape {
  bool is_signed = false;
  std::vector<Shape> fields;  // by number
  bool is_message = false;
};

Shape shape_of(const Descriptor& type) {
  Shape shape{.is_signed = &type == pb::Signed::descriptor(), .is_message = true};
  for (int index = 0; index < type.field_count(); ++index) {
    const auto& field = *type.field(index);
    if (!field.message_type()) continue;
    shape.fields.resize(std::max<size_t>(shape.fields.size(), field.number() + 1));
    shape.fields[field.number()] = shape_of(*field.message_type());
  }
  return shape;
}

using Kinds = std::bitset<2048>;  // all the numbers that two bytes hold

Kinds known_kinds() {
  Kinds kinds;
  const auto& oneof = *pb::Control::descriptor()->oneof_decl(0);
  for (int index = 0; index < oneof.field_count(); ++index) kinds.set(oneof.field(index)->number());
  return kinds;
}

// Takes one from `fields` for each, at any depth. False if they run out. A signed body is parsed later, unseen by this.
bool count_fields(const Shape& shape, Bytes bytes, size_t& fields) {
  if (shape.is_signed && bytes.size() > largest_size(pb::Control::kCertificate)) return false;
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
      const bool is_message = tag / 8 < shape.fields.size() && shape.fields[tag / 8].is_message;
      if (is_message && !count_fields(shape.fields[tag / 8], content, fields)) return false;
    } else {
      return false;
    }
  }
  return reader.ok();
}

}  // namespace

ControlKind kind_of(Bytes start) {
  Reader reader(start.first(std::min<size_t>(start.size(), 2)));
  static const Kinds kKnown = known_kinds();
  const uint32_t kind = reader.varint() / 8;
  return kind < kKnown.size() && kKnown[kind] ? static_cast<ControlKind>(kind) : pb::Control::KIND_NOT_SET;
}

bool is_of_a_later_release(const pb::Control& message) {
  constexpr int kFirstFeatureKind = 100;
  const auto& fields = pb::Control::GetReflection()->GetUnknownFields(message);
  return fields.field_count() == 1 && fields.field(0).number() >= kFirstFeatureKind;
}

size_t largest_size(ControlKind kind) {
  switch (kind) {
    case pb::Control::kInventory:
    case pb::Control::kRecordList:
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
  static const Shape kControl = shape_of(*pb::Control::descriptor());
  return count_fields(kControl, bytes, fields) && parse(message, bytes) && message.kind_case() == kind_of(bytes);
}

}  // namespace tallymesh::wire
