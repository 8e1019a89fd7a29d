#include "wire/ip.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include <numeric>

#include "base/codec.h"

namespace tallymesh::wire {
namespace {

Address address(const std::string& text) {
  return Prefix::parse(text + (text.find(':') == std::string::npos ? "/32" : "/128")).value().address;
}

Buffer udp_packet(size_t size, bool may_fragment) {
  Buffer packet = {0x45,
                   0,
                   static_cast<uint8_t>(size >> 8),
                   static_cast<uint8_t>(size),
                   0,
                   1,
                   static_cast<uint8_t>(may_fragment ? 0 : 0x40),
                   0,
                   64,
                   17,
                   0,
                   0,
                   192,
                   0,
                   2,
                   1,
                   198,
                   51,
                   100,
                   1};
  packet.resize(size);
  std::iota(packet.begin() + 20, packet.end(), 0);
  return packet;
}

TEST(Prefix, IsRefusedWithStrayBitsOrABadLength) {
  for (const char* text : {"192.0.2.1/24", "192.0.2.0/33", "192.0.2.0", "2001:db8::/129", "x/8", "10.0.0.0/8x"}) {
    EXPECT_FALSE(Prefix::parse(text)) << text;
  }
}

TEST(PrefixTable, AgreesWithAPlainMapThroughInsertionsAndErasures) {
  PrefixTable<uint32_t> table;
  std::map<Address, uint32_t> plain;
  std::mt19937 random(1);
  for (uint32_t step = 1; step < 50'000; ++step) {
    Address address{0x20};
    store(&address[2], static_cast<uint16_t>(random() % (8 + step / 50)));
    const auto known = plain.find(address);
    ASSERT_EQ(table.find(address), known == plain.end() ? std::nullopt : std::optional(known->second));
    if (random() % 2 == 0) {
      table.insert({address, 32}, step);
      plain.try_emplace(address, step);
    } else {
      table.erase({address, 32});
      plain.erase(address);
    }
  }
}

TEST(PrefixTable, FindsTheLongestMatchWithinTheAddressFamily) {
  PrefixTable<int> table;
  for (int value = 0; const char* text : {"10.0.0.0/8", "10.1.128.0/17", "::/0", "2001:db8::/33"}) {
    table.insert(Prefix::parse(text).value(), value++);
  }
  EXPECT_EQ(table.find(address("10.1.127.9")), 0);
  EXPECT_EQ(table.find(address("10.1.128.9")), 1);
  EXPECT_EQ(table.find(address("2001:db8:8000::1")), 2);
  EXPECT_EQ(table.find(address("2001:db8:7fff::1")), 3);
  EXPECT_FALSE(table.find(address("11.0.0.1")));
}

TEST(Ip, TheDestinationAloneIsReadAsWithTheWholeHeader) {
  Buffer ipv6(40);
  ipv6[0] = 0x60;
  store(&ipv6[24], address("2001:db8::7"));
  for (const Buffer& packet : {udp_packet(28, false), ipv6})
    EXPECT_EQ(destination_in(packet), IpHeader::parse(packet).value().destination);
  EXPECT_EQ(destination_in(ipv6), address("2001:db8::7"));
  for (size_t size = 0; size < ipv6.size(); ++size) {
    const Buffer cut(ipv6.begin(), ipv6.begin() + static_cast<ptrdiff_t>(size));
    EXPECT_EQ(destination_in(cut), Address{});
    EXPECT_FALSE(IpHeader::parse(cut));
  }
}

TEST(AnOversizePacket, IsCutIntoFragmentsThatMakeItWholeAgain) {
  const Buffer packet = udp_packet(3000, true);
  Buffer whole(packet.begin(), packet.begin() + 20);
  for (const Buffer& piece : fragment(packet, 1300)) {
    EXPECT_LE(piece.size(), 1300);
    EXPECT_EQ(internet_checksum(Bytes(piece).first(20)), 0);
    EXPECT_EQ(8 * ((piece[6] & 0x1f) << 8 | piece[7]), whole.size() - 20);
    append(whole, Bytes(piece).subspan(20));
    EXPECT_EQ((piece[6] & 0x20) == 0, whole.size() == packet.size());
  }
  EXPECT_EQ(whole, packet);
}

TEST(AnOversizePacket, ThatMustNotBeCutIsAnsweredWithTheMtu) {
  const Buffer packet = udp_packet(1500, false);
  EXPECT_TRUE(fragment(packet, 1300).empty());
  const Buffer answer = too_big_answer(packet, 1300);
  EXPECT_EQ(IpHeader::parse(answer).value().destination, address("192.0.2.1"));
  EXPECT_EQ(answer[26] << 8 | answer[27], 1300);
  EXPECT_EQ(internet_checksum(Bytes(answer).subspan(20)), 0);
  EXPECT_TRUE(too_big_answer(answer, 100).empty());
}

TEST(Ip, ACongestionMarkKeepsTheDscpAndTheChecksumRight) {
  Buffer ipv4{0x45, 46 << 2 | 2, 0, 20, 0, 0, 0, 0, 64, 17, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2};
  Buffer ipv6(40);
  ipv6[0] = 0x6b;
  ipv6[1] = 0xa0;
  for (Buffer* packet : {&ipv4, &ipv6}) {
    EXPECT_TRUE(IpHeader::parse(*packet).value().is_ecn_capable());
    mark_congested(*packet);
    EXPECT_EQ(IpHeader::parse(*packet).value().traffic_class, 46 << 2 | 3);
    EXPECT_TRUE(IpHeader::parse(*packet).value().is_expedited());
  }
  EXPECT_EQ(internet_checksum(ipv4), 0);
}

}  // namespace
}  // namespace tallymesh::wire
