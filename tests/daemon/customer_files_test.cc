#include "daemon/customers/customer_files.h"

#include <gmock/gmock.h>

#include "daemon/customers/customer_sums.h"
#include "operator/files.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

// In ten seconds the customer sends 100 packets, and loses 7.
pb::CustomerCounts counts_from(double from, const std::string& customer = "acme") {
  pb::CustomerCounts counts;
  counts.set_from(from);
  counts.set_until(from + 10);
  pb::CustomerCounts::Sent& sent = *counts.add_sent();
  sent.set_customer(customer);
  sent.set_packets(100);
  pb::Loss& loss = *counts.add_losses();
  loss.set_customer(customer);
  loss.set_lost(7);
  return counts;
}

TEST(CustomerFiles, AddUpOneCustomersCountsOfTheTimeAskedFor) {
  const TempFolder folder;
  CustomerFiles files(folder / "customers");
  for (const double from : {1000, 1010, 9000, 9010}) ASSERT_TRUE(files.append(counts_from(from)));
  ASSERT_TRUE(files.append(counts_from(9020, "bank")));
  const auto answer = CustomerFiles(folder / "customers").read("acme", 1015, 9005);
  EXPECT_EQ(answer.sum.sent(0).packets(), 200);
  EXPECT_EQ(answer.sum.losses(0).lost(), 14);
  EXPECT_EQ(std::pair(answer.sum.losses(0).first_at(), answer.sum.losses(0).last_at()), std::pair(1010.0, 9010.0));
  EXPECT_EQ(answer.kept_from, 1000);
  EXPECT_THAT(answer.gaps, testing::ElementsAre(std::pair(1020.0, 9000.0)));
  EXPECT_EQ(files.read("acme", 0, 10'000).sum.sent(0).packets(), 400);
}

TEST(CustomerFiles, LoseOnlyTheTornEndOfOneAndSaySo) {
  const TempFolder folder;
  CustomerFiles before(folder / "customers");
  for (const double from : {1000, 1010}) ASSERT_TRUE(before.append(counts_from(from)));
  const std::filesystem::path file = *std::filesystem::directory_iterator(folder / "customers");
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 3);
  CustomerFiles after(folder / "customers");
  ASSERT_TRUE(after.append(counts_from(1030)));
  const auto answer = after.read("acme", 0, 1040);
  EXPECT_EQ(answer.sum.sent(0).packets(), 200);
  EXPECT_THAT(answer.gaps, testing::ElementsAre(std::pair(1010.0, 1030.0)));
}

TEST(CustomerFiles, LoseOneRecordToAnyFlippedBitAndNameItsTime) {
  const TempFolder folder;
  const std::string first = record_of(counts_from(1000));
  const std::string second = record_of(counts_from(1010));
  for (size_t bit = 0; bit < 8 * second.size(); ++bit) {
    std::string damaged = second;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    write_file(folder / "customers/customers-1.counts", first + damaged + record_of(counts_from(1020)));
    CustomerFiles files(folder / "customers");
    const auto answer = files.read("acme", 0, 1030);
    ASSERT_EQ(answer.sum.sent(0).packets(), 200) << bit;
    ASSERT_THAT(answer.gaps, testing::ElementsAre(std::pair(1010.0, 1020.0))) << bit;
    ASSERT_THAT(files.read("acme", 1020, 1030).gaps, testing::IsEmpty()) << bit;
  }
}

std::vector<Customer> only(const std::string& name) { return {{name, {*wire::Prefix::parse("10.1.7.0/24")}}}; }

TEST(CustomerFiles, DateANameByTheEndOfTheCountsBeforeItWhateverTheClockSaidThen) {
  const auto named_from = [](double before, double when_named) {
    const TempFolder folder;
    CustomerFiles files(folder / "customers");
    files.append(counts_from(before, "other"));
    files.configure(only("acme"));
    files.append(counts_from(when_named));
    return CustomerFiles(folder / "customers", CustomerFiles::kMostBytes, only("acme"))
        .read("acme", 0, 9999, {counts_from(5100)})
        .named_from;
  };
  for (const double when_named : {5010, 1000, 9000}) EXPECT_EQ(named_from(5000, when_named), 5010);
  EXPECT_EQ(named_from(9000, 5010), 5010);
}

TEST(CustomerFiles, HaveAllOfANamesCountsThatCameAfterTheOthersWereDeleted) {
  const TempFolder folder;
  CustomerFiles before(folder / "customers");
  before.append(counts_from(1000, "other"));
  before.configure(only("acme"));
  before.append(counts_from(1010));
  for (const char* name : {"customers-0000000000001.counts", "customers-0000000000002.counts"})
    ASSERT_TRUE(std::filesystem::remove(folder / "customers" / name));
  CustomerFiles after(folder / "customers", CustomerFiles::kMostBytes, only("acme"));
  after.append(counts_from(2000));
  EXPECT_EQ(after.read("acme", 0, 9999).named_from, 0);
}

TEST(CustomerFiles, KeepTheDateOfANameThatWasStoredAsATimeOfDay) {
  const TempFolder folder;
  write_file(folder / "customers.names", R"({"acme": {"00000000000000000000ffff0a010700/120": 1005.0}})");
  CustomerFiles files(folder / "", CustomerFiles::kMostBytes, only("acme"));
  files.append(counts_from(1000));
  EXPECT_EQ(files.read("acme", 0, 9999).named_from, 1005);
}

TEST(CustomerFiles, CountARecordOnceThoughAFileHoldsItTwice) {
  const TempFolder folder;
  CustomerFiles files(folder.path());
  ASSERT_TRUE(files.append(counts_from(1000)));
  const std::filesystem::path file = folder / "customers-0000000000001.counts";
  write_file(file, read_file(file) + read_file(file));
  EXPECT_EQ(files.read("acme", 0, 1010).sum.sent(0).packets(), 100);
}

TEST(CustomerFiles, SeeNoGapInIdleTime) {
  const TempFolder folder;
  CustomerFiles files(folder / "customers");
  pb::CustomerCounts after_idling = counts_from(1500);
  after_idling.set_idle_s(490);
  for (const auto& counts : {counts_from(1000), after_idling, counts_from(1510), counts_from(1524)})
    ASSERT_TRUE(files.append(counts));
  EXPECT_THAT(files.read("acme", 0, 1534).gaps, testing::ElementsAre(std::pair(1520.0, 1524.0)));
}

TEST(CustomerFiles, AreNeitherDeletedNorHiddenByAWrongClock) {
  constexpr double kNow = 1.8e9;
  for (const double error : {3600.0, -3600.0, 40 * 86400.0, -40 * 86400.0, 1e9, -1e9}) {
    const TempFolder folder;
    ASSERT_TRUE(CustomerFiles(folder / "customers").append(counts_from(kNow)));
    const std::filesystem::path first = *std::filesystem::directory_iterator(folder / "customers");
    std::filesystem::last_write_time(first, std::filesystem::last_write_time(first) - std::chrono::days(400));
    CustomerFiles files(folder / "customers");
    for (const double from : {kNow + 10 + error, kNow + 20}) ASSERT_TRUE(files.append(counts_from(from)));
    const auto answer = files.read("acme", kNow, kNow + 30);
    EXPECT_EQ(answer.sum.sent(0).packets(), 200) << error;
    EXPECT_THAT(answer.gaps, testing::ElementsAre(std::pair(kNow + 10, kNow + 20))) << error;
  }
}

TEST(CustomerFiles, DoubtATimeThatWasCountedTwice) {
  const TempFolder folder;
  CustomerFiles files(folder / "customers");
  for (const double from : {1015, 1000, 1010, 1020}) ASSERT_TRUE(files.append(counts_from(from)));
  EXPECT_THAT(files.read("acme", 0, 1030).gaps, testing::ElementsAre(std::pair(1015.0, 1025.0)));
}

// acme sent 300 packets, and then 200 after a restart.
TEST(CustomerFiles, OfRelease020OpenWhole) {
  const auto answer = CustomerFiles("tests/data/counts-0.2.0").read("acme", 0, 1e12);
  EXPECT_EQ(answer.sum.sent(0).packets(), 500);
  EXPECT_THAT(answer.gaps, testing::IsEmpty());
}

TEST(CustomerFiles, OfRelease020LoseOnlyTheRecordWithANameThatIsNotUtf8) {
  const TempFolder folder;
  const google::protobuf::LogSilencer quiet;
  std::string file;
  for (const auto& counts : {counts_from(1000), counts_from(1010, "m\xfcller"), counts_from(1020)})
    file += static_cast<char>(counts.ByteSizeLong()) + counts.SerializeAsString();
  write_file(folder / "customers/customers-1.counts", file);
  const auto answer = CustomerFiles(folder / "customers").read("acme", 0, 2000);
  EXPECT_EQ(answer.sum.sent(0).packets(), 200);
  EXPECT_THAT(answer.gaps, testing::ElementsAre(std::pair(1010.0, 1020.0)));
}

TEST(CustomerFiles, StayWithinTheirRoomByForgettingTheOldest) {
  const TempFolder folder;
  constexpr uintmax_t kRoom = 16 << 10;
  CustomerFiles files(folder / "customers", kRoom);
  for (int span = 1; span <= 1000; ++span) ASSERT_TRUE(files.append(counts_from(10 * span)));
  uintmax_t bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(folder / "customers")) bytes += file.file_size();
  EXPECT_THAT(bytes, testing::AllOf(testing::Gt(kRoom * 9 / 10), testing::Le(kRoom + 64)));
  EXPECT_GT(files.read("acme", 0, 20'000).kept_from, 5000);
}

TEST(CustomerFiles, SayThatTheyCannotBeWritten) {
  const TempFolder folder;
  write_file(folder / "customers", "in the way");
  CustomerFiles files(folder / "customers");
  EXPECT_FALSE(files.append(counts_from(1000)));
  EXPECT_EQ(files.read("acme", 0, 2000).kept_from, 0);
}

TEST(CustomerTotals, NameABoundedNumberAndStillAddUp) {
  CustomerTotals totals;
  for (int customer = 0; customer < 1000; ++customer) totals.add(counts_from(0, std::to_string(customer)));
  totals.add(counts_from(10, "0"));
  EXPECT_EQ(totals.customers.size(), CustomerTotals::kMostNames + 1);
  EXPECT_EQ(totals.customers.at("0").sent, 200);
  EXPECT_EQ(totals.customers.at(CustomerTotals::kTheRest).sent, 100 * (1000 - CustomerTotals::kMostNames));
}

}  // namespace
}  // namespace tallymesh
