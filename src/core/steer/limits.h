// The steering loop's constants. journal/steering.md has the runs behind them.
#pragma once

#include "base/limits.h"

namespace tallymesh::limits {

// Buckets.
inline constexpr size_t kMostBuckets = 64;   // for one egress
inline constexpr size_t kFanOut = 4;         // a bucket that has grown too large becomes this many
inline constexpr double kBucketShare = 0.1;  // of a link: small enough to fit where there is a little room
inline constexpr size_t kSplitWays = 8;      // buckets that share the packets of a flow that fits no route

// Prices. A link that is really overloaded costs about 1: each packet that crosses it displaces another.
inline constexpr double kFullLoad = 1.05;  // the price rises from kNotedLoad to here
inline constexpr double kFullLoss = 0.02;  // our own loss that costs as much, whatever the link says of its load
inline constexpr double kHopPrice = 0.04;
inline constexpr double kMargin = 0.1;           // a move must gain this much, so that noise moves nothing
inline constexpr Duration kPriceLife = 10s;      // then a link is worth another probe
inline constexpr Duration kSteeringMemory = 1s;  // the half-life of loss and of rates
inline constexpr double kPriorPackets = 10;      // taken to have arrived, so that a few old losses fade to nothing

// The loop.
inline constexpr Duration kSteeringRound = 250ms;  // with at most one shared path search
inline constexpr size_t kLooksPerRound = 4;      // that cost a search of their own; and probes, however little we send
inline constexpr double kPacketsPerProbe = 200;  // more probes, for a thousandth of our traffic
inline constexpr double kEagerness = 1;          // patience that a bucket loses in a second, if it loses everything
inline constexpr Duration kHomesickness = 20s;   // the longest before a bucket asks whether it may go home
inline constexpr Duration kStarvation = 3s;      // of heavy loss, before it tries what is only suspected

}  // namespace tallymesh::limits
