# B11: peers' bytes reached C through private bindings

**Found by:** reading the code.

**How it showed:** `cryptography` was pinned below 52, so its security updates could not be installed. No
sanitizer ran.

**Cause:** The transport drove TLS through that package's private bindings.

**Fix:** It links to the system's OpenSSL ([transport.md](../../design/transport.md)), and `make fuzz` runs the C code
under ASan and UBSan.

**Test:** `transport/test_dependencies.py` and `fuzzing/`.

**Cost:** A build needs OpenSSL 3 with its headers.
