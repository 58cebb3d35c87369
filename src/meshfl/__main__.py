"""Entry point of `meshfl` and `python -m meshfl`."""

from meshfl.cli.node_process import run_node_if_restarted


def main() -> None:
    run_node_if_restarted()
    from meshfl.cli.main import main as run_command

    run_command()


if __name__ == "__main__":
    main()
