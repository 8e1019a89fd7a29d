#!/usr/bin/python3
"""Sorts the core into its planes and the daemon into folders, and gives private words the field's names.

Run once, in the root of a clean checkout. It changes no string literal and no name of a .proto file's.
"""
import difflib
import os
import re
import subprocess
import sys
import tempfile
from fnmatch import fnmatch
from pathlib import Path

# Old folder: [(new folder, stems)]. The last takes the rest.
FOLDERS = {
    "core/link": [("core/control/neighbor", "handshake awaited shown_certificates"),
                  ("core/control/clock", "clock_vote timekeeper"), ("core/control/flood", "feeds offers*"),
                  ("core/dataplane/link", "*")],
    "core/forward": [("core/control/steer", "fast_reroute handover"), ("core/control/routing", "prefix_owners"),
                     ("core/dataplane/forward", "*")],
    "core/tally": [("core/control/audit", "agenda"), ("core/dataplane/count", "*")],
    "core/verdict": [("core/control/sync", "ledger_sync* spent_sync"), ("core/control/ledger", "*")],
    "core/routing": [("core/control/flood", "flooding*"), ("core/control/routing", "*")],
    "core/audit": [("core/control/audit", "*")],
    "core/steer": [("core/dataplane/forward", "ranks"), ("core/control/steer", "*")],
    "core/router": [("core/control/neighbor", "hold_downs inbox flood_watch features"), ("core/control/clock", "time_source"),
                    ("core/control/sync", "absence history readiness refusals retirements roll_call rollbacks witness_wait "
                                          "disk_failure forgeries key_rotation"),
                    ("core/manage", "orders* drains neighbors_drains canvass holdings muster harm_book journal mesh_counts "
                                    "mesh_size namesakes recent_refusals time_left verdict_dates copy_channel"),
                    ("core/router", "*")],
    "daemon": [("daemon/loop", "loop* crew batch turns turnstile backpressure reloader stop_deadline working_memory"),
               ("daemon/net", "udp_socket* tun tcp_* departures early_drop egress_drop socket_drops train_trial underlay* "
                              "neighbors queue_age"),
               ("daemon/kernel", "kernel_routes route_follower *netlink interfaces *_routes last_resorts next_hop_log "
                                 "origin_log table_choice resolutions source_addresses"),
               ("daemon/firewall", "firewall* nftables locked_table host_guard wires"),
               ("daemon/store", "store database commit_count sync_count mark restore_watch mesh_folder old_dates state_files "
                                "event_log"),
               ("daemon/api", "commands control_server metrics noc_server scrape_server"),
               ("daemon/customers", "customer_* copies copy_* recovered_counts nested_customers edge_drops"),
               ("daemon", "*")],
}
# Files whose new name does not follow from WORDS.
STEMS = {"core/link/repair": "windows", "core/link/order": "reorder_buffer", "core/link/turns": "control_queue",
         "core/link/fair_lines": "fair_queue", "core/link/parcel": "datagram_buffer", "core/router/inbox": "control_reader",
         "core/router/journal": "event_writer", "daemon/turns": "loop_timer", "core/wire/marks": "frame_metadata",
         "core/forward/egresses": "egress_lookup", "core/forward/barrings": "blocked_routes",
         "core/tally/floors": "guaranteed_rates", "core/tally/slate": "counter_cache", "core/steer/homes": "primary_routes",
         "core/router/canvass": "signed_queries", "core/forward/repeats": "resends"}

