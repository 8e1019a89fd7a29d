// An owner and its holders on real files, with messages handed over at once.
#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "daemon/customers/copy_owner.h"
#include "daemon/customers/copy_shelf.h"
#include "daemon/store/state_files.h"
#include "known_bug.h"
#include "operator/files.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using HoldersAnswer = pb::CopyMessage::Answer;

constexpr RouterId kCopysOwner{9};
constexpr uint32_t kOwnersDigest = 9;
constexpr std::array kHolders{RouterId{0}, RouterId{1}, RouterId{2}};

Customer customer_at(const std::string& name, const std::string& prefix) {
  return {name, {*wire::Prefix::parse(prefix)}};
}

// In ten seconds acme sends 100 packets, and each of the others up to 1,000.
pb::CustomerCounts ten_seconds_from(double from, int others = 0) {
  pb::CustomerCounts counts;
  counts.set_from(from);
  counts.set_until(from + 10);
  for (int n = 0; n <= others; ++n) {
    pb::CustomerCounts::Sent& sent = *counts.add_sent();
    sent.set_customer(n == 0 ? "acme" : "customer-" + std::to_string(n));
    sent.set_packets(n == 0 ? 100 : short_digest_of(std::to_string(from + n / 4096.0)) % 1000);
  }
  return counts;
}

class ACopy : public testing::Test {
 protected:
  ACopy() {
    for (const RouterId holder : kHolders) empty_shelf(holder);
    start();
  }

  std::filesystem::path shelf_of(RouterId holder) const { return folder / ("holder" + std::to_string(number(holder))); }
  void empty_shelf(RouterId holder, uintmax_t most = CopyShelf::kMostBytes) {
    std::filesystem::remove_all(shelf_of(holder));
    make_folder(shelf_of(holder));
    shelves.insert_or_assign(holder, CopyShelf(shelf_of(holder), most));
  }
  uintmax_t held_by(RouterId holder) const {
    uintmax_t bytes = 0;
    for (const auto& file : files_named(shelf_of(holder), "", "")) bytes += std::filesystem::file_size(file);
    return bytes;
  }

  void start() {
    make_folder(disk);
    files.emplace(disk, most_bytes, customers, kOwnersDigest);
    const auto send = [this](RouterId to, const pb::CopyMessage& request) { requests.emplace_back(to, request); };
    const auto adopt = [this](const std::vector<pb::Harm>& some) {
      std::ranges::copy(some, std::back_inserter(harm_back));
    };
    owner.emplace(disk, secret, *files, CopyOwner::Effects{send, adopt});
    owner->load_progress();
    for (const RouterId holder : kHolders) owner->on_channel_opened(now, holder);
    deliver();
  }
  void lose_disk() {
    std::filesystem::remove_all(disk);
    start();
  }
  void deliver() {
    for (; !requests.empty(); requests.pop_front()) {
      const auto [holder, request] = requests.front();
      if (silent.contains(holder)) continue;
      bytes_sent += request.ByteSizeLong();
      now += 100ms;
      pb::CopyMessage reply;
      reply.set_number(request.number());
      *reply.mutable_answer() = shelves.at(holder).serve(now, kCopysOwner, request.request()).value();
      pages_fetched += !reply.answer().page().empty();
      if (lie) lie(*reply.mutable_answer());
      owner->on_answer(now, holder, reply);
    }
  }
  void a_minute_passes() {
    owner->begin_round(now += 1min, {{kHolders.begin(), kHolders.end()}, harm, liars});
    deliver();
  }
  void count(double from, int others = 0) {
    ASSERT_TRUE(files->append(ten_seconds_from(from, others)));
    a_minute_passes();
  }
  uint64_t sent(double since = 0, double until = 1e9) {
    const auto answer = files->read("acme", since, until);
    return answer.sum.sent().empty() ? 0 : answer.sum.sent(0).packets();
  }

  TempFolder folder;
  std::filesystem::path disk = folder / "owner";
  uintmax_t most_bytes = CustomerFiles::kMostBytes;
  std::vector<Customer> customers{customer_at("acme", "10.1.7.0/24")};
  crypto::Secret secret{1};
  Instant now{10h};
  std::optional<CustomerFiles> files;
  std::optional<CopyOwner> owner;
  std::map<RouterId, CopyShelf> shelves;
  std::deque<std::pair<RouterId, pb::CopyMessage>> requests;
  std::set<RouterId> silent;
  std::function<void(HoldersAnswer&)> lie;
  std::vector<pb::Harm> harm, harm_back;
  size_t liars = 1;
  size_t bytes_sent = 0;
  size_t pages_fetched = 0;
};

