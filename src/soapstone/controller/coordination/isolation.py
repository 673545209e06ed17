"""Keeps an exception from ending the controller, whose successor would meet it again.

No exception leaves a handler of the coordinator. It costs the narrowest scope around it: a job
fails, a node loses its session, or a task is repeated.
"""

import functools
import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

from soapstone.controller.job.machine import MAX_ERROR_LENGTH, JobMachine
from soapstone.spec.redaction import redact_text

logger = logging.getLogger(__name__)

T = TypeVar("T", bound=type)


class Isolation:
    """`errors` has the last exception of each subject that has had one in this term."""

    def __init__(self) -> None:
        self.errors: dict[str, str] = {}

    @contextmanager
    def isolate_task(self, subject: str) -> Iterator[None]:
        """Record an exception of the body, and continue after it."""
        try:
            yield
        except Exception as error:
            self.record_error(subject, error)

    @contextmanager
    def isolate_job(self, job: JobMachine) -> Iterator[None]:
        """Fail `job` if the body raises, and write its changes."""
        try:
            with job.isolate_errors():
                yield
            job.writer.flush()
        except Exception as error:
            self.record_error(f"job {job.context.job_id}", error)

    def record_error(self, subject: str, error: Exception) -> None:
        """Log `error`, unless it is the last one of `subject`."""
        description = redact_text(ascii(error))[:MAX_ERROR_LENGTH]
        if self.errors.get(subject) != description:
            self.errors[subject] = description
            logger.error("the controller cannot handle %s", subject, exc_info=error)


def isolate_handlers(cls: T) -> T:
    """Make `advance` and each `handle_*` method of `cls` a task of the instance's `isolation`."""

    def isolate_handler(handler: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(handler)
        def call_handler(self: Any, *arguments: object) -> Any:
            try:
                return handler(self, *arguments)
            except Exception as error:
                return self.isolation.record_error(f"a call of {handler.__name__}", error)

        return call_handler

    for name, handler in list(vars(cls).items()):
        if name == "advance" or name.startswith("handle_"):
            setattr(cls, name, isolate_handler(handler))
    return cls