# Whole identifiers, everywhere.
NAMES = {
    "Parcel": "DatagramBuffer", "Stamp": "RouteHeader", 
    "Marks": "FrameMetadata", "FairLines": "FairQueue", "Floors": "GuaranteedRates", "Slates": "CounterCache",
    "Budget": "TokenBucket", "Egresses": "EgressLookup", "EgressesTest": "EgressLookupTest", "Barrings": "BlockedRoutes",
    "barrings_": "blocked_routes_", "Journal": "EventWriter", "journal": "event_writer", "journal_": "event_writer_",
    "Outbox": "SendWindow", "outbox": "send_window", "outbox_": "send_window_", "Homes": "PrimaryRoutes",
    "go_home": "revert", "came_home": "reverted", "look_homeward": "look_toward_primary", "homeward": "toward_primary",
    "is_homeward": "is_toward_primary", "leads_home": "leads_to_primary", "is_way_home": "is_way_to_primary",
    "Canvass": "SignedQueries", "canvass_": "signed_queries_", "canvass": "signed_query", "Canvassed": "QueryOutcome",
    "canvassed": "query_outcome", "canvass_along": "query_along", "ACanvass": "ASignedQuery", "kCanvassMemory": "kQueryMemory",
    "mustered": "polled", "wished_bps_": "requested_bps_", "Repeats": "Resends", "repeats_": "resends_",
    "holds_repeats": "holds_resends", "kRepeatsByte": "kResendsByte", "kRepeatHeader": "kResendHeader",
    "repeat_to": "resend_to", "repeat_on": "resend_on", "kSpoiledRepeats": "kSpoiledResends",
    "AnEgressThatGetsRepeats": "AnEgressThatGetsResends", "are_routes_dear": "are_routes_costly", "is_only_dear": "is_only_costly",
    "dearest": "costliest", "ACensus": "TheSegmentCounters", "kCensusPerRouter": None, "next_census_": None,
}
# Whole identifiers, in the files that a pattern matches. The first that matches counts.
WINDOW = r"link/(repair|session|joiner|liveness|order)|wire/datagram|fuzz/(datagram|session)|repair_test|snapshot_test"
LOCAL_NAMES = [
    (r"router/|inbox_test", {"Inbox": "ControlReader", "inbox": "control_reader", "inbox_": "control_reader_",
                             "AnInbox": "AControlReader"}),
    (r"", {"Inbox": "ReceiveWindow", "inbox": "receive_window", "inbox_": "receive_window_", "AnInbox": "AReceiveWindow"}),
    (r"daemon/|bench/", {"Turns": "LoopTimer", "turns_": "timer_"}),
    (r"core/link/|tests/core/", {"Turns": "ControlQueue", "turns_": "control_queue_"}),
    (r"core/link/(order|session)|tests/core/(order|repair)_test", {"Order": "ReorderBuffer", "order_": "reorder_buffer_"}),
    (WINDOW, {"floor": "base", "floor_": "base_", "raise_floor": "raise_base", "needs_floor": "needs_base",
              "is_floor": "is_base"}),
    (r"tally/|steer/|floors_test|mixed_k_test", {"floor": "guarantee", "floor_of": "guarantee_of"}),
    (r"forward/|repeats", {"repeat": "resend", "repeats": "resends", "Repeated": "Resent", "repeated": "resent",
                           "repeated_": "resent_", "is_repeat": "is_resend"}),
]
# Parts of identifiers and words of comments: old, in identifiers, in comments.
WORDS = [
    ("receipt", "ack", "ACK"), ("receipts", "acks", "ACKs"), ("receipted", "acked", "acknowledged"),
    ("unreceipted", "unacked", "unacknowledged"),
    ("parcel", "buffer", "buffer"), ("parcels", "buffers", "buffers"),
    ("stamp", "header", "route header"), ("stamps", "headers", "route headers"),
    ("marker", "probe", "probe"), ("markers", "probes", "probes"),
    ("floors", "guarantees", "guaranteed rates"),
    ("blemish", "anomaly", "anomaly"), ("blemishes", "anomalies", "anomalies"),
    ("census", "segment_counters", "segment counters"),
    ("slate", "cached_counter", "cached counter"), ("slates", "cached_counters", "cached counters"),
    ("plea", "overflow_report", "overflow report"), ("pleas", "overflow_reports", "overflow reports"),
    ("ration", "outage_budget", "budget"), ("rations", "outage_budgets", "budgets"),
    ("backstop", "long_window", "long window"), ("hearsay", "withheld_verdicts", "withheld verdicts"),
    ("inquest", "investigation", "investigation"),
    ("examiner", "copy_tester", "copy tester"), ("examination", "copy_test", "copy test"),
    ("examinations", "copy_tests", "copy tests"),
    ("home", "primary", "primary route"), ("homes", "primaries", "primary routes"),
    ("dear", "costly", "costly"), ("dearer", "costlier", "costlier"), ("dearest", "costliest", "costliest"),
    ("island", "partition", "partition"), ("islands", "partitions", "partitions"),
    ("roll_call", "sync_barrier", "sync barrier"), ("muster", "conviction_poll", "conviction poll"),
    ("musters", "conviction_polls", "conviction polls"), ("holdings", "query_answers", None),
    ("wish", "slowdown", "slow-down request"), ("wishes", "slowdowns", "slow-down requests"),
    ("ingress_tallies", "sent_runs", None), ("egress_tallies", "received_runs", None),
    ("harm_book", "harm_store", None), ("customer_book", "customer_store", None), ("probation_book", "probation_store", None),
    ("admission_book", "admission_store", None), ("namesake_book", "namesake_store", None),
]
PHRASES = [(r"confirms receipt", "confirms arrival"), (r"time stamps", "timestamps"), (r"\bto stamp\b", "to st\0amp"),
           (r"\b(and|>|that|only|which|it|ingress) stamp(s?)\b", r"\1 st" + "\0" + r"amp\2"), (r"\bat home\b", "on its primary route"),
           (r"\b(goes|go|come|comes|coming|it|step) home\b(?! to its)", r"\1 back to the primary route"),
           (r"come home to", "come back to"), (r"\bfrom home\b", "from the primary route"),
           (r"\bHome\b", "The primary route"), (r"\band home\b", "and the primary route"),
           (r"the census counts", "the segment counters count"), (r"The census bounds", "The segment counters bound"),
           (r"Cross-examination", "Test copies"), (r"cross-examination", "copy test"), (r"`marks` are those", "`metadata` is that")]
