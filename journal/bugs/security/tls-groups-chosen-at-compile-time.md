# A build against OpenSSL 3.5 failed on 3.0

- **Cause:** the headers' version selected the key-exchange groups, and the list with ML-KEM is an error in an earlier library.
- **Fix:** `tls.c` tries that list, and falls back to X25519 alone. A build with the headers of 3.5.9 created its contexts on 3.0.19, and
  `transport/test_connection.py` passed on 3.5.9 with a build for 3.0.
- **Test:** `transport/test_openssl.py -k headers`.
