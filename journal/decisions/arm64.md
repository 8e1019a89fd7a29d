# arm64, and a container image

## The problem

Small sites and clouds have ARM hosts, and many operators ship only images. intel-ipsec-mb is for x86-64 alone, and a link's tags are made of raw GHASH, so another processor needs the same bytes from elsewhere.

## The fallback

| library | GCM | raw GHASH, continued from a value | |
|---|---|---|---|
| libsodium 1.0.18 | only AES-256, and only on x86-64 | no | |
| OpenSSL 3 | yes, but a context holds both the key and the message's state, and the crew's threads share keys | no. It always adds the lengths, and to undo that takes a multiplication of our own | already linked |
| **Nettle 3.8** | a constant key, and the state on the stack | yes: `gcm_update` on a public structure, with a "cipher" that returns the hash key | chosen |

None of the three was timed, as there is no ARM host here. NH uses the portable code that it had. `tests/core/portable_test.cc` compares GCM and GHASH with the quick code at every length up to 9,216 bytes, on x86-64, in the suite.
`char` is signed and floating-point operations are not fused there, as on x86-64, so that no shared rule can come out differently. The compiler's profile is not used.

**A wrong guess:** that HighwayHash's portable code would do. That test showed it to differ from the SSE and AVX2 code at 33 bytes. It reads 64-bit words through a pointer to 32-bit ones,
and Debian's library is compiled without `-fno-strict-aliasing`, with which the header gives the true values. A router with that code would have signed wrong sums.
So arm64 uses the library's NEON code, which x86-64 cannot run, and a router there refuses to start unless that gives a known answer, which chains every length up to 129 bytes. The suite pins the same answer on x86-64.

## The build and its test

`scripts/arm64-root` has apt download the arm64 libraries with a state folder of its own, and unpacks them beside the build. Debian's multiarch would have needed root, and forces the host's libraries to the same versions.

`scripts/test-arm64` runs the result under qemu-user, between routers of the host. qemu-user passes no TUN device, so the emulated routers carry transit only. They check and make tags, compare summaries, sign statements and convict.
**Not run on arm64:** an edge, `tally`, and threads on real cores, whose memory order is weaker than the emulator's host's. A key schedule takes 4 kB there and not 1, and nothing is fetched ahead for it.

## The image

No engine runs where the tests do. So the recipe is `FROM scratch` and one `COPY` of a folder that `scripts/image` makes, and the test enters that very folder, with the user, volumes and entry point that it reads from the recipe.
A recipe that installs the package on Debian's image would have been shorter, and untested. The commands for `podman` in the manual have not been run.
