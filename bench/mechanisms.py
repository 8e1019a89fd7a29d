"""Which mechanism a line of a router's profile belongs to, and by what unit that is paid. The first match counts."""
import re
from collections import Counter

# The patterns match "library symbol", and also know the names of earlier releases.
MECHANISMS = [
    ("memory", "new pages", r"kernel.*(clear_page|init_pages|_fault|pte_|folio|memcg_charge)"),
    ("turn", "waking", r"kernel.*(sched|_task|epoll|ep_|timer|irqentry|_entity|update_|psi_)|asio::|Turns|LoopTimer"),
    ("record", "the disk", r"sqlite|kernel.*(ext4|jbd2|blk_|virtq|iowrite)|\bStore|Database"),
    ("datagram", "the kernel's sockets", r"kernel|sendmmsg|recvmmsg|UdpSocket"),
    ("packet", "the lab's customers and wires", r"scenario::|lab::|attack::|libm\.|nlohmann"),
    ("memory", "the allocator", r"alloc(?!at)|free\b|free@|unlink_chunk|operator (new|delete)"),
    ("packet", "encryption", r"aes_gcm_(enc|dec|init)|PairKey"),
    ("packet", "SipHash", r"siphash|ShortMac"),
    ("byte", "hashes: tags and fingerprints", r"IPSec_MB|highwayhash|crypto::"),
    ("segment", "signatures and SHA", r"sodium"),
    ("byte", "copying", r"memmove|memcpy|memset"),
    ("packet", "queues", r"Queue|FairLines|Waiting|Codel|_List_node|Floors|GuaranteedRates"),
    ("datagram", "links: sessions, receipts, repair", r"link::|Daemon|Neighbors|for_each_frame"),
    ("packet", "the packet log", r"PacketLog"),
    ("packet", "counting for segments", r"Census|Keyring|keep_print|Sample|Slate|SegmentCounters|CachedCounter"),
    ("segment", "summaries and accounts", r"Exchange|Account|Admissions|Auditor|Summar|Segment|Overflows"),
    ("record", "traces and verdicts", r"audit::|verdict::"),
    ("route", "tallies and reports", r"Tallies|SentRuns|ReceivedRuns|Report|LossNotes|Ranges|tally::|count::"),
    ("route", "steering and searches", r"steer::|routing::"),
    ("packet", "parsing and forwarding", r"forward::|wire::|Router::on_"),
    ("segment", "protobuf", r"protobuf|pb::"),
    ("mixed", "tables and comparisons", r"absl::|_Rb_tree|memcmp|std::"),
    ("mixed", "the rest", r""),
]


def shares(report: str) -> dict[tuple[str, str], float]:
    """Of each (unit, mechanism), from lines that hold a count of samples, a library and a symbol."""
    samples: Counter[tuple[str, str]] = Counter()
    for count, place in re.findall(r"^ *(\d+) +(.*)", report, re.M):
        samples[next((unit, name) for unit, name, pattern in MECHANISMS if re.search(pattern, place))] += int(count)
    return {mechanism: count / samples.total() for mechanism, count in samples.items()}