TEST_F(ACopy, GivesBackAllButWhatWasCountedSinceItLeftAndNamesThatGap) {
  for (const double from : {1000, 1010, 1020}) count(from);
  ASSERT_TRUE(files->append(ten_seconds_from(1030)));
  lose_disk();
  count(1050);
  const auto answer = files->read("acme", 0, 1060);
  EXPECT_EQ(answer.sum.sent(0).packets(), 400);
  EXPECT_EQ(std::pair(answer.kept_from, answer.named_from), std::pair(1000.0, 0.0));
  EXPECT_THAT(answer.gaps, ElementsAre(std::pair(1030.0, 1050.0)));
}

TEST_F(ACopy, CountsNothingTwiceOnAnOldDiskOrBesideIt) {
  count(1000);
  std::filesystem::copy(disk, folder / "backup");
  count(1010);
  std::filesystem::remove_all(disk);
  std::filesystem::copy(folder / "backup", disk);
  start();
  count(1020);
  EXPECT_EQ(sent(), 300);
  EXPECT_THAT(files->read("acme", 0, 1030).gaps, IsEmpty());
  lose_disk();
  EXPECT_EQ(sent(), 300);
  std::filesystem::copy(folder / "backup", disk, std::filesystem::copy_options::overwrite_existing);
  start();
  EXPECT_EQ(sent(), 300);
}

TEST_F(ACopy, GivesBackWhatALossOfPowerHasCutFromTheOwnersFile) {
  for (const double from : {1000, 1010}) count(from);
  const auto file = files_named(disk, "", ".counts").at(0);
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 3);
  start();
  EXPECT_EQ(sent(), 200);
}

TEST_F(ACopy, TakesOneOfTheTwoRecordsThatBeginWithASnapshotsUnsavedCounts) {
  const auto record = [](double from, uint64_t id) {
    pb::CustomerCounts counts = ten_seconds_from(from);
    counts.set_id(id);
    return record_of(counts);
  };
  count(1000);
  const uint64_t next = short_digest_of(read_file(files_named(disk, "", ".counts").at(0)));
  pb::CopyPage first_life;
  first_life.set_records(record(1010, next) + record(1020, 77));
  ASSERT_TRUE(files->recover(first_life));
  count(1040);
  EXPECT_EQ(sent(), 300);
  EXPECT_THAT(files->read("acme", 0, 1050).gaps, ElementsAre(std::pair(1010.0, 1020.0), std::pair(1030.0, 1040.0)));
}

TEST_F(ACopy, SaysAsBeforeSinceWhenEachCustomerHasHadItsName) {
  count(1000);
  customers.push_back(customer_at("bank", "10.1.8.0/24"));
  files->configure(customers);
  count(1010);
  for (int loss = 0; loss < 3; ++loss) {
    EXPECT_EQ(files->read("acme", 0, 1e9).named_from, 0);
    EXPECT_EQ(files->read("bank", 0, 1e9).named_from, 1010);
    for (const RouterId holder : kHolders) empty_shelf(holder);
    start();
    a_minute_passes();
    lose_disk();
  }
  customers[0] = customer_at("acme", "10.1.9.0/24");
  lose_disk();
  EXPECT_EQ(files->read("acme", 0, 1e9).named_from, 1020);
}

TEST_F(ACopy, HoldsWhatEarlierReleasesStored) {
  for (const auto& file : files_named("tests/data/counts-0.2.0", "", ".counts")) std::filesystem::copy(file, disk);
  write_file(disk / "customers-9999999999999.counts", record_of(ten_seconds_from(1000)));
  const uint64_t before = sent(0, 1e10);
  ASSERT_GT(before, 100);
  a_minute_passes();
  std::filesystem::remove(disk / "copies.progress");
  start();
  EXPECT_EQ(sent(0, 1e10), before);
  lose_disk();
  EXPECT_EQ(sent(0, 1e10), before);
}

TEST_F(ACopy, CannotBeReadOrForgedAndIsVoidUnderAnotherKey) {
  count(1000);
  EXPECT_THAT(read_file(files_named(shelf_of(kHolders[0]), "", "").at(0)), testing::Not(testing::HasSubstr("acme")));
  for (size_t byte = 0; byte < held_by(kHolders[0]); ++byte) {
    lie = [&](HoldersAnswer& answer) {
      if (!answer.page().empty()) answer.mutable_page()->at(byte % answer.page().size()) ^= 1;
    };
    lose_disk();
    ASSERT_EQ(sent(), 0) << byte;
  }
  lie = {};
  lose_disk();
  EXPECT_EQ(sent(), 100);
  secret = {2};
  start();
  a_minute_passes();
  lose_disk();
  EXPECT_EQ(sent(), 100) << "a new key on the old disk makes a new copy";
  secret = {3};
  lose_disk();
  EXPECT_EQ(sent(), 0);
}

