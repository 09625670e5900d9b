"""The program's exit statuses, as exceptions."""

import re
from typing import Any


class Error(Exception):
    """A command failed. The message is what the program said."""


class BadInput(Error):
    """A scenario, an argument or a folder can't be used. `key` is the scenario's key at fault, if one is."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        # The error comes after any warnings, and begins with a cross. It may name its file before its key.
        found = re.search(r"^ *[×x] (?:.*\.toml: )?([\w.-]+): ", message, re.MULTILINE)
        self.key: str | None = found[1] if found else None


class ImpossibleState(Error):
    """The design has a bug. For a single run, `diagnostic` is its diagnostic.json."""

    diagnostic: dict[str, Any] | None = None
