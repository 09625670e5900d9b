"""The one way into a run's or a sweep's folder, which may be another user's. Its rules are the program's."""

import os
import stat
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path, PurePath
from typing import BinaryIO

from .errors import BadInput

# The kernel's own limit on the links in one path.
MOST_LINKS = 40


@contextmanager
def reach(folder: Path, part: str = "") -> Iterator[Path]:
    """A path to a `part` of a folder, which nobody can swap until the block ends.

    Another user's link may lead only to that user's own folder. Beneath the folder no link is followed, all must be
    its owner's, and there are only folders and plain files, so no pipe is waited on.
    """
    trusted = {0, os.geteuid()}
    with ExitStack() as opened:

        def step(above: int | None, name: str) -> tuple[int, os.stat_result]:
            try:
                found = os.open(name, os.O_PATH | os.O_NOFOLLOW | os.O_DIRECTORY, dir_fd=above)
            except NotADirectoryError:
                found = os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=above)
            except OSError as error:
                raise OSError(error.errno, error.strerror, str(folder / part)) from None
            opened.callback(os.close, found)
            return found, os.fstat(found)

        (here, status), to_come, guides = step(None, folder.anchor or "."), list(folder.parts), list[int]()
        while to_come:
            found, its = step(here, to_come.pop(0))
            if not stat.S_ISLNK(its.st_mode):
                here, status = found, its
            elif len(guides) < MOST_LINKS:
                to_come[:0] = PurePath(os.readlink("", dir_fd=found)).parts
                guides.append(its.st_uid)
            else:
                raise BadInput(f"{folder} is behind too many links")
        owner, path = status.st_uid, folder
        if not set(guides) <= {owner, *trusted}:
            raise BadInput(f"{folder} is reached through another user's link")
        for name in PurePath(part).parts:
            if name in ("/", ".."):
                raise BadInput(f"{part} is outside {folder}")
            (here, status), path = step(here, name), path / name
            # Some kernels let a user make a hard link to a file that they can't read.
            is_hard_link = stat.S_ISREG(status.st_mode) and status.st_nlink > 1
            if stat.S_ISLNK(status.st_mode) or (is_hard_link and owner not in {status.st_uid, *trusted}):
                raise BadInput(f"{path} is a link, and none among a run's files is followed")
            if not (stat.S_ISREG(status.st_mode) or stat.S_ISDIR(status.st_mode)):
                raise BadInput(f"{path} is not a plain file")
            if owner != 0 and status.st_uid not in {owner, *trusted}:
                raise BadInput(f"{path} belongs to another user")
        yield Path(f"/proc/self/fd/{here}")


def open_in(folder: Path, part: str) -> BinaryIO:
    """A file of a folder, to read."""
    with reach(folder, part) as file:
        try:
            return file.open("rb")
        except OSError as error:
            raise OSError(error.errno, error.strerror, str(folder / part)) from None


def is_in(folder: Path, part: str) -> bool:
    """Whether a name is taken, by anything. The folder need not be one that can be listed."""
    try:
        with reach(folder, os.path.dirname(part)) as above:
            os.lstat(above / os.path.basename(part))
    except (FileNotFoundError, NotADirectoryError):
        return False
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(folder / part)) from None
    return True


def names_in(folder: Path, part: str = "") -> list[str]:
    """What a folder, or a part of it, has in it. One that is not there has nothing."""
    try:
        with reach(folder, part) as found:
            return os.listdir(found)
    except (FileNotFoundError, NotADirectoryError):
        return []


def real_path(folder: Path) -> Path:
    """The full path of a folder, with no link in it if the folder is there."""
    try:
        with reach(folder) as found:
            return found.readlink()
    except FileNotFoundError:
        return folder.absolute()
