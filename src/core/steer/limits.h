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

// Claims. journal/reservations.md has the runs behind these and the next.
inline constexpr double kClaimedLoss = 0.0125;  // well under the 2% of promise 2, so that chance cannot hide that
inline constexpr size_t kLossOccasions = 6;  // losses, each at least kLossSpacing after the last: more than one burst
inline constexpr Duration kLossSpacing = 250ms;
inline constexpr double kSingledOut = 3;      // times what the rest of the route loses
inline constexpr size_t kLossWatches = 16;    // for one route
inline constexpr ptrdiff_t kMostClaims = 32;  // of each reason, for one egress: every packet is compared with them

// Reservations.
inline constexpr size_t kReservationSlots = 8;  // for one ingress, which bounds what it can make others hold
inline constexpr Duration kReservationLife = 60s;
inline constexpr Duration kIdleReservation = kReservationLife / 4;  // unused for this long, it is not renewed
inline constexpr double kReservableShare = 0.8;    // of a link: the rest is for datagrams' headers, repair and control
inline constexpr double kWeakerShare = 0.125;      // of that, kept for each weaker reason: enough for thin routes
inline constexpr double kLeastRequest = 8000;      // bytes a second, so that a thin flow's largest packet fits
inline constexpr Duration kReservedBurst = 400ms;  // of its rate: even the largest is sent before it is kLate
inline constexpr Duration kGrantHop = 150ms;       // for a grant to cross a link, and the last packets to come back
inline constexpr size_t kLongestReservedRoute = 16;  // routers: it bounds how long a cut, and so a newcomer, waits
inline constexpr size_t kLargestRequest = 128;       // bytes: twice what such a route needs
inline constexpr size_t kVerifiedRequests = 8192;    // remembered: all that a thousand routers hold

}  // namespace tallymesh::limits