TEST_F(ACopy, ThatIsPlayedAgainCountsNothingTwiceAndPushesNothingNewerOut) {
  most_bytes = 64 << 10;
  start();
  for (int hour = 0; hour < 60; ++hour) count(3600 * hour, 100);
  lose_disk();
  const uint64_t kept = sent(3600 * 45);
  EXPECT_EQ(kept, 1500);
  std::filesystem::remove(disk / "copies.progress");
  int pages = 0;
  lie = [&](HoldersAnswer& answer) {
    if (++pages > 30) answer.Clear();
  };
  start();
  EXPECT_EQ(sent(3600 * 45), kept);
}

TEST_F(ACopy, GoesToTwoNeighborsAndToAThirdWhileOneIsSilent) {
  count(1000);
  EXPECT_GT(held_by(kHolders[1]), 0);
  EXPECT_EQ(held_by(kHolders[2]), 0);
  silent = {kHolders[0]};
  for (const double from : {1010, 1020, 1030}) count(from);
  silent.insert(kHolders[1]);
  lose_disk();
  EXPECT_EQ(sent(), 400);
}

TEST_F(ACopy, OutlastsAsManyLiarsAsTheMeshAllowsFor) {
  liars = 2;
  count(1000);
  silent = {kHolders[0], kHolders[1]};
  lose_disk();
  EXPECT_EQ(sent(), 100);
}

// The first holder is away while the owner and the second lose their disks.
class ACopyThatComesBackLate : public ACopy {
 protected:
  ACopyThatComesBackLate() {
    for (int hour = 0; hour < 3; ++hour) count(3600 * hour);
    silent = {kHolders[0], kHolders[2]};
    empty_shelf(kHolders[1]);
    lose_disk();
    for (int n = 0; n < 20; ++n) count(20000 + 10 * n, 100);
    silent = {kHolders[2]};
    owner->on_channel_opened(now, kHolders[0]);
    deliver();
  }

  uint64_t sent_by_the_second_holder() {
    silent = {kHolders[0], kHolders[2]};
    lose_disk();
    return sent();
  }
};

TEST_F(ACopyThatComesBackLate, GoesToTheOtherHolderWithoutAllElse) {
  ASSERT_EQ(sent(), 2300);
  const uintmax_t before = held_by(kHolders[1]);
  a_minute_passes();
  EXPECT_LT(held_by(kHolders[1]) - before, 1000);
  EXPECT_EQ(sent_by_the_second_holder(), 2300);
}

TEST_F(ACopyThatComesBackLate, DoesSoThoughTheOwnerRestartsAtOnce) {
  start();
  a_minute_passes();
  EXPECT_EQ(sent_by_the_second_holder(), 2300);
}

TEST_F(ACopyThatComesBackLate, DoesSoThoughThatIsAwayUntilTheOwnerHasRestarted) {
  silent.insert(kHolders[1]);
  count(30000);
  silent.erase(kHolders[1]);
  start();
  a_minute_passes();
  EXPECT_EQ(sent_by_the_second_holder(), 2400);
}

TEST_F(ACopy, IsSentOnlyWhatIsNewAlsoAfterARestart) {
  for (uint64_t n = 0; n < 60; ++n) harm.emplace_back().set_id(short_digest_of(std::to_string(n)));
  for (int n = 0; n < 20; ++n) count(1000 + 10 * n, 100);
  bytes_sent = 0;
  a_minute_passes();
  EXPECT_EQ(bytes_sent, 0);
  count(1200);
  EXPECT_LT(bytes_sent, 2 * 200);
  bytes_sent = 0;
  start();
  a_minute_passes();
  EXPECT_LT(bytes_sent, 2 * 1000);
  EXPECT_EQ(pages_fetched, 0);
  EXPECT_EQ(std::exchange(harm_back, {}).size(), harm.size()) << "from its own disk, as the store may be an older one";
  lose_disk();
  EXPECT_THAT(harm_back, testing::Not(IsEmpty()));
}

TEST_F(ACopy, IsSentAgainToAHolderThatSaysItHasLostItButNotOften) {
  for (int n = 0; n < 20; ++n) count(1000 + 10 * n, 100);
  const size_t once = std::exchange(bytes_sent, 0);
  for (int minute = 0; minute < 30; ++minute) {
    empty_shelf(kHolders[0]);
    count(2000 + 10 * minute);
  }
  EXPECT_GT(bytes_sent, once / 2);
  EXPECT_LT(bytes_sent, 2 * once);
}

