"""`tally web` with TLS and a login, before plain routers: for curl, a browser and a proxy."""
import base64
import contextlib
import http.client
import http.server
import json
import re
import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest
from browser import chromium
from labs import BIN, tally, wait_until
from namespaces import Host, needs_root
from small_mesh import NAMES, SmallMesh

PASSWORD = "grüne:Wiese 7"
ANNA = f"anna:{PASSWORD}"
# Of the password "sesame", by `htpasswd -nB`, and in yescrypt as by `mkpasswd`.
BCRYPT = "$2y$05$lsRgT1nVi03QasaO2CuEuuogXLbSAH2EACkdQW5oBb3Oy17Z3B9I2"
YESCRYPT = "$y$j9T$PaFEMV0mNpm6Gk1Y5h2Xc/$JLWqZAp2peesvH9b43IdLTdTYamUDnpZJ9JM9L6Af23"


def openssl(*words: str | Path) -> str:
    return subprocess.run(["openssl", *words], check=True, capture_output=True, text=True).stdout


def certify(folder: Path, name: str = "web") -> None:
    openssl(*"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=noc".split(), "-addext",
            "subjectAltName=IP:127.0.0.1,IP:198.19.0.1",
            "-keyout", folder / f"{name}.key", "-out", folder / f"{name}.pem")


@pytest.fixture(scope="module")
def mesh(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SmallMesh]:
    with contextlib.closing(SmallMesh(tmp_path_factory.mktemp("m"))) as made:
        yield made


@pytest.fixture
def files(tmp_path: Path) -> Path:
    certify(tmp_path)
    lines = ["\ufeff# the night desk", f"anna:{openssl('passwd', '-6', PASSWORD)}", f"bo:{BCRYPT} ", f"cy:{YESCRYPT}"]
    (tmp_path / "users").write_text("\r\n".join(lines))
    return tmp_path


def with_both(files: Path) -> list[str]:
    return [f"--users={files / 'users'}", f"--tls-cert={files / 'web.pem'}", f"--tls-key={files / 'web.key'}"]


@dataclass
class Site:
    port: int
    trust: ssl.SSLContext | None
    ticket: str = ""  # the last that was earned

    def get(self, path: str = "/", login: str = "", method: str = "GET", **headers: str) -> tuple[int, bytes]:
        if login:
            headers["Authorization"] = "Basic " + base64.b64encode(login.encode()).decode()
        line = (http.client.HTTPSConnection("127.0.0.1", self.port, timeout=60, context=self.trust) if self.trust
                else http.client.HTTPConnection("127.0.0.1", self.port, timeout=60))
        with contextlib.closing(line):
            line.request(method, path, headers=headers)
            answer = line.getresponse()
            assert (answer.status == 401) == answer.getheader("WWW-Authenticate", "").startswith("Basic ")
            self.ticket = answer.getheader("Set-Cookie", self.ticket).partition(";")[0]
            return answer.status, answer.read()


@contextlib.contextmanager
def serving(mesh: SmallMesh, files: Path, *options: str) -> Iterator[Site]:
    command = [BIN / "tally", "web", "--port", "0", *mesh.sockets(*NAMES), *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, cwd=mesh.folder) as server:
        try:
            assert server.stdout
            [(scheme, port)] = re.findall(r"(https?)://127.0.0.1:(\d+)/", server.stdout.readline())
            yield Site(int(port), ssl.create_default_context(cafile=files / "web.pem") if scheme == "https" else None)
            assert server.poll() is None
        finally:
            server.kill()


def test_every_url_refuses_a_stranger_and_each_kind_of_hash_admits_its_user(mesh: SmallMesh, files: Path) -> None:
    with serving(mesh, files, *with_both(files)) as site:
        assert site.trust
        for login in (ANNA, "bo:sesame", "cy:sesame"):
            assert len(json.loads(site.get("/view.json", login)[1])["routers"]) == 7
        refusal = (401, b"This page needs a login.\n")
        for path in ("/", "/view.json", "/view.json?x", "//view.json", "/%76iew.json", "/../users", "/favicon.ico",
                     "/evidence?id=convicted:x"):
            assert site.get(path) == site.get(path, "anna:wrong") == refusal
            assert {site.get(path, method=method)[0] for method in ("HEAD", "POST", "OPTIONS", "DELETE")} == {401}
        for login in ("anna", "anna:", ":", f"nobody:{PASSWORD}", f"bo:{PASSWORD}", f"{ANNA}\0", f"bo:{BCRYPT}"):
            assert site.get("/", login) == refusal
        for header in ("Basic", "Basic !", "Bearer x"):
            assert site.get(Authorization=header) == refusal
        with pytest.raises((OSError, http.client.HTTPException)):
            Site(site.port, None).get("/", ANNA)
        with contextlib.suppress(OSError):
            assert site.get("/", ANNA, Padding="x" * 4000, **{f"More{n}": "x" * 4000 for n in range(4)})[0] == 400


