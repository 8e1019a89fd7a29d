// The router's messages as JSON, for people, scripts and the run records.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "wire/status.pb.h"

namespace tallymesh {

using Json = nlohmann::json;

// With the field names of the .proto file. Unlike the library's own mapping, it keeps default values and writes
// 64-bit counters as numbers. Only an `optional` field that is not set is left out.
Json to_json(const google::protobuf::Message& message);

// The reverse. Keys that the message lacks are ignored. False if a value has the wrong type.
bool from_json(const Json& json, google::protobuf::Message& message);

// `t`, in Unix seconds, and the fields that this event uses.
Json event_json(const pb::Event& event, double t);

// The same as json_line(event_json()), for a tenth of the work: every router logs each verdict of a whole mesh.
std::string event_line(const pb::Event& event, double t);

// An event as people are shown it. The records call every verdict `excluded` and `readmitted`, but `congested` excludes
// nothing, so it is `declared` and `withdrawn`.
Json for_people(Json event);
std::string line_for_people(const pb::Event& event, double t);

// One line, with its newline. Bytes that are not UTF-8 are replaced.
std::string json_line(const Json& json);

// Leaves out a line that a crash has torn. A missing file has none.
std::vector<Json> read_json_lines(const std::filesystem::path& file);
std::vector<Json> json_lines_in(std::istream&& in);

}  // namespace tallymesh
