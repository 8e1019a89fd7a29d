#include "cli/web/page.h"

#include <absl/strings/str_replace.h>

#include "cli/web/view.h"
#include "operator/bad_input.h"

namespace tallymesh::web {
namespace {

constexpr char kPage[] =
#include "web/page.inc"
    ;
constexpr std::string_view kViewMark = "%VIEW%";

}  // namespace

std::string page_showing(const Json& view) {
  // An attacker writes some of this text, and must not be able to close the <script> that holds it.
  const std::string inert = absl::StrReplaceAll(json_line(view), {{"<", "\\u003c"}});
  std::string page = kPage;
  return page.replace(page.find(kViewMark), kViewMark.size(), inert);
}

std::filesystem::path write_report(const std::filesystem::path& run_folder) {
  std::filesystem::path file = run_folder / "report.html";
  try {
    write_file(file, page_showing(view_of_run(run_folder)));
  } catch (const Json::exception& error) {
    throw BadInput(run_folder, std::string("the records here are damaged; run the scenario again: ") + error.what());
  }
  return file;
}

}  // namespace tallymesh::web
