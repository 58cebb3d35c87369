"""Errors in a file's content. A node reports them without the content, which can be readings."""

from meshfl.errors import InputError


class ContentError(InputError):
    """The message quotes `content`; `redacted_message` does not."""

    def __init__(self, location: str, content: str, problem: str) -> None:
        super().__init__(location, content, problem)
        self.redacted_message = f"{location}: an entry {problem}"

    def __str__(self) -> str:
        return "{}: {} {}".format(*self.args)


def redact_error(error: Exception) -> str:
    return error.redacted_message if isinstance(error, ContentError) else str(error)
