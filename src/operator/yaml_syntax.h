// From text to a YAML document, with nothing left unread, and with the usual causes of a mistake named.
#pragma once

#include <yaml-cpp/yaml.h>

#include <filesystem>

namespace tallymesh {

// Throws BadInput.
YAML::Node parse_one_document(const std::string& text, const std::filesystem::path& file);

}  // namespace tallymesh
