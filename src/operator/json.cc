#include "operator/json.h"

#include <google/protobuf/util/json_util.h>

#include <fstream>

namespace tallymesh {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// `index` is ignored unless the field is repeated.
Json element(const Message& message, const FieldDescriptor* field, int index) {
  const auto& fields = *message.GetReflection();
#define TALLYMESH_GET(Type) \
  (field->is_repeated() ? fields.GetRepeated##Type(message, field, index) : fields.Get##Type(message, field))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return TALLYMESH_GET(Int32);
    case FieldDescriptor::CPPTYPE_INT64:
      return TALLYMESH_GET(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return TALLYMESH_GET(UInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return TALLYMESH_GET(UInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return TALLYMESH_GET(Double);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return TALLYMESH_GET(Float);
    case FieldDescriptor::CPPTYPE_BOOL:
      return TALLYMESH_GET(Bool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return TALLYMESH_GET(Enum)->name();
    case FieldDescriptor::CPPTYPE_STRING:
      return TALLYMESH_GET(String);
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return to_json(TALLYMESH_GET(Message));
  }
#undef TALLYMESH_GET
  return nullptr;
}

Json value(const Message& message, const FieldDescriptor* field) {
  if (!field->is_repeated()) return element(message, field, 0);
  Json all = field->is_map() ? Json::object() : Json::array();
  for (int i = 0; i < message.GetReflection()->FieldSize(message, field); ++i) {
    Json item = element(message, field, i);
    if (field->is_map()) {
      all[item["key"].get<std::string>()] = item["value"];
    } else {
      all.push_back(std::move(item));
    }
  }
  return all;
}

}  // namespace

Json to_json(const Message& message) {
  Json json = Json::object();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const FieldDescriptor* field = message.GetDescriptor()->field(i);
    if (field->containing_oneof() && !message.GetReflection()->HasField(message, field)) continue;
    json[field->name()] = value(message, field);
  }
  return json;
}

bool from_json(const Json& json, Message& message) {
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  return google::protobuf::util::JsonStringToMessage(json_line(json), &message, options).ok();
}

Json event_json(const pb::Event& event, double t) {
  std::vector<const FieldDescriptor*> used;
  pb::Event::GetReflection()->ListFields(event, &used);
  Json json = {{"t", t}};
  for (const FieldDescriptor* field : used) json[field->name()] = value(event, field);
  if (event.event() == "epoch") json["excluded"] = event.excluded();  // even if the set's digest is empty
  return json;
}

Json for_people(Json event) {
  if (event.value("verdict", "") == "congested")
    event["event"] = event["event"] == "excluded" ? "declared" : "withdrawn";
  return event;
}

std::string json_line(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"; }

std::vector<Json> read_json_lines(const std::filesystem::path& file) {
  std::vector<Json> rows;
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) {
    if (Json row = Json::parse(line, nullptr, false); row.is_object()) rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace tallymesh
