"""scripts/lint finds what it is there for, and the lists of exceptions only shrink."""
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("source, complaint", [
    ("def twice(number: int) -> int:\n    return 2 * number\n", ""),
    ("import os\n", "imported but unused"),
    ("def twice(number):\n    return 2 * number\n", "missing a type annotation"),
    ("def twice(number: int) -> str:\n    return 2 * number\n", "Incompatible return value"),
], ids=["sound", "unused", "unannotated", "mistyped"])
def test_new_python_must_be_clean_annotated_and_well_typed(source: str, complaint: str, tmp_path: Path) -> None:
    (tmp_path / "new.py").write_text(source)
    result = subprocess.run([ROOT / "scripts/lint", tmp_path / "new.py"], capture_output=True, text=True)
    assert result.returncode == (1 if complaint else 0), result.stdout + result.stderr
    assert complaint in result.stdout


NEW_CPP = """#include <string>
#include <utility>
#include <vector>

#define IN_A_MACRO(name) size_t name(std::string text)

IN_A_MACRO(in_a_macro) {
  const std::string taken = std::move(text);
  return text.size() + taken.size();
}

template <typename Items>
size_t in_a_template(Items items) {
  const Items taken = std::move(items);
  return items.size() + taken.size();
}
bool by_a_method_of_std(const std::vector<int>& items) { return items.size() == 0 || in_a_template(items) > 0; }

namespace std {
template <>
struct hash<std::vector<char>> {
  size_t operator()(const std::vector<char> in_std) const { return in_std.size(); }
};
}  // namespace std
"""


def test_new_cpp_is_checked_though_the_headers_of_the_system_are_not(tmp_path: Path) -> None:
    (tmp_path / "new.cc").write_text(NEW_CPP)
    result = subprocess.run([ROOT / "scripts/lint", tmp_path / "new.cc"], capture_output=True, text=True)
    assert result.returncode == 1, result.stdout + result.stderr
    for complaint in ("'text' used after it was moved", "'items' used after it was moved", "the 'empty' method",
                      "'in_std' is copied"):
        assert complaint in result.stdout


@pytest.mark.skipif(not (ROOT / ".git").exists(), reason="this checkout has no history")
@pytest.mark.parametrize("exempt", ["scripts/lint-exempt.txt", "tests/architecture/upward-includes.txt"])
def test_nothing_has_been_added_to_a_list_of_exceptions(exempt: str) -> None:
    def git(*words: str) -> list[str]:
        command = ["git", "-c", "safe.directory=*", "-C", str(ROOT), *words]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()

    now = {line for line in (ROOT / exempt).read_text().splitlines() if not line.startswith("#")}
    for commit in git("log", "--format=%H", "--", exempt):
        assert now - set(git("show", f"{commit}:{exempt}")) == set()
