"""Errors in a file's content. A node reports them without the content, which can be readings."""

from pathlib import Path

from meshfl.errors import InputError


class ContentError(InputError):
    """The message quotes `content`; `redacted_message` does not."""

    def __init__(self, location: str, content: str, problem: str) -> None:
        super().__init__(location, content, problem)
        self.redacted_message = f"{location}: an entry {problem}"

    def __str__(self) -> str:
        return "{}: {} {}".format(*self.args)


class DetailedError(InputError):
    """The message ends with `detail`, which can hold content; `redacted_message` does not."""

    def __init__(self, redacted_message: str, detail: str) -> None:
        super().__init__(redacted_message, detail)
        self.redacted_message = redacted_message

    def __str__(self) -> str:
        return "".join(self.args)


def redact_error(error: Exception, path: Path) -> str:
    """Describe any exception from reading `path`. A library's message can quote the content."""
    if isinstance(error, ContentError | DetailedError):
        return error.redacted_message
    if isinstance(error, InputError) or is_system_error(error):
        return str(error) if str(path.parent) in str(error) else f"{path}: {error}"
    return f"{path} is not a readable table: its parser raised {type(error).__name__}"


def is_system_error(error: Exception) -> bool:
    """Return whether a system call failed. PyArrow raises OSError for invalid content too."""
    return isinstance(error, OSError) and error.errno is not None
