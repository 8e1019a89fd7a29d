#include "wire/abridged.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace tallymesh::wire {

pb::Certificate abridged(const Certificate& certificate, int most_prefixes) {
  using Wire = google::protobuf::internal::WireFormatLite;
  const std::string& body = certificate.envelope.body();
  google::protobuf::io::CodedInputStream input(as_bytes(body).data(), static_cast<int>(body.size()));
  std::string kept;
  int prefixes = 0;
  for (int begin = 0; const uint32_t tag = input.ReadTag(); begin = input.CurrentPosition()) {
    if (!Wire::SkipField(&input, tag)) break;
    if (Wire::GetTagFieldNumber(tag) != pb::Certificate::kPrefixesFieldNumber || prefixes++ < most_prefixes)
      kept.append(body, begin, input.CurrentPosition() - begin);
  }
  pb::Certificate message;
  return message.ParseFromString(kept) ? message : pb::Certificate();
}

}  // namespace tallymesh::wire
