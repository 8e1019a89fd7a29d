#include "operator/json.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <utility>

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

template <typename Value>
std::optional<Value> scalar_in(const Json& json) {
  bool fits = false;
  if constexpr (std::is_same_v<Value, std::string>) {
    fits = json.is_string();
  } else if constexpr (std::is_same_v<Value, bool>) {
    fits = json.is_boolean();
  } else if constexpr (std::is_floating_point_v<Value>) {
    fits = json.is_number() && std::abs(json.get<double>()) <= std::numeric_limits<Value>::max();
  } else if (json.is_number_integer()) {
    fits = json.is_number_unsigned() ? std::in_range<Value>(json.get<uint64_t>())
                                     : std::in_range<Value>(json.get<int64_t>());
  }
  return fits ? std::optional(json.get<Value>()) : std::nullopt;
}

// Sets the field, or adds to it if it is repeated.
bool read_element(const Json& json, Message& message, const FieldDescriptor* field) {
  const auto& fields = *message.GetReflection();
  const auto put = [&](auto value, auto set, auto add) {
    if (value) std::invoke(field->is_repeated() ? add : set, fields, &message, field, std::move(*value));
    return value.has_value();
  };
  using Fields = google::protobuf::Reflection;
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return put(scalar_in<int32_t>(json), &Fields::SetInt32, &Fields::AddInt32);
    case FieldDescriptor::CPPTYPE_INT64:
      return put(scalar_in<int64_t>(json), &Fields::SetInt64, &Fields::AddInt64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return put(scalar_in<uint32_t>(json), &Fields::SetUInt32, &Fields::AddUInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return put(scalar_in<uint64_t>(json), &Fields::SetUInt64, &Fields::AddUInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return put(scalar_in<double>(json), &Fields::SetDouble, &Fields::AddDouble);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return put(scalar_in<float>(json), &Fields::SetFloat, &Fields::AddFloat);
    case FieldDescriptor::CPPTYPE_BOOL:
      return put(scalar_in<bool>(json), &Fields::SetBool, &Fields::AddBool);
    case FieldDescriptor::CPPTYPE_STRING:
      return put(scalar_in<std::string>(json), &Fields::SetString, &Fields::AddString);
    case FieldDescriptor::CPPTYPE_ENUM: {
      const auto* named = field->enum_type()->FindValueByName(scalar_in<std::string>(json).value_or(""));
      return named ? put(std::optional(named), &Fields::SetEnum, &Fields::AddEnum) : json.is_string();
    }
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return from_json(
          json, *(field->is_repeated() ? fields.AddMessage(&message, field) : fields.MutableMessage(&message, field)));
  }
  return false;
}

bool read_value(const Json& json, Message& message, const FieldDescriptor* field) {
  if (!field->is_repeated()) return read_element(json, message, field);
  if (field->is_map() ? !json.is_object() : !json.is_array()) return false;
  for (auto item = json.begin(); item != json.end(); ++item) {
    const bool is_read = field->is_map() ? read_element({{"key", item.key()}, {"value", *item}}, message, field)
                                         : read_element(*item, message, field);
    if (!is_read) return false;
  }
  return true;
}

std::string_view name_for_people(std::string_view event, std::string_view verdict) {
  return verdict != "congested" ? event : event == "excluded" ? "declared" : "withdrawn";
}

// Writes an object as Json::dump does, if the keys come in the order of the alphabet.
class ObjectWriter {
 public:
  ObjectWriter() { text_.reserve(kUsualLine); }

  void add(std::string_view key, const auto& value) {
    text_.append(text_.empty() ? "{\"" : ",\"").append(key).append("\":");
    put(value);
  }
  void add_if_used(std::string_view key, const auto& value) {
    if (is_used(value)) add(key, value);
  }
  std::string line() && { return std::move(text_.append("}\n")); }

 private:
  static constexpr size_t kUsualLine = 256;

  static bool is_used(std::integral auto value) { return value != 0; }
  static bool is_used(const std::ranges::range auto& values) { return !values.empty(); }

  void put(bool value) { text_ += value ? "true" : "false"; }
  void put(uint32_t value) { text_ += std::to_string(value); }
  void put(double value) {
    std::array<char, 64> digits;
    text_.append(digits.data(), nlohmann::detail::to_chars(digits.data(), digits.data() + digits.size(), value));
  }
  void put(std::string_view value) {
    const auto is_plain = [](char one) { return one >= ' ' && one <= '~' && one != '"' && one != '\\'; };
    if (std::ranges::all_of(value, is_plain)) return void(text_.append("\"").append(value).append("\""));
    text_ += json_line(value);
    text_.pop_back();
  }
  void put(const std::string& value) { put(std::string_view(value)); }
  void put(const std::ranges::range auto& values) {
    for (char before = '['; const auto& value : values) {
      text_ += std::exchange(before, ',');
      put(value);
    }
    text_ += ']';
  }

  std::string text_;
};

// The library's reflection would take most of the time. A test sees that no field is missing here.
std::string line_of(const pb::Event& event, std::string_view name, double t) {
  ObjectWriter object;
  object.add_if_used("detail", event.detail());
  object.add_if_used("epoch", event.epoch());
  object.add_if_used("event", name);
  if (name == "epoch" || !event.excluded().empty()) object.add("excluded", event.excluded());
  object.add_if_used("for_load", event.for_load());
  object.add_if_used("generations", event.generations());
  object.add_if_used("id", event.id());
  object.add_if_used("ids", event.ids());
  object.add_if_used("last_epoch", event.last_epoch());
  object.add_if_used("pardoned", event.pardoned());
  object.add_if_used("route", event.route());
  object.add_if_used("routers", event.routers());
  object.add("t", t);
  object.add_if_used("verdict", event.verdict());
  if (event.has_waited_ms()) object.add("waited_ms", event.waited_ms());
  return std::move(object).line();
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

// The library's own reader works from text, and takes several times as long.
bool from_json(const Json& json, Message& message) {
  message.Clear();
  if (!json.is_object()) return false;
  for (auto item = json.begin(); item != json.end(); ++item) {
    const FieldDescriptor* field = message.GetDescriptor()->FindFieldByName(item.key());
    if (field && !item->is_null() && !read_value(*item, message, field)) return false;
  }
  return true;
}

Json event_json(const pb::Event& event, double t) {
  std::vector<const FieldDescriptor*> used;
  pb::Event::GetReflection()->ListFields(event, &used);
  Json json = {{"t", t}};
  for (const FieldDescriptor* field : used) json[field->name()] = value(event, field);
  if (event.event() == "epoch") json["excluded"] = event.excluded();  // even if the set's digest is empty
  return json;
}

std::string event_line(const pb::Event& event, double t) { return line_of(event, event.event(), t); }

Json for_people(Json event) {
  if (event.contains("verdict")) event["event"] = name_for_people(event.value("event", ""), event.value("verdict", ""));
  return event;
}

std::string line_for_people(const pb::Event& event, double t) {
  return line_of(event, name_for_people(event.event(), event.verdict()), t);
}

std::string json_line(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"; }

std::vector<Json> read_json_lines(const std::filesystem::path& file) { return json_lines_in(std::ifstream(file)); }

std::vector<Json> json_lines_in(std::istream&& in) {
  std::vector<Json> rows;
  for (std::string line; std::getline(in, line);) {
    if (Json row = Json::parse(line, nullptr, false); row.is_object()) rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace tallymesh
