"""Makes one process read its files from a slow disk. Needs root."""

import ctypes
import errno
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup")
PROCESS_MADVISE_SYSTEM_CALL = 440
MADV_PAGEOUT = 21


def evict_page_cache(pid: int, directory: Path) -> None:
    """posix_fadvise skips mapped pages, so the mappings of `pid` are paged out first."""
    libc = ctypes.CDLL(None, use_errno=True)
    with ExitStack() as cleanup:
        pid_descriptor = os.pidfd_open(pid)
        cleanup.callback(os.close, pid_descriptor)
        for mapping in Path(f"/proc/{pid}/maps").read_text().splitlines():
            if str(directory.resolve()) in mapping:
                start, end = (int(address, 16) for address in mapping.split()[0].split("-"))
                vector = (ctypes.c_size_t * 2)(start, end - start)
                result = libc.syscall(PROCESS_MADVISE_SYSTEM_CALL, pid_descriptor, vector, 1, MADV_PAGEOUT, 0)
                if result == -1 and ctypes.get_errno() != errno.ENOMEM:  # ENOMEM: the file was unmapped meanwhile.
                    raise OSError(ctypes.get_errno(), f"process_madvise failed for {mapping}")
    for path in filter(Path.is_file, directory.rglob("*")):
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def find_disk_number(directory: Path) -> str:
    """Return MAJOR:MINOR of the whole disk, since a cgroup cannot limit a partition."""
    device = directory.stat().st_dev
    block_directory = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
    disk_directory = block_directory.parent if (block_directory / "partition").exists() else block_directory
    return (disk_directory / "dev").read_text().strip()


@contextmanager
def limit_disk_operations(pid: int, directory: Path, operations_per_second: int) -> Iterator[None]:
    """Limit the reads and the writes of `pid`, each, with a cgroup of version 1 or 2."""
    disk_number = find_disk_number(directory)
    if (CGROUP_ROOT / "blkio").is_dir():
        controller = "blkio"
        limits = {
            f"blkio.throttle.{direction}_iops_device": f"{disk_number} {operations_per_second}"
            for direction in ("read", "write")
        }
    else:
        controller = ""
        limits = {"io.max": f"{disk_number} riops={operations_per_second} wiops={operations_per_second}"}
    memberships = dict(line.split(":", 2)[1:] for line in Path(f"/proc/{pid}/cgroup").read_text().splitlines())
    original_cgroup = CGROUP_ROOT / controller / memberships[controller].lstrip("/")
    cgroup = CGROUP_ROOT / controller / f"rakestone-faults-{pid}"
    with ExitStack() as cleanup:
        cgroup.mkdir()
        cleanup.callback(cgroup.rmdir)
        for name, value in limits.items():
            (cgroup / name).write_text(value)
        (cgroup / "cgroup.procs").write_text(str(pid))
        cleanup.callback((original_cgroup / "cgroup.procs").write_text, str(pid))
        yield