MARKS = {"marks": "metadata", "marks_": "metadata_", "onward_marks_": "onward_metadata_", "marks_of": "metadata_of",
         "AFramesMarks": "AFramesMetadata"}
NAMESPACES = {"tally": "count"}
TESTS = {"repair_test": "windows_test", "order_test": "order_test", "floors_test": "guaranteed_rates_test", "repeats_test": "resends_test",
         "inbox_test": "control_reader_test", "canvass_test": "signed_queries_test", "egresses_test": "egress_lookup_test"}
PREFETCHED = ""
PREFETCHING_FILES = r"^$"
OWN_METHODS = set()
CLASHES = [(r"loop_crew|daemon/loop", {"stamp": None}), (r"hostile/link_test", {"Order": "ReorderBuffer"}), ]
PREFETCHED = ("front sleep traffic outgoing incoming candidates outcomes report run pending entry key cipher entries bucket "
              "keys segment route line")
PREFETCHING_FILES = r"^src/core/|tests/core/|^bench/native/"
CLASHES = [(r"loop_crew|daemon/loop", {"stamp": None}), (r"hostile/link_test", {"Order": "ReorderBuffer"}), (r"forward/(forwarder|lookahead)", {"header": "ip_header"}), (r"tally/slate", {"home_of": "first_slot_of", "home": "first_slot"}),
           (r"", {"expect_slates": "prefetch_cached_counters", "prefetch": "prefetch_memory"}),
           (r"link/parcel\.", {"parcel": "datagram"}), (r"native/digest", {"kStamp": "kRouteHeader"}),
           (r"checks/agreement", {"island": "side", "islands": "sides"})]
PHRASES = [(r"[Cc]ross-examination cop", "test cop"), (r"for cross-examination", "for copy tests"),
           (r"wish(es)? to slow down", r"wish\1"), (r"\btally::", "count::"), (r"named expect\b", "named prefetch"),
           (r"starts at home, on the shortest", "starts on its primary route, the shortest"), (r"credits and rations", "credits and ra\0tions"),
           (r"route -> stamp", "route -> st\0amp"), (r"^(//  +)stamp(  +)", "\\1st\0amp\\2"), (r"(<-+ the) stamp (-+>)", r"\1 header \2"),
           (r"number - floor", "number - base "), (r"\(8\) \| receipt", "(8) | ACK    ")] + PHRASES

TOKEN = re.compile(r'^#include[^\n]*|//[^\n]*|R"(\w*)\(.*?\)\1"|"(?:\\.|[^"\\\n])*"|(?<![0-9a-fA-F])\'(?:\\.|[^\'\\\n])+\''
                   r"|\b[A-Za-z_]\w*", re.S | re.M)
tracked = subprocess.check_output(["git", "ls-files"], text=True).splitlines()
renamed_tokens: dict[str, str] = {}


def camel(snake):
    return snake.title().replace("_", "")


def by_words(name):
    if name.isupper():
        return name
    old = name
    for word, new, _ in WORDS:
        name = re.sub(rf"(?<![a-zA-Z]){word}(?![a-z])", new, name)
        article = "An" if new[0] in "aeiou" else "A"
        name = re.sub(rf"(?<![A-Z])An?{camel(word)}(?![a-z])", article + camel(new), name)
        name = re.sub(rf"{camel(word)}(?![a-z])", camel(new), name)
    return old if re.search(r"Within?ItsStamp|Stamps[A-Z]", old) else name


