// The files beside the ledger, which a disk may have spoiled: the count of commits, the journal, the customers' counts
// and the rounds of probes.
#include "daemon/customers/customer_files.h"
#include "daemon/probe/round_files.h"
#include "daemon/store/commit_count.h"
#include "daemon/store/journal.h"
#include "folder.h"
#include "fuzz.h"

namespace tallymesh {

void fuzz(Bytes input) {
  static const fuzzing::Folder folder;
  const google::protobuf::LogSilencer quiet;
  folder.put("commits", input);
  CommitCount count(folder.path);
  const uint32_t commits = count.read().value_or(0);
  const Entries spares = count.read_spares();
  require(count.write(commits, spares) && count.read() == commits && count.read_spares() == spares,
          "the count and its spares survive being written over what was there");

  const std::string text(as_text(input));
  const std::array<std::string, 2> files = {text, Journal::blocks_of({1, 1}, {{"key", text}})};
  require(!Journal::commits_after({}, files).empty(), "a commit survives whatever the other file holds");

  folder.put("customers-1.counts", input);
  const CustomerFiles::Answer answer = CustomerFiles(folder.path).read("a", 0, 1e12);
  for (const pb::Loss& loss : answer.sum.losses()) require(loss.customer() == "a", "an answer is about one customer");

  folder.put("00000001.rounds", input);
  require(read_rounds(folder.path, 0, UINT64_MAX).evidence.size() <= input.size(), "no more is read than is there");
}

}  // namespace tallymesh
