#include "wire/abridged.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace tallymesh::wire {
namespace {

bool is_of_others_prefixes(int field) {
  return field == pb::Certificate::kWithdrawalsFieldNumber || field == pb::Certificate::kMoreSpecificsFieldNumber ||
         field == pb::Certificate::kSourcePrefixesFieldNumber || field == pb::Certificate::kSuccessorsFieldNumber;
}

}  // namespace

pb::Certificate abridged(const Certificate& certificate, int most_prefixes) {
  using Wire = google::protobuf::internal::WireFormatLite;
  const std::string& body = certificate.envelope.body();
  google::protobuf::io::CodedInputStream input(as_bytes(body).data(), static_cast<int>(body.size()));
  std::string kept;
  int prefixes = 0;
  for (int begin = 0; const uint32_t tag = input.ReadTag(); begin = input.CurrentPosition()) {
    if (!Wire::SkipField(&input, tag)) break;
    const int field = Wire::GetTagFieldNumber(tag);
    if (field == pb::Certificate::kPrefixesFieldNumber ? prefixes++ < most_prefixes : !is_of_others_prefixes(field))
      kept.append(body, begin, input.CurrentPosition() - begin);
  }
  pb::Certificate message;
  return message.ParseFromString(kept) ? message : pb::Certificate();
}

}  // namespace tallymesh::wire
