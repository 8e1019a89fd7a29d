# TLS and a login for the page

## The problem

`tally web --bind 0.0.0.0` showed customers' names, prefixes and the whole map to anyone, in the clear. On loopback it refused a proxy that passed on its own name.
A tester who went through a carrier's security review failed it for that.

## The options

| option | why, or why not |
|---|---|
| **HTTP Basic, with libcrypt's hashes** | browsers, curl and proxies all speak it, and `htpasswd` writes the file. The page changes nothing, so it needs no session. There is no logging out |
| a form and a session cookie | a store of sessions, and cookie paths to get right behind each proxy |
| client certificates | they end at a proxy |
| libsodium's Argon2 | no usual tool writes such a file |
| **OpenSSL under our own bounded stream** | one deadline and one limit of size cover the handshake and the request |
| cpp-httplib's `SSLServer` | it reads through its own stream, which keeps headers without end |

None of the losers was built. The check comes before routing, so it covers any URL that is added later.

A hash is slow by design, and the page asks every second. So the server keeps a salted digest of each user's last good login, which also lets users pass while guessers queue.
Guesses are limited for all clients together, since behind a proxy all have one address. So a guesser can keep new logins waiting.

## What went wrong

- An unknown name is checked against the first user's hash, so that it takes as long. The digests were at first looked up for such a name too, and a user who had been removed still
  got in if the first user's line had the same hash. The test of removing a user found it.
- A browser refuses to fetch a relative URL from a page whose own holds a password. The page builds its address without it.

## Tried

With curl from another network namespace, with Chromium, and behind nginx 1.22: under a path, with a foreign `Host`, and with TLS on both sides. Of 11 ways of saving the file of users, ten
are read alike, and the empty file is refused. The routers are asked no more than without a login, whatever the mesh's size.

## Details from the manual

The manual has these passages in shorter form, or not at all. They are as they stood for 0.4.0.

**From `noc.md`, "For other hosts":**

| | |
|---|---|
| `--tls-cert`, `--tls-key` | The certificate with its chain, and its key with no passphrase, in PEM. One file may hold both. TLS is 1.3, or 1.2 with forward secrecy, by OpenSSL |
| `--users` | Lines of `NAME:HASH`, in bcrypt, yescrypt or SHA-512 crypt. Every URL asks for one of these logins, by HTTP's Basic scheme. All users see the same |
| Changes | A new user, a removed one and a renewed certificate count from the next request. While the file of users is wrong, nobody is admitted. While the certificate and key are, the last good pair serves |
| Guessing | Ten wrong passwords are tried in a second, of all clients together. While 16 wait, a new login gets status 429, but those who have logged in go on |
| A flood | 64 clients are served at once, and each has 5 s to ask. More idle ones than that delay the page, so keep the port from the Internet |