TEST_F(ACopy, FillsNoMoreThanItsBoundAndGoesWithTheNeighbor) {
  empty_shelf(kHolders[0], 40 << 10);
  for (int n = 0; n < 100; ++n) {
    count(1000 + 10 * n, 100);
    ASSERT_LE(held_by(kHolders[0]), 40 << 10);
  }
  silent = {kHolders[1]};
  lose_disk();
  EXPECT_EQ(sent(1700), 3000);
  EXPECT_EQ(sent(0, 1100), 0);
  shelves.at(kHolders[0]).keep_only({kCopysOwner});
  EXPECT_GT(held_by(kHolders[0]), 0);
  shelves.at(kHolders[0]).keep_only({RouterId{90}});
  EXPECT_EQ(held_by(kHolders[0]), 0);
}

TEST_F(ACopy, LosesNothingToAHoldersTornFile) {
  for (const double from : {1000, 1010}) count(from);
  const auto file = files_named(shelf_of(kHolders[0]), "", "").at(0);
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 3);
  count(1020);
  silent = {kHolders[1]};
  lose_disk();
  EXPECT_EQ(sent(), 300);
}

TEST_F(ACopy, OfManyPagesComesBackWhole) {
  for (int n = 0; n < 100; ++n) ASSERT_TRUE(files->append(ten_seconds_from(1000 + 10 * n, 2000)));
  a_minute_passes();
  lose_disk();
  EXPECT_EQ(sent(), 100 * 100);
  EXPECT_THAT(files->read("acme", 0, 2000).gaps, IsEmpty());
}

