"""Exceptions whose messages are written for users."""


class MeshflError(Exception):
    """An expected failure. The command line prints the message without a traceback."""

    def __reduce__(self) -> tuple[object, ...]:
        """Unpickle without `__init__`, whose parameters differ from `args` in some subclasses."""
        return type(self).__new__, (type(self), *self.args), vars(self)


class InputError(MeshflError):
    """A file, option or request is invalid. The message names the cause and the fix."""


class FieldError(InputError):
    """An error that concerns one value of a field, so that a file's reader can name the row."""

    def __init__(self, message: str, field: str, value: str) -> None:
        super().__init__(message)
        self.field, self.value = field, value


class ProtocolError(MeshflError):
    """A peer sent a malformed or unauthorized frame. The driver closes that connection."""


class StorageError(MeshflError):
    """A store cannot be read or written: it is full, corrupt or of an unknown format."""


class CorruptStoreError(StorageError):
    """The content of a store is damaged."""