def new_path(old):
    path = Path(old)
    folder = str(path.parent).removeprefix("src/")
    if path.suffix not in (".h", ".cc"):
        return old
    if not old.startswith("src/"):
        stem = TESTS.get(path.stem, by_words(path.stem)) if old.startswith("tests/") and "fuzz" not in old else path.stem
        return str(path.with_stem(stem))
    stem = STEMS.get(f"{folder}/{path.stem}", by_words(path.stem) if folder.startswith(("core", "daemon")) else path.stem)
    for new, stems in FOLDERS.get(folder, []):
        if any(fnmatch(path.stem, pattern) for pattern in stems.split()):
            return f"src/{new}/{stem}{path.suffix}"
    return str(path.with_stem(stem))


MOVES = {old: new for old in tracked if (new := new_path(old)) != old}
stemless = {re.sub(r"\.\w+$", "", old): re.sub(r"\.\w+$", "", new) for old, new in MOVES.items()}
SHORT = {"/".join(old.split("/")[-2:]): new for old, new in stemless.items()}
BARE = {Path(old).name: Path(new).name for old, new in MOVES.items() if Path(old).name != Path(new).name}


def from_root(path):
    return re.sub(r"^(src/core|src|tests|testbed)/", "", path)


def in_prose(text, bare=True):
    def path(match):
        if (new := SHORT.get(match[2])) is None:
            return match[0]
        if match[1]:
            return (new if match[1].startswith(("src", "tests")) else new.removeprefix("src/"))
        return new.removeprefix("src/") if "daemon/" in new else "/".join(new.split("/")[-2:])
    text = re.sub(r"(?<![\w-])(src/core/|core/(?=\w+/)|src/|tests/)?(\w+/\w+)(?![\w/-])", path, text)
    return re.sub(r"(?<![\w/])\w+\.(h|cc)\b", lambda m: BARE.get(m[0], m[0]), text) if bare else text


protos = " ".join(re.sub(r"//.*", "", Path(file).read_text()) for file in tracked if file.endswith(".proto"))
FIELDS = set(re.findall(r"(\w+) = \d+", protos))
MESSAGES = set(re.findall(r"(?:message|enum) (\w+)", protos))
GENERATED = {form.format(field) for field in FIELDS
             for form in ("set_{}", "has_{}", "mutable_{}", "add_{}", "clear_{}", "{}_size")} | {"k" + camel(field) for field in FIELDS}
PREFETCHES = {"expect"} | {f"expect_{word}" for word in PREFETCHED.split()}


def identifier(name, file, before, after):
    if re.search(r"(std|pb|chrono|Base)::$", before) or name in GENERATED or name == "MusterAnswer":
        return name
    if name in FIELDS and after.startswith("()") and re.search(r"(\.|->)$", before) and name not in OWN_METHODS:
        return name
    if name in NAMESPACES and (after.startswith("::") or re.search(r"(namespace |tallymesh::)$", before)):
        return NAMESPACES[name]
    if name == "stamp" and after.startswith("(") and not after.startswith("()"):
        return name  # the verb
    for pattern, names in CLASHES + LOCAL_NAMES:
        if name in names and re.search(pattern, file):
            return names[name] or name
    if name in PREFETCHES and re.search(PREFETCHING_FILES, file):
        return name.replace("expect", "prefetch")
    if name in MARKS and not re.search(r"daemon/|cli/|operator/", file):
        return MARKS[name]
    if name in NAMES:
        return NAMES[name] or name
    return name if re.search(r"src/(cli|operator)/|topology", file) and re.search("[Hh]ome|[Ss]tamp|[Mm]arker", name) else by_words(name)


def comment(text, file):
    text = in_prose(text)
    for old, new in PHRASES:
        text = re.sub(old, new, text)
    if re.search(WINDOW, file):
        text = re.sub(r"\bfloor\b", "window base", text)
    elif re.search(r"tally/|steer/|link/|floors|slow_down|limits\.h|wire/", file):
        text = re.sub(r"(?<!the )\bfloor\b|(?<=the )floor\b", "guaranteed rate", text)
    text = re.sub(r"\bFloors(?= remember)|\b(?:k[A-Z]\w+|[a-z]+_\w*|[A-Z][a-z]+(?:[A-Z]\w+|(?=::)))|(?<=`)\w+(?=`)",
                  lambda m: m[0] if m[0] in FIELDS else identifier(m[0], file, "", ""), text)
    for word, _, new in WORDS:
        if new and not (word.startswith(("home", "stamp", "marker")) and re.search(r"src/(cli|operator)/", file)):
            article = "an" if new[0] in "aeiouA" else "a"
            old = word.replace("_", " ")
            text = re.sub(rf"\b([Aa])n? {old}\b", lambda m: f"{m[1]}{article[1:]} {new}", text)
            text = re.sub(rf"(?<![\w/]){old}\b(?!\.h)", new, text)
            text = re.sub(rf"(?<![\w/]){old.capitalize()}\b", new[0].upper() + new[1:], text)
    return text.replace("\0", "")


