"""Entry point of the `gradcode` command and of `python -m gradcode`."""

from gradcode.common.hash_seed import restart_with_fixed_hash_seed


def main() -> int:
    restart_with_fixed_hash_seed()
    from gradcode.cli.error_stream import ignore_stderr_failures
    from gradcode.cli.main import main as run_command

    ignore_stderr_failures()
    return run_command()


if __name__ == "__main__":
    raise SystemExit(main())