TEST_F(ACopy, HoldsAMinuteOfMoreCustomersThanFitIntoAPageAndMissesAnyPartOfIt) {
  for (const double from : {1000, 1010}) count(from, 100'000);
  count(1020);
  lose_disk();
  const auto sent_by = [&](const char* customer) { return files->read(customer, 0, 1030).sum.sent(0).packets(); };
  EXPECT_EQ(sent(), 300);
  EXPECT_EQ(sent_by("customer-100000"), ten_seconds_from(1000, 100'000).sent(100'000).packets() +
                                            ten_seconds_from(1010, 100'000).sent(100'000).packets());
  EXPECT_THAT(files->read("acme", 0, 1030).gaps, IsEmpty());

  const TempFolder torn;
  CustomerFiles own(torn.path());
  for (const double from : {1000, 1010}) ASSERT_TRUE(own.append(ten_seconds_from(from, from == 1010 ? 30'000 : 0)));
  const auto file = files_named(torn.path(), "", ".counts").at(0);
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 3);
  EXPECT_THAT(own.read("acme", 0, 1020).gaps, ElementsAre(std::pair(1010.0, 1020.0)));
}

TEST_F(ACopy, OfLargeRecordsThatOutgrowsItsRoomKeepsTheLatest) {
  most_bytes = 64 << 10;
  start();
  for (int minute = 0; minute < 50; ++minute) count(60 * minute, 100);
  lose_disk();
  EXPECT_EQ(sent(60 * 30), 2000);
}

TEST_F(ACopy, TellsAnOlderDiskOfNoNewName) {
  count(1000);
  std::filesystem::copy(disk, folder / "backup");
  count(1010);
  std::filesystem::remove_all(disk);
  std::filesystem::copy(folder / "backup", disk);
  customers.push_back(customer_at("bank", "10.1.8.0/24"));
  start();
  count(1020);
  EXPECT_EQ(sent(), 300);
  EXPECT_EQ(files->read("acme", 0, 1e9).named_from, 0);
}

TEST_F(ACopy, LetsNoNewPrefixPassForAnOldOneIfTheNamesAreLost) {
  count(1000);
  std::filesystem::remove(disk / "customers.names");
  customers = {customer_at("acme", "10.1.8.0/24")};
  start();
  count(1010);
  EXPECT_EQ(files->read("acme", 0, 1e9).named_from, 1010);
  lose_disk();
  count(1020);
  EXPECT_EQ(files->read("acme", 0, 1e9).named_from, 1010);
}

TEST_F(ACopy, OfNewCountsLeavesWhileAllIsFetchedOverAThinLink) {
  for (int n = 0; n < 10; ++n) count(1000 + 10 * n);
  const uintmax_t before = held_by(kHolders[0]);
  lie = [this](const auto&) { silent = {kHolders.begin(), kHolders.end()}; };  // one answer a minute
  lose_disk();
  for (int n = 0; n < 3; ++n) {
    silent.clear();
    count(2000 + 10 * n);
  }
  EXPECT_EQ(sent(0, 1500), 400) << "the fetch is under way";
  known_bug("new-counts-wait-for-a-fetch", [&] { EXPECT_GT(held_by(kHolders[0]), before); });
}

TEST_F(ACopy, OfNewCountsGoesOnToAHolderThatKeepsLosingItAndAnotherGetsAll) {
  count(1000);
  for (const double from : {1010, 1020, 1030, 1040}) {
    empty_shelf(kHolders[0]);
    count(from);
  }
  count(1050);
  silent = {kHolders[0], kHolders[1]};
  lose_disk();
  EXPECT_EQ(sent(), 600);
  silent = {kHolders[1], kHolders[2]};
  lose_disk();
  EXPECT_EQ(sent(1050), 100);
}

TEST_F(ACopy, GoesOnAfterARequestWasDropped) {
  silent = {kHolders.begin(), kHolders.end()};
  count(1000);
  silent.erase(kHolders[0]);
  a_minute_passes();
  lose_disk();
  EXPECT_EQ(sent(), 100);
}

TEST_F(ACopy, GivesBackAFileThatGoesWhileItsOwnerRuns) {
  count(1000);
  start();
  count(1010);
  std::filesystem::remove(files_named(disk, "", ".counts").at(0));
  a_minute_passes();
  EXPECT_EQ(sent(), 200);
}

TEST_F(ACopy, IsNotFetchedBecauseTheOldestFilesMadeRoom) {
  most_bytes = 64 << 10;
  start();
  for (int n = 0; n < 60; ++n) count(1000 + 10 * n, 100);
  ASSERT_TRUE(files->append(ten_seconds_from(2000, 100)));
  start();
  a_minute_passes();
  EXPECT_EQ(pages_fetched, 0);
}

// Between counts, any files are put back from any earlier time or from another router, or are damaged or lost.
class AnyFilesPutBack : public ACopy, public testing::WithParamInterface<int> {
 protected:
  using Disk = std::map<std::string, std::string>;

  static Disk contents_of(const std::filesystem::path& path) {
    Disk contents;
    for (const auto& file : files_named(path, "", "")) contents[file.filename()] = read_file(file);
    return contents;
  }
  size_t below(size_t bound) { return random() % bound; }
  void spoil(const std::filesystem::path& file) {
    std::string bytes = read_file(file);
    if (bytes.empty() || below(4) == 0) return void(std::filesystem::remove(file));
    const size_t at = below(bytes.size());
    const std::array spoiled{bytes.substr(0, at), bytes + bytes,
                             bytes.replace(at, 1, 1, static_cast<char>(~bytes[at]))};
    write_file(file, spoiled.at(below(spoiled.size())));
  }
  void put_back_some(const Disk& backup) {
    const size_t odds = 1 + below(3);
    if (below(3) == 0) std::filesystem::remove_all(disk);
    for (const auto& [name, bytes] : backup) {
      if (below(odds) == 0) write_file(disk / name, bytes);
    }
    for (const auto& file : files_named(disk, "", "")) {
      if (below(8) == 0) spoil(file);
    }
  }
  // As the router does, whose store has lost it.
  void adopt_harm() {
    std::map<uint64_t, pb::Harm> by_id;
    for (const pb::Harm& one : std::exchange(harm_back, {})) by_id[one.id()] = one;
    harm.clear();
    for (const auto& [id, one] : by_id) harm.push_back(one);
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
};

TEST_P(AnyFilesPutBack, LeaveTheTotalsAndTheHarmTrue) {
  CustomerFiles anothers(folder / "another", most_bytes, customers, kOwnersDigest + 1);
  for (const double from : {1000, 1010}) ASSERT_TRUE(anothers.append(ten_seconds_from(from)));
  std::vector<Disk> backups{contents_of(folder / "another")};
  uint64_t spans = 0;
  for (int fault = 0; fault < 12; ++fault) {
    for (size_t left = 1 + below(3); left > 0; --left) {
      harm.emplace_back().set_id(++spans);
      count(990 + 10 * static_cast<double>(spans), static_cast<int>(below(50)));
      backups.push_back(contents_of(disk));
    }
    if (below(4) == 0) empty_shelf(kHolders.at(below(2)));
    put_back_some(backups.at(below(backups.size())));
    harm_back.clear();
    start();
    ASSERT_EQ(sent(), 100 * spans) << "after fault " << fault;
    adopt_harm();
    ASSERT_EQ(harm.size(), spans) << "after fault " << fault;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnyFilesPutBack, testing::Range(0, 20));

}  // namespace
}  // namespace tallymesh
