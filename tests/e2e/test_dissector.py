"""The Wireshark dissector, on a capture of real routers with a lossy wire and a full link."""
import os
import random
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
BIN = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin"))
BETWEEN_ROUTERS = "(tallymesh.type == 0x91 || tallymesh.type == 0x92)"
RAW_IP = 101
SCENARIO = """
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: d}]
  links:
    - {ends: [a, b], cost: 1, delay_ms: 1}
    - {ends: [b, c], cost: 1, delay_ms: 1, capacity_mbps: 0.5}
    - {ends: [c, d], cost: 1, delay_ms: 1}
network: {wire_loss: 0.02}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: d, pps: 200, size: 400}]}
"""
TRAINS = """
topology: {routers: [{name: a}, {name: b}], links: [{ends: [a, b], cost: 1, delay_ms: 1, capacity_mbps: 100}]}
network: {datagram_bytes: 1472, batch_ms: 10}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: b, pps: 1000, size: 700}]}
"""
# In a network namespace of its own, the capture holds this lab and nothing else.
CAPTURE = """
ip link set lo up
dumpcap -q -i lo -f udp -w - > lab.pcapng 2> dumpcap.log & trap "kill $!; wait" EXIT
timeout 30 sh -c 'until grep -q File: dumpcap.log; do sleep 0.1; done'
"$0" lab run scenario.yaml --out run
"""