def test_white_space_or_a_byte_order_mark_is_no_part_of_a_name(mesh: SmallMesh, files: Path) -> None:
    names = {"bo": "bo ", "cy": " \tcy\t", "di": "\ufeffdi", "ed": "\ufeff ed "}
    lines = [f"{written}:{BCRYPT}" for written in names.values()]
    (files / "users").write_text("\n".join([*lines, "\ufeff# a second file", "\ufeff"]))
    with serving(mesh, files, *with_both(files)) as site:
        assert {name: site.get("/", f"{name}:sesame")[0] for name in names} == dict.fromkeys(names, 200)


def test_changed_users_and_a_renewed_certificate_count_without_a_restart(mesh: SmallMesh, files: Path) -> None:
    with serving(mesh, files, *with_both(files)) as site:
        assert site.get("/", ANNA)[0] == site.get("/", "bo:sesame")[0] == 200
        (files / "users").write_text(f"anna:{BCRYPT}\n")
        assert [site.get("/", login)[0] for login in (ANNA, "bo:sesame", "anna:sesame")] == [401, 401, 200]
        certify(files, "next")
        renewed = Site(site.port, ssl.create_default_context(cafile=files / "next.pem"))
        (files / "next.pem").replace(files / "web.pem")
        assert site.get("/", "anna:sesame")[0] == 200  # with the old pair, as the key is yet to come
        (files / "next.key").replace(files / "web.key")
        assert renewed.get("/", "anna:sesame")[0] == 200
        (files / "users").unlink()
        assert renewed.get("/", "anna:sesame")[0] == 503


def test_guessers_and_idle_clients_do_not_shut_a_user_out(mesh: SmallMesh, files: Path) -> None:
    with serving(mesh, files, *with_both(files)) as site, contextlib.ExitStack() as idle, ThreadPoolExecutor(4) as pool:
        assert site.get("/", ANNA)[0] == 200
        lines = [idle.enter_context(socket.create_connection(("127.0.0.1", site.port), 60)) for _ in range(4)]
        guesses = [pool.submit(site.get, "/", f"anna:{n}") for n in range(20)]
        assert site.get("/view.json", ANNA)[0] == 200
        assert {guess.result()[0] for guess in guesses} == {401}
        assert [line.recv(1) for line in lines] == [b""] * 4


def test_a_login_that_has_passed_lets_no_guess_skip_the_limit(mesh: SmallMesh, files: Path) -> None:
    """While guesses are turned away, the right password must be too, or that answer would tell the wrong ones."""
    with serving(mesh, files, with_both(files)[0]) as site, ThreadPoolExecutor(40) as pool:
        assert site.get("/view.json", ANNA)[0] == 200
        is_over = threading.Event()

        def guess() -> None:
            while not is_over.wait(0.01):
                site.get("/", "anna:wrong")

        guessers = [pool.submit(guess) for _ in range(30)]
        try:
            wait_until(lambda: site.get("/view.json", ANNA)[0] == 429)
            assert {site.get("/view.json", ANNA, Cookie=f"other=1; {site.ticket}")[0] for _ in range(5)} == {200}
        finally:
            is_over.set()
        for guesser in guessers:
            guesser.result()
        assert [site.get("/", login, Cookie=site.ticket)[0] for login in ("", "anna:wrong", "bo:wrong")] == [401] * 3
        (files / "users").write_text(f"anna:{BCRYPT}\n")
        assert site.get("/", ANNA, Cookie=site.ticket)[0] == 401