def source(text, file, report=True):
    pairs = {}

    def token(match):
        old = match[0]
        if old.startswith("#include"):
            target = re.search(r'"(.*)"', old)
            roots = ("src/core", "src", "tests", "testbed", str(Path(file).parent))
            for root in roots if target else ():
                if (new := MOVES.get(f"{root}/{target[1]}")):
                    return old.replace(target[1], os.path.relpath(new, root))
            return old
        if old.startswith("//"):
            return comment(old, file).replace("namespace tallymesh::tally", "namespace tallymesh::count")
        if old[0] in "\"'" or old.startswith('R"'):
            return old
        new = identifier(old, file, text[max(0, match.start() - 12):match.start()], text[match.end():match.end() + 2])
        pairs.setdefault(new, set()).add(old)
        if new != old:
            renamed_tokens[old] = new
        return new

    result = TOKEN.sub(token, text)
    for new, olds in pairs.items():
        if len(olds) > 1 and report and new != "count":
            print(f"{file}: {' and '.join(sorted(olds))} are both {new}")
    return result


def formatted(text, file):
    return subprocess.run(["clang-format", f"--assume-filename={file}"], input=text, text=True, capture_output=True, check=True).stdout


def planted(patch):
    text = Path(patch).read_text()
    result = text[:text.index("--- a/")]
    for file in re.findall(r"^--- a/(\S+)", text, re.M):
        with tempfile.TemporaryDirectory() as scratch:
            (copy := Path(scratch, file)).parent.mkdir(parents=True)
            copy.write_text(Path(file).read_text())
            subprocess.run(["git", "apply", f"--include={file}", Path(patch).resolve()], cwd=scratch, check=True)
            new = MOVES.get(file, file)
            sides = [formatted(source(side.read_text(), file, False), new).splitlines(True) for side in (Path(file), copy)]
        result += "".join(difflib.unified_diff(*sides, f"a/{new}", f"b/{new}", n=1))
    return result


texts = {}
for file in tracked:
    if fnmatch(file, "tests/sim/planted/*.patch"):
        try:
            texts[file] = planted(file)
        except subprocess.CalledProcessError:
            print(f"{file} does not apply", file=sys.stderr)
for file in tracked:
    if file.endswith((".h", ".cc")) and not file.startswith("journal/"):
        texts[file] = source(Path(file).read_text(), file)
long_names = {old: new for old, new in renamed_tokens.items() if re.fullmatch(r"(k?[A-Z][a-z]*){3,}|A[a-z]?[A-Z]\w+", old)}
for file in tracked:
    if file not in texts and not re.search(r"\.patch$|third_party|fuzz/seeds|/(SECOND-LIST|PROMISES)\.md", file) and Path(file).is_file():
        try:
            text = Path(file).read_bytes().decode()
        except UnicodeDecodeError:
            continue
        if file.endswith(".proto"):
            texts[file] = re.sub(r"//.*", lambda m: comment(m[0], file), text)
        elif file.startswith("journal/"):  # which keeps its words, but for links and the names of tests
            text = re.sub(r"\]\([^)]*\)", lambda m: in_prose(m[0], False), text)
            texts[file] = re.sub(r"\w+", lambda m: long_names.get(m[0], m[0]), text) if "/bugs/" in file else text
        else:
            texts[file] = re.sub(r"\w+", lambda m: long_names.get(m[0], m[0]), in_prose(text))

changed = []
for file, text in texts.items():
    new = MOVES.get(file, file)
    if text.encode() != Path(file).read_bytes() or new != file:
        Path(new).parent.mkdir(parents=True, exist_ok=True)
        os.rename(file, new)
        Path(new).write_bytes(text.encode())
        changed.append(new)
subprocess.run("xargs -P 24 -n 20 clang-format -i", shell=True, check=True, text=True,
               input="\n".join(file for file in changed if file.endswith((".h", ".cc", ".proto"))and not file.endswith(".proto")))
subprocess.run("find src -type d -empty -delete && git add -A", shell=True, check=True)