def dissect(capture, condition, *fields):
    """A row for each datagram that matches, with a list of values for each field."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        script = shutil.copy(ROOT / "tools" / "wireshark" / "tallymesh.lua", folder)
        command = ["tshark", "-r", "-", "-X", f"lua_script:{script}", "-d", "udp.port==7000-7999,tallymesh"]
        command += ["-Y", condition, "-T", "fields", *(f"-e{field}" for field in fields or ["frame.number"])]
        user = "nobody" if os.geteuid() == 0 else None  # tshark runs no script for root
        environment = {"PATH": os.environ["PATH"], "HOME": folder}
        result = subprocess.run(command, input=capture, capture_output=True, user=user, env=environment)
    assert result.returncode == 0 and b"Lua" not in result.stderr, result.stderr
    return [[cell.split(",") for cell in line.split("\t")] for line in result.stdout.decode().splitlines()]


def as_capture(payloads):
    records = b""
    for payload in payloads:
        udp = struct.pack("!4H", 7475, 7475, 8 + len(payload), 0) + payload
        ip = struct.pack("!BxH4xBB2x8x", 0x45, 20 + len(udp), 64, 17) + udp
        records += struct.pack("<8xII", len(ip), len(ip)) + ip
    return struct.pack("<IHH8xII", 0xA1B2C3D4, 2, 4, 65535, RAW_IP) + records


def numbers_in(rows):
    spans = (span.split("-") for (cell,) in rows for span in cell)
    return {number for span in spans for number in range(int(span[0]), int(span[-1]) + 1)}


def capture_for(seconds, folder, scenario=SCENARIO):
    if os.geteuid() != 0:
        pytest.skip("capturing needs root")
    (folder / "scenario.yaml").write_text(f"duration_s: {seconds}{scenario}")
    subprocess.run(["unshare", "--net", "sh", "-ec", CAPTURE, BIN / "tally"], cwd=folder, check=True)
    return (folder / "lab.pcapng").read_bytes()


@pytest.fixture(scope="module")
def capture(tmp_path_factory):
    return capture_for(5, tmp_path_factory.mktemp("capture"))


@pytest.fixture(scope="module")
def long_capture(tmp_path_factory):
    """Long enough for summaries, and for b to declare itself congested."""
    return capture_for(30, tmp_path_factory.mktemp("capture"))


def test_every_datagram_between_routers_is_read_to_its_end(capture):
    assert dissect(capture, f"{BETWEEN_ROUTERS} && (tallymesh.malformed || !tallymesh.tag)") == []


@pytest.mark.parametrize("field", ["greeting", "chunk", "time", "gap", "count"])
def test_each_part_of_the_protocol_is_seen(capture, field):
    assert dissect(capture, f"{BETWEEN_ROUTERS} && tallymesh.{field}")


def test_control_messages_are_named(capture):
    rows = dissect(capture, "tallymesh.message", "tallymesh.message")
    assert {"inventory", "advertisement"} <= {name for (names,) in rows for name in names}


def test_declarations_and_summaries_show_their_segments():
    def part(number, content):
        return bytes([8 * number + 2, len(content)]) + content

    declaration = part(3, part(5, part(1, part(1, part(1, b"\x07\xff\xff\x03\x09") + b"\x28\x01"))))
    summary = part(15, part(1, part(1, part(1, b"\x01\x02\x03"))))
    chunk = bytes(4) + b"".join(bytes([len(message)]) + message for message in (declaration, summary))
    footer = b"\x02" + bytes(6)
    datagram = b"\x92" + bytes(8) + chunk + footer + struct.pack("<H", len(footer)) + bytes(12)
    rows = dissect(as_capture([datagram]), "tallymesh", "tallymesh.verdict", "tallymesh.segment")
    assert rows == [[["unstable"], ["7>*>9", "1>2>3"]]]


def test_a_summary_shows_its_counts_and_the_overflow_that_makes_a_router_say_it_is_congested(long_capture):
    def seen(condition, field):
        return [value for (values,) in dissect(long_capture, f"{condition} && tallymesh.{field}", f"tallymesh.{field}") for value in values]

    intervals = [list(map(int, counts.split())) for counts in seen("tallymesh.sender == 0", "by_interval")]
    assert any(900 < packets < 1100 for counts in intervals for packets in counts)  # 200 a second, for 5 s
    assert set(map(int, seen("tallymesh.sender == 0", "sent"))) - {0} == set(map(sum, intervals)) - {0}
    assert all(seen("tallymesh.sender == 3", field) for field in ("arrived", "by_interval", "protected", "counted_from"))
    assert seen("tallymesh.sender == 2", "saw_full") and seen("tallymesh.sender == 1", "overflows")
    assert seen("tallymesh.sender == 0", "objections") and "congested" in seen("tallymesh.sender == 1", "verdict")


def test_a_victims_packets_are_shown_as_protected(long_capture):
    assert dissect(long_capture, 'tallymesh.class == "protected" && tallymesh.payload')


def test_a_stamp_shows_its_route_and_number(capture):
    fields = ("tallymesh.route", "tallymesh.run", "tallymesh.sequence")
    rows = dissect(capture, "tallymesh.sender == 0 && len(tallymesh.payload) == 400", *fields)
    assert {tuple(route[:4]) for route, _, _ in rows} == {("0", "1", "2", "3")}
    assert len({stamp for _, runs, sequences in rows for stamp in zip(runs, sequences)}) > 900


@pytest.mark.parametrize("routers, start", [(62, [0xBE]), (63, [0xBF, 63]), (128, [0xBF, 128])])
def test_a_long_route_is_read_in_either_form(capture, routers, start):
    carriers = dissect(capture, "tallymesh.content == 1", "udp.payload")
    datagram = min((bytes.fromhex(row[0][0]) for row in carriers), key=len)
    marker = bytes(start) + struct.pack(f"<{routers}H", *range(routers)) + bytes(43)
    spliced = as_capture([datagram[:9] + struct.pack("<H", len(marker)) + marker + datagram[9:]])
    [[route, numbers]] = dissect(spliced, "tallymesh", "tallymesh.route", "tallymesh.sequence")
    assert (route[:routers], numbers[0]) == ([str(router) for router in range(routers)], "0")


def test_loss_notes_name_packets_that_never_left_the_full_router(capture):
    # Once the stream is protected, a second run uses the same numbers.
    second_run = min((int(number) for ((number,),) in dissect(capture, "tallymesh.run >= 0x40000000")), default=10**9)

    def numbers(sender, field):
        condition = f"frame.number < {second_run} && tallymesh.sender == {sender} && tallymesh.{field}"
        return numbers_in(dissect(capture, condition, f"tallymesh.{field}"))

    missing, noted, passed = numbers(3, "missing"), numbers(1, "dropped"), numbers(1, "sequence")
    assert noted and noted <= missing and not noted & passed


def test_a_train_of_datagrams_that_an_offload_has_joined_is_read_as_several(capture):
    rows = dissect(capture, "tallymesh.sender == 0 && len(tallymesh.payload) == 400", "udp.payload", "tallymesh.counter")
    alone = [(bytes.fromhex(payloads[0]), counters[0]) for payloads, counters in rows if len(counters) == 1]
    runs = zip(alone, alone[1:], alone[2:])
    train = next(run for run in runs if len(run[0][0]) == len(run[1][0]) >= len(run[2][0]))
    joined = as_capture([b"".join(payload for payload, _ in train)])
    assert dissect(joined, "!tallymesh.malformed", "tallymesh.counter") == [[[counter for _, counter in train]]]


def test_the_packets_of_a_train_are_read_from_its_joined_pieces(tmp_path):
    trains = capture_for(2, tmp_path, TRAINS)
    assert dissect(trains, "tallymesh.piece && tallymesh.malformed") == []
    rows = dissect(trains, "tallymesh.sender == 0 && tallymesh.digest", "tallymesh.sequence")
    assert len({sequence for (sequences,) in rows for sequence in sequences}) > 1500


def sealed(kind, content):
    """From router 7, with the shortest footer."""
    return b"\x92\x07\0" + bytes(6) + content + struct.pack("<B6xH12x", kind, 7)


def test_zeros_after_what_looks_like_a_pieces_header_do_not_cut_a_datagram_in_two() -> None:
    packet = bytes.fromhex("82 0100 0200") + bytes(60) + b"\x93\x07\0" + bytes(60)
    datagram = as_capture([sealed(1, struct.pack("<H", len(packet)) + packet)])
    assert dissect(datagram, "!tallymesh.malformed", "tallymesh.sender") == [[["7"]]]


# The bytes of this test and the next are those of tests/core/short_forms_test.cc.
def test_a_short_report_shows_its_route_and_notes():
    frame = bytes.fromhex("00 13 04 80 25  09000000 05 14 01 03 04 00000000" + 8 * "00")
    frame += bytes.fromhex("31 08 00000000  2c 40 20 00000000")
    rows = dissect(as_capture([sealed(1, struct.pack("<H", len(frame)) + frame)]), "!tallymesh.malformed",
                   *(f"tallymesh.{field}" for field in ("route", "missing", "note", "dropped", "usual_load")))
    assert rows == [[["1", "7", "600"], ["7"], ["3", "2"], ["7"], ["32"]]]


def test_a_dated_packet_shows_its_dates() -> None:
    packet = bytes.fromhex("82 0100 0200") + bytes(43)
    content = bytes.fromhex("0080 01 d00f 01 ffffffff0f 00") + struct.pack("<H", len(packet)) + packet
    rows = dissect(as_capture([sealed(1, content)]), "tallymesh.untraced == 1 && !tallymesh.malformed",
                   "tallymesh.date")
    assert rows == [[["1000", "-1", "-2147483648", "0"]]]


def test_a_packed_summary_shows_its_segment_and_counts():
    packed = bytes(72) + bytes.fromhex("e4 01 02 d804 e8030000 1c  14 1e0a 190f 01000000 02000000  00  5802")
    exchange = bytes([0x22, len(packed)]) + packed
    chunk = bytes(4) + bytes([len(exchange) + 2, 0x7A, len(exchange)]) + exchange
    fields = ("segment", "interval", "intervals", "sent", "by_interval", "objections")
    rows = dissect(as_capture([sealed(2, chunk)]), "tallymesh.answer && tallymesh.saw_full && tallymesh.all_arrived",
                   *(f"tallymesh.{field}" for field in fields))
    assert rows == [[["1>2>600"], ["1000"], ["2"], ["40"], ["25 15"], ["2"]]]


def test_damaged_datagrams_are_marked_and_never_break_the_script(capture):
    dice = random.Random(1)
    payloads = [bytearray.fromhex(payloads[0]) for (payloads,) in dissect(capture, BETWEEN_ROUTERS, "udp.payload")]
    for payload in payloads:
        payload[dice.randrange(-min(40, len(payload)), min(40, len(payload)))] = dice.randrange(256)
    damaged = as_capture(payloads)
    assert dissect(damaged, "tallymesh.malformed")
    assert dissect(damaged, "_ws.lua.error") == []
