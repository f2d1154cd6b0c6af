import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

# Each child makes the first calls of OpenSSL. Its garbage collections switch threads.
PROGRAM = """
import gc, multiprocessing, socket, threading, time
from concurrent.futures import ThreadPoolExecutor
from gradcode.transport.openssl import KEY_SIZE, TlsStream

def open_streams():
    def open_stream(stream_socket, is_sender):
        barrier.wait()
        return TlsStream(stream_socket, bytes(KEY_SIZE), is_sender)

    sockets = [end for _ in range(4) for end in socket.socketpair()]
    barrier = threading.Barrier(len(sockets), lambda: gc.set_threshold(1, 10**6))
    gc.callbacks.append(lambda *_: time.sleep(0))
    with ThreadPoolExecutor(len(sockets)) as executor:
        list(executor.map(open_stream, sockets, 4 * [False, True]))

for _ in range(100):
    process = multiprocessing.get_context("fork").Process(target=open_streams)
    process.start()
    process.join()
    assert process.exitcode == 0
"""


@pytest.mark.long
def test_first_streams_of_a_process_can_start_on_several_threads_at_once():
    subprocess.run([sys.executable, "-c", PROGRAM], check=True)


def test_a_build_with_the_headers_of_openssl_3_5_runs_on_the_installed_library(tmp_path):
    (header := tmp_path / "version.h").write_text(
        "#include <Python.h>\n#include <openssl/opensslv.h>\n"
        "#undef OPENSSL_VERSION_NUMBER\n#define OPENSSL_VERSION_NUMBER 0x30500000L\n"
    )
    source = Path(__file__).parents[2] / "src/gradcode/_native/tls.c"
    flags = ["-shared", "-fPIC", "-DPY_SSIZE_T_CLEAN=", f"-I{sysconfig.get_path('include')}"]
    output = ["-o", tmp_path / "tls.so", "-lssl", "-lcrypto"]
    subprocess.run(["cc", *flags, "-include", header, source, *output], check=True)
    program = "import tls; tls.create_context(False)"
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True)
