"""What the workers of one job are doing."""

from dataclasses import dataclass

from soapstone.controller.job.adoption import Adoption
from soapstone.controller.job.phases import JobPhase
from soapstone.controller.job.run import Run


@dataclass
class Execution:
    """The state of a `JobMachine` that its components read. Only the machine changes it."""

    phase: JobPhase
    # The started workers. They exist in the phases `LOADING` and `RUNNING`.
    run: Run | None = None
    # The takeover of the previous controller's workers. It ends with their first commit.
    adoption: Adoption | None = None

    @property
    def is_active(self) -> bool:
        """Whether the job should train."""
        return self.phase not in (JobPhase.HELD, JobPhase.ENDED)
