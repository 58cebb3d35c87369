"""Entry point of `python -m meshfl`."""

from meshfl.cli.main import main

if __name__ == "__main__":
    main()
