"""Entry point of `python -m gradcode`."""

from gradcode.cli.main import main

if __name__ == "__main__":
    raise SystemExit(main())
