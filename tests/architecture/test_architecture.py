"""The shape of the code: includes point one way, the core is a pure state machine, and tallyd holds no attacker."""
import graphlib
import os
import re
import subprocess
from pathlib import Path

import pytest
from known_bug import known_bug

ROOT = Path(__file__).parents[2]
BIN = Path(os.environ.get("TALLYMESH_BIN", ROOT / "build" / "bin"))
CORE = ["base", "crypto", "wire", "boundary", *(f"dataplane/{name}" for name in ("link", "count", "forward")),
        *(f"control/{name}" for name in ("ledger", "routing", "neighbor")), "control",
        *(f"control/{name}" for name in ("flood", "clock", "sync", "audit", "steer", "probe")),
        "manage", "router"]
CORE_LIBRARIES = ["base", "crypto", "wire", "router"]
UPWARD_INCLUDES = Path(__file__).with_name("upward-includes.txt")
LAB_ONLY = ["attack", "checks", "lab", "node", "sim", "scenario"]

# C functions are allowed by name, so that a new one has to be argued for here.
PURE_C = re.compile(
    r"(__)?(mem|str)[a-z]+(_chk)?|bcmp|abort|(exp|ldexp|log|pow|sqrt|ceil|floor|l?l?round|fmod)2?f?|inet_[pn]to[np]"
    r"|crypto_(?!\w*(keygen|(?<!seed_)keypair))\w+|sodium_\w+|randombytes_buf_deterministic"
    r"|aes_\w+|ghash\w*|imb_\w+|(alloc|init|free)_mb_mgr\w*"
    r"|_Unwind_Resume|__cxa_\w+|__gxx_personality_v0|__dso_handle|__dynamic_cast|__libc_single_threaded|__assert_fail"
    r"|__stack_chk_fail|__(popcount|u?div|u?mod)[dt]i[23]|__cpu_\w+|__tls_get_addr|_GLOBAL_OFFSET_TABLE_|__[a-z]+san_\w+"
)
IMPURE_CPP = re.compile(
    r"_clock::now|absl::\w*::(Now|SleepFor|Mutex|random_internal)|random_device|std::(thread|this_thread|filesystem)"
    r"|std::basic_(file|[io]?fstream)|std::c(out|err|log|in)\b|condition_variable|asio::|spdlog::|fmt::\w+::vprint"
)


def folders_included():
    """The core counts as one folder here, and so does the daemon."""
    def whole(folder):
        top = folder.removeprefix("core/").split("/")[0]
        return "core" if (ROOT / "src/core" / top).is_dir() else top if top == "daemon" else folder.split("/")[-1]

    graph = {}
    for root in (ROOT / "src", ROOT / "testbed"):
        for path in root.rglob("*"):
            if path.suffix in (".cc", ".h"):
                included = re.findall(r'^#include "([\w/]+)/', path.read_text(), re.M)
                graph.setdefault(whole(str(path.parent.relative_to(root))), set()).update(map(whole, included))
    return {folder: included - {folder} for folder, included in graph.items()}


def upward_includes():
    core = ROOT / "src/core"
    return {f"{path.relative_to(core)} {folder}/{name}"
            for path in core.rglob("*") if path.suffix in (".cc", ".h")
            for folder, name in re.findall(r'^#include "(.*)/(.*)"', path.read_text(), re.M)
            if CORE.index(folder) > CORE.index(str(path.parent.relative_to(core)))}


def symbols(path, *options):
    listing = subprocess.run(["nm", "-C", "-j", *options, path], check=True, capture_output=True, text=True).stdout
    return {line for line in listing.splitlines() if line}


def impure_symbols(folder):
    def impure(symbol):
        is_c = re.fullmatch(r"\w+", symbol) and not symbol.startswith("descriptor_table_")
        return not PURE_C.fullmatch(symbol) if is_c else IMPURE_CPP.search(symbol)

    return sorted(filter(impure, symbols(BIN.parent / f"libtallymesh_{folder}.a", "--undefined-only")))


def lab_code_in(program, folders=LAB_ONLY):
    """Whatever only the lab's libraries define, and the program holds."""
    libraries = (BIN.parent / f"libtallymesh_{folder}.a" for folder in folders)
    listing = subprocess.run(["nm", "-C", *libraries], check=True, capture_output=True, text=True).stdout
    return set(re.findall(r"^\w+ T (.*)", listing, re.M)) & symbols(BIN / program, "--defined-only")


def test_a_core_folder_includes_only_those_before_it_but_for_a_list():
    assert upward_includes() == {line for line in UPWARD_INCLUDES.read_text().splitlines() if not line.startswith("#")}


def test_a_core_folder_includes_only_those_before_it():
    assert len(upward_includes()) <= 11
    with known_bug("core-outgrew-its-rules"):
        assert upward_includes() == set()


def data_plane():
    folders = (ROOT / "src/core" / name for name in ("boundary", "dataplane"))
    return {path: path.read_text() for folder in folders for path in folder.rglob("*.*")}


