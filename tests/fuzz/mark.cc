// The mark, which says whether a store is whole.
#include "daemon/store/mark.h"

#include "folder.h"
#include "fuzz.h"

namespace tallymesh {

void fuzz(Bytes input) {
  static const fuzzing::Folder folder("/dev/shm");
  constexpr Progress kStore{.run = 7, .commits = 5};
  constexpr Duration kClockOffset = 1000s;
  const auto file = folder.put("mark", input);
  Mark mark(file);
  const bool is_whole = mark.proves(kStore, kClockOffset);
  require(is_whole == std::filesystem::exists(file), "a mark that proves nothing is erased");
  require(!is_whole || as_text(input).find('7') != std::string_view::npos, "only a mark of the store's run proves it");

  folder.put("mark", input);
  mark.take_rollback(/*looks_now=*/true);
  mark.vouch(kClockOffset);
  mark.on_commit(kStore);
  require(Mark(file).proves(kStore, kClockOffset), "a commit leaves a sound mark, whatever was there");
}

}  // namespace tallymesh
