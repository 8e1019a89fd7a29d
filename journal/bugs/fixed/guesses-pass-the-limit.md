# guesses-pass-the-limit: once a user had logged in, the page tried any number of passwords

**State:** fixed.

**Found by.** A tester.

**How it showed.** A client with 40 connections tried 170 to 260 passwords a second, where the manual promises ten. Wrong ones got 429 at once, and the right one 200.

**Cause.** `Logins::check` compared a request with a digest of what had last passed, before it applied the limit. With the queue full, 429 so meant "wrong".

**Fix.** That table is gone. A login earns a cookie: a salted hash of the credentials and of the user's line. Only with it do the same credentials pass at once. Without it the right password waits its turn, or is turned away, like any other. The cookie alone admits nobody, and a changed line or a restart voids it.

**Not taken.** To send every request through the limit needs no cookie. But any guesser could then shut out those who have logged in.

**Test.** `test_a_login_that_has_passed_lets_no_guess_skip_the_limit` in `test_page_login.py`.

**Cost.** A client that keeps no cookies pays for the password's hash at each request, and waits behind guessers. Whoever steals a user's cookie can guess that user's password without the limit, until the server restarts.

**Tester.** Its script holds. Thirty clients got ten guesses a second, with or without the cookie of that user. Without a cookie, thirty clients at once with the right password got 429 for 34 of 90 requests; with it, for none.
