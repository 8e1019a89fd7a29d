#include <random>

#include "hostile/railway.h"

namespace tallymesh {
namespace {

TEST(ATrain, OfAnySizeHasEqualPiecesThatFitTheWireAndATailNoLarger) {
  Railway link;
  for (size_t frame_bytes = 3; frame_bytes < 1300; ++frame_bytes) {
    for (const size_t frames : {2, 45}) {
      const Datagrams train = link.send(frames, frame_bytes);
      ASSERT_LE(train[0].size(), 1400);
      ASSERT_TRUE(!is_piece(train.back()) && train.back().size() <= train[0].size());
      for (const Buffer& piece : std::span(train).first(train.size() - 1))
        ASSERT_TRUE(is_piece(piece) && piece.size() == train[0].size());
      link.deliver(train);
      link.run(60ms);
    }
    if (frame_bytes > 100) frame_bytes += 6;
  }
  EXPECT_TRUE(link.has_taken_all_in_order());
}

TEST(ATrain, IsTakenOnceInWhateverOrderAndHoweverOftenItsPiecesCome) {
  Railway link;
  std::mt19937 random(1);
  for (int round = 0; round < 50; ++round) {
    const Datagrams train = link.send(20);
    Datagrams twice = train;
    twice.insert(twice.end(), train.begin(), train.end());
    std::shuffle(twice.begin(), twice.end(), random);
    link.deliver(twice);
    ASSERT_TRUE(link.has_taken_all_in_order());
    link.run(10ms);
  }
}

TEST(ATrain, GetsNoAckWhileAPieceIsMissingAndIsThenGivenUpWhole) {
  Railway link;
  link.is_lost = [](Bytes datagram) { return is_piece(datagram) && wire::Piece::parse(datagram, 0)->index == 3; };
  link.deliver(link.send(20));
  link.run(1s);
  EXPECT_EQ(link.to.taken.size(), 1);
  EXPECT_EQ(link.from.given_up.size(), 20);
}

// Until the link has failed of it, the wire loses datagrams that need an MTU of over 1,300.
void fail_of_lost_trains(Railway& link) {
  link.is_lost = [](Bytes datagram) { return datagram.size() > 1272; };
  for (int round = 0; round < 100 && link.from.link().failures() == 0; ++round) {
    link.deliver(link.send(100));
    link.run(50ms);
  }
  link.run(20s);
  ASSERT_GT(link.from.link().health().doubted_bytes, 0);
}

TEST(ALinkThatFailedOfLostTrains, IsNoLongerInDoubtOnceItsWireIsMended) {
  Railway link;
  fail_of_lost_trains(link);
  link.is_lost = nullptr;
  link.run(5s);
  EXPECT_EQ(link.from.link().health().doubted_bytes, 0);
}

TEST(ALinkThatFailedOfLostTrains, IsNoLongerInDoubtOnceItUsesDatagramsThatCross) {
  Railway link;
  fail_of_lost_trains(link);
  link.from.link().use_small_datagrams(true);
  link.run(5s);
  EXPECT_EQ(link.from.link().health().doubted_bytes, 0);
}

TEST(ATrain, WithAnyByteChangedIsNotTakenUntilItIsRepaired) {
  Railway link;
  const Datagrams train = link.send(6);
  ASSERT_EQ(train.size(), 3);
  for (size_t at = 0; at < train[0].size(); at += at < 16 || at + 16 > train[0].size() ? 1 : 8) {
    Railway again;
    Datagrams damaged = again.send(6);
    damaged[at % 2][at] ^= 1;
    again.deliver(damaged);
    ASSERT_EQ(again.to.taken.size(), 1) << at;
    again.run(200ms);
    ASSERT_TRUE(again.has_taken_all_in_order()) << at;
  }
}

TEST(ATrain, CrossesAWireThatHasJustBegunToLoseHalf) {
  Railway link;
  std::mt19937 random(1);
  link.is_lost = [&](Bytes) { return random() % 2 == 0; };
  const Datagrams trains = link.send(1000);
  ASSERT_GT(std::ranges::count_if(trains, is_piece), 340);
  link.deliver(trains);
  link.run(1s);
  EXPECT_TRUE(link.has_taken_all_in_order());
}

TEST(ATrain, WhoseAckIsOnlyLateHasJustItsTailSentAgain) {
  Railway link;
  link.deliver(link.send(100));
  for (int ms = 0; ms < 150; ++ms) EXPECT_TRUE(std::ranges::none_of(link.send(0), is_piece));
  EXPECT_GT(link.from.link().health().datagrams_repaired, 0);
}

TEST(ATrain, ThatIsRepairedAcrossARenewalOfTheKeysEndsNoSession) {
  Railway link;
  link.run(limits::kRekeyAfter - 2s);
  int greetings = 0;
  for (int round = 0; round < 8; ++round) {
    link.is_lost = [&](Bytes datagram) {
      greetings += datagram[0] == static_cast<uint8_t>(wire::DatagramType::kGreeting);
      return datagram.size() > 500;
    };
    link.send(6);
    link.run(330ms);
    link.is_lost = nullptr;
    link.run(20ms);
  }
  link.run(100ms);
  EXPECT_GT(greetings, 0);
  EXPECT_TRUE(link.has_taken_all_in_order());
}

TEST(Trains, ShortenOnALossyWireAndGrowAgainOnceItHasHealed) {
  Railway link;
  std::mt19937 random(1);
  const auto share_of_pieces = [&](int rounds) {
    double pieces = 0;
    double all = 0;
    for (int round = 0; round < rounds; ++round) {
      const Datagrams sent = link.send(40, 1300);
      pieces += static_cast<double>(std::ranges::count_if(sent, is_piece));
      all += static_cast<double>(sent.size());
      link.deliver(sent);
      link.run(3ms);
    }
    return pieces / all;
  };
  link.is_lost = [&](Bytes) { return random() % 50 == 0; };
  share_of_pieces(100);
  EXPECT_LT(share_of_pieces(100), 0.2);
  link.is_lost = nullptr;
  share_of_pieces(500);
  EXPECT_GT(share_of_pieces(10), 0.9);
}

TEST(Trains, AreNotSentOnASlowLink) {
  Railway link(10'000'000);
  const Datagrams sent = link.send(10);
  EXPECT_GT(sent.size(), 3);
  EXPECT_TRUE(std::ranges::none_of(sent, is_piece));
}

// It sees every piece, even one that is then lost, and sends it again with other bytes, and under other numbers.
TEST(AnOutsiderThatForgesPieces, StopsNoTrain) {
  Railway link;
  std::mt19937 random(1);
  link.is_lost = [&](const Buffer& datagram) {
    if (!is_piece(datagram)) return false;
    if (wire::Piece::parse(datagram, 0)->attempt > 1 || random() % 100 > 0) link.to.links.on_datagram(datagram);
    Buffer forged = datagram;
    forged[100] ^= 1;
    for (size_t other = 0; other <= link::Joiner::kMostTrains; ++other) {
      link.to.links.on_datagram(forged);
      store<uint32_t>(&forged[wire::kAddressSize], load<uint32_t>(&forged[wire::kAddressSize]) + 1);
    }
    return true;
  };
  link.deliver(link.send(1000));
  link.run(300ms);
  EXPECT_GT(link.from.link().health().datagrams_repaired, 0);
  EXPECT_TRUE(link.has_taken_all_in_order());
}

TEST(AJoiner, KeepsOnlySoManyTrainsAndTheLowestOfThem) {
  link::BufferPool pool;
  link::Joiner joiner(pool);
  const Buffer bytes(100);
  for (uint64_t number = 0; number < 1000; ++number) joiner.add({number, 1, 0, 1, bytes});
  for (uint64_t number = 0; number < 999; ++number) {
    joiner.add({.number = number, .train = {1, 100}}, {});
    EXPECT_EQ(joiner.take(number).has_value(), number < link::Joiner::kMostTrains - 1);
  }
}

TEST(ALinksTag, DependsOnEveryByteAndOnWhereTheContentEnds) {
  const link::TagKeys keys(crypto::Secret{1});
  const auto tag_of = [&](Bytes covered, size_t content_bytes) {
    return keys.tag(covered, keys.hash(covered.subspan(wire::kHeaderSize, content_bytes)));
  };
  std::set<wire::Tag> all;
  for (size_t at = 0; at < 100; ++at) {
    Buffer covered(100);
    covered[at] = 1;
    all.insert({tag_of(covered, 50), tag_of(Buffer(200), at), tag_of(Buffer(20 + at), 0), keys.digest(Buffer(at))});
  }
  EXPECT_EQ(all.size(), 400);
}

TEST(ALinksTag, IsRefusedIfAnyByteOfALongDatagramIsChanged) {
  link::SessionTags tags{link::SessionKeys{}};
  link::DatagramBuffer buffer{Buffer(wire::kHeaderSize + 2000, 7)};
  tags.seal(buffer);
  Buffer datagram = buffer.bytes;
  wire::finish_datagram(datagram, RouterId{1}, 1, {.content = wire::Content::kFrames});
  append(datagram, tags.tag(datagram, buffer));
  const auto passes = [&] {
    const auto sealed = wire::SealedDatagram::parse(datagram);
    return sealed && tags.check(*sealed);
  };
  ASSERT_TRUE(passes());
  for (uint8_t& byte : datagram) {
    byte ^= 1;
    ASSERT_FALSE(passes()) << &byte - datagram.data();
    byte ^= 1;
  }
}

}  // namespace
}  // namespace tallymesh
