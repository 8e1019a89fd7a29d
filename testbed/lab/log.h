// Records that are written as things happen, one JSON object a line, by processes that may be killed at any moment.
#pragma once

#include "operator/files.h"
#include "operator/json.h"

namespace tallymesh::lab {

// Each line is one write, so several processes may share a file.
class Log {
 public:
  explicit Log(const std::filesystem::path& file);

  void write(std::string_view line) const;
  void write_row(const Json& row) const { write(json_line(row)); }

 private:
  Descriptor file_;
};

// Cuts the torn end off every log under this folder, so that they can be continued.
void mend_logs(const std::filesystem::path& folder);

}  // namespace tallymesh::lab