def test_the_data_plane_has_no_place_on_that_list():
    assert [line for line in upward_includes() if line.startswith(("boundary", "dataplane"))] == []


def test_the_control_plane_reaches_the_data_plane_only_through_the_boundary():
    core = ROOT / "src/core"
    found = {f"{path.relative_to(core)} {name}"
             for folder in ("control", "manage") for path in (core / folder).rglob("*.*")
             for name in re.findall(r'^#include "(dataplane/.*)"', path.read_text(), re.M)}
    assert found == set()


def test_a_worker_includes_nothing_of_the_control_plane():
    for name in ("worker.h", "worker.cc", "config.h", "host.h"):
        assert not re.search(r'#include "(control|manage|router/parts)', (ROOT / "src/core/router" / name).read_text())


def test_the_data_plane_uses_no_public_key_and_parses_no_message():
    """All of these lie in wire/ and crypto/, which it may include."""
    costly = re.compile(r"wire::(sign|open|peek|parse|parse_control|certify)[<(]|is_signed_by|has_signed|shared_with"
                        r"|\bself_?\.key\b|crypto::verify|NoiseKK(?!::Keys)|ParseFrom|[.>]message\(\)")
    assert [path.name for path, text in data_plane().items() if costly.search(text)] == []
    assert costly.search((ROOT / "src/core/control/neighbor/handshake.cc").read_text())


@pytest.mark.parametrize("folder, most", [("dataplane", 12_500), ("boundary", 3_200)])
def test_the_data_plane_and_the_boundary_keep_within_their_caps(folder, most):
    texts = (text for path, text in data_plane().items() if path.is_relative_to(ROOT / "src/core" / folder))
    assert 0 < sum(len(text.splitlines()) for text in texts) <= most


def test_the_two_together_keep_within_the_first_cap():
    with known_bug("core-outgrew-its-rules"):
        assert sum(len(text.splitlines()) for text in data_plane().values()) <= 12_500


def test_no_folders_include_each_other_in_a_circle():
    graphlib.TopologicalSorter(folders_included()).prepare()


@pytest.mark.parametrize("folder", CORE_LIBRARIES)
def test_the_core_touches_no_socket_disk_clock_thread_or_ambient_randomness(folder):
    assert impure_symbols(folder) == []


def test_the_same_check_finds_the_daemons_clock_and_sockets():
    found = " ".join(impure_symbols("daemon"))
    assert "socket" in found and "clock" in found


def test_nothing_that_the_simulator_runs_can_walk_a_hash_table_in_its_own_order():
    folders = ["src/core", *(f"testbed/{name}" for name in ("attack", "checks", "scenario", "sim"))]
    sources = (path for folder in folders for path in (ROOT / folder).rglob("*.*"))
    unordered = re.compile(r"(flat|node)_hash_(map|set)|unordered_(multi)?(map|set)|(absl::Hash(Of)?|std::hash)[<(]")
    assert [path.name for path in sources if unordered.search(path.read_text())] == ["hash_map.h"]


def test_tallyd_holds_no_code_of_the_lab_or_its_attackers():
    assert lab_code_in("tallyd") == set()
    assert lab_code_in("tallyd-lab") != set()


def test_tally_holds_no_attacker_simulator_or_lab():
    folders = [folder for folder in LAB_ONLY if folder != "scenario"]  # `tally topology` writes a scenario's map
    assert lab_code_in("tally", folders) == set()
    assert lab_code_in("tally-lab", folders) != set()


def test_a_command_that_only_reads_reaches_routers_and_gives_its_status_through_a_question():
    texts = {path.name: path.read_text() for path in (ROOT / "src/cli").glob("*.*")}
    readers = {name for name, text in texts.items() if re.search(r"\bQuestion[(&:]", text)} - {"question.h", "question.cc"}
    assert readers >= {"show.cc", "explain.cc", "complaint.cc", "inspect.cc", "watch.cc", "respond.cc"}
    around = re.compile(r"\b(Target|Briefing|Inquiry |Mesh::of_|print_json|kRunFailed|kCheckFailed|kSuccess)|\.ask\(")
    assert [name for name in readers if around.search(texts[name])] == []


def test_no_invariant_is_left_to_assert_which_a_release_leaves_out():
    sources = (path for folder in ("src", "testbed") for path in (ROOT / folder).rglob("*"))
    asserts = re.compile(r"^[^/\n]*\bassert\(", re.M)
    assert [p for p in sources if p.suffix in (".cc", ".h") and asserts.search(p.read_text())] == []


def test_no_source_file_has_grown_past_500_lines():
    sources = (path for folder in ("src", "testbed", "tools") for path in (ROOT / folder).rglob("*"))
    long = [p for p in sources if p.suffix in (".cc", ".h", ".py") and len(p.read_text().splitlines()) > 500]
    assert long == []