@contextlib.contextmanager
def proxy_to(site: Site) -> Iterator[int]:
    """Serves the page under /mesh/, and passes on a name of its own."""
    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            passed = {"Host": "noc.example", "Authorization": self.headers.get("Authorization", "")}
            status, body = (site.get(self.path.removeprefix("/mesh"), **passed) if self.path.startswith("/mesh/")
                            else (404, b""))
            self.send_response(status)
            self.send_header("WWW-Authenticate", 'Basic realm="Tallymesh"')
            self.send_header("Content-Type", "text/html; charset=utf-8")
            self.end_headers()
            self.wfile.write(body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()


def test_a_browser_logs_in_over_tls_and_through_a_proxy_and_the_page_stays_live(mesh: SmallMesh, files: Path) -> None:
    with serving(mesh, files, *with_both(files)) as direct, serving(mesh, files, with_both(files)[0]) as behind, \
            proxy_to(behind) as port, chromium() as page:
        assert Site(port, None).get("/mesh/view.json")[0] == 401
        page.driver.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
        for address in (f"https://bo:sesame@127.0.0.1:{direct.port}/", f"http://bo:sesame@127.0.0.1:{port}/mesh/"):
            page.open(address)
            wait_until(lambda: page.names(".node.down") == [])
            mesh.kill("e")
            wait_until(lambda: page.names(".node.down") == ["e"])
            mesh.start("e")
        page.driver.get("about:blank")


@needs_root
def test_another_host_reads_the_page_only_with_both(mesh: SmallMesh, files: Path) -> None:
    with contextlib.closing(Host()) as noc, contextlib.closing(Host()) as desk:
        noc.cable("to-desk", ["198.19.0.1/24"], desk, "to-noc", ["198.19.0.2/24"])
        command = [BIN / "tally", "web", *mesh.sockets(*NAMES), "--bind"]
        users, *tls = with_both(files)
        for address in ("0.0.0.0", "::", "198.19.0.1", ""):
            for half in ([], [users], tls):
                said = subprocess.run([*noc.enter, *command, address, *half],
                                      capture_output=True, text=True, timeout=60)
                assert said.returncode == 2 and "both --tls-cert and --users" in said.stderr
        server = noc.start(*command, "0.0.0.0", users, *tls, stdout=subprocess.PIPE)
        server.stdout.readline()
        curl = f"curl -sS --noproxy '*' --cacert {files / 'web.pem'} https://198.19.0.1:7476/view.json"
        assert desk.run(curl) == "This page needs a login.\n"
        for version in ("--tlsv1.3", "--tls-max 1.2"):
            assert len(json.loads(desk.run(f"{curl} {version} --user bo:sesame"))["routers"]) == 7


def test_wrong_files_get_one_clear_line_that_quotes_no_password(files: Path) -> None:
    def refusal(*options: str) -> str:
        said = tally("web", "--port", "0", f"--socket={files / 'none.sock'}", *options, check=False)
        assert (said.returncode, said.stderr.count("\n")) == (2, 1) and "sesame" not in said.stderr
        return said.stderr

    users, certificate, key = with_both(files)
    weak = openssl("passwd", "-apr1", "sesame")
    for text, complaint in [("", "no user"), ("bo:sesame", "users:1: write NAME:HASH"), (f"\nbo:{weak}", "users:2:"),
                            (f"bo:{BCRYPT[:-1]}", "users:1:"), (f"bo:{BCRYPT}\nbo:{YESCRYPT}", "users:2: this user"),
                            (f"bo:{BCRYPT}\nbo :{YESCRYPT}", "users:2: this user")]:
        (files / "users").write_text(text)
        assert complaint in refusal(users)
    assert "name the file" in refusal("--users", "")
    assert "--tls-cert" in refusal(key)
    assert "see --tls-key" in refusal(certificate)
    assert "no certificate" in refusal(f"--tls-cert={files / 'users'}", key)
    assert "absent.pem" in refusal(f"--tls-cert={files / 'absent.pem'}", key)
    certify(files, "other")
    openssl("pkey", "-in", files / "web.key", "-aes128", "-passout", "pass:sesame", "-out", files / "locked.key")
    for name in ("other.key", "locked.key"):
        assert f"{name}: this lacks the certificate's private key" in refusal(certificate, f"--tls-key={files / name}")
