"""Errors that name the parameter and sample of a step that no gradient scale makes finite."""

from collections.abc import Sequence

import numpy as np

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule, get_validation_sample
from soapstone.graph.batch import PassContext
from soapstone.graph.encoding import decode_values
from soapstone.graph.operator import Matrix, Pass
from soapstone.graph.tensor import Parameter
from soapstone.models.registry import parse_architecture
from soapstone.models.stored_tensors import list_stored_tensors
from soapstone.optimizer.scale import MIN_REFINED_HEADROOM, StepScale
from soapstone.spec.errors import GradientOverflowError
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics
from soapstone.spec.mode import Mode


class PassInspector:
    """Checks each pass of one computation of `step` at `scale`, as soon as it has ended."""

    def __init__(self, job: Job, step: int, scale: StepScale) -> None:
        self._job = job
        self._step = step
        self._scale = scale

    def check_pass(
        self,
        context: PassContext,
        work: Pass,
        tokens: range,
        reads: Sequence[Matrix],
        writes: Sequence[Matrix],
    ) -> None:
        """Raise GradientOverflowError if the result of `work` on `tokens` ends the step."""
        reads = list(map(decode_values, reads))
        writes = list(map(decode_values, writes))
        if self._scale.final_parameters is not None and work.accumulators:
            self._record_headroom(context, {shard.parameter for shard in work.accumulators}, reads)
        if work.weights and not work.is_gradient and not all(np.isfinite(w).all() for w in writes):
            name = _get_stored_name(self._job, work.weights[0].parameter)
            problem = f"the activations after parameter {name} are not finite"
            row = _find_largest_row(writes)
        elif context.has_non_finite_loss:
            problem = "the loss is not finite"
            row = _find_largest_row(reads)
        elif context.overflow and self._scale.is_final:
            names = [_get_stored_name(self._job, shard.parameter) for shard in work.accumulators]
            problem = (
                f"the gradient of parameter {' or '.join(names)} is not finite, or exceeds the "
                f"fixed-point limit at scale 2^{-self._scale.exponent},"
            )
            row = _find_largest_row(reads)
        else:
            return
        raise self._build_error(context, problem, context.batch.get_row(tokens.start) + row)

    def _record_headroom(
        self, context: PassContext, parameters: set[Parameter], reads: Sequence[Matrix]
    ) -> None:
        """Attribute the headroom of the last pass to `parameters`. Keep only a final overflow.

        Final parameters need finite `reads` too: a NaN may reach other elements in another plan.
        """
        if context.headroom_mask % (1 << MIN_REFINED_HEADROOM):
            context.large_parameters |= parameters
        kept = set(filter(self._scale.keeps_gradient, parameters))
        if kept and not all(np.isfinite(item).all() for item in reads):
            context.has_failed_refinement = True
        if not context.overflow or kept == parameters:
            context.headroom_mask = 0
        elif not self._scale.is_final:
            context.has_failed_refinement = True
            context.headroom_mask = 0

    def _build_error(self, context: PassContext, problem: str, row: int) -> GradientOverflowError:
        batch = context.batch
        message = (
            f"step {self._step}: {problem} for {self._describe_sample(context, row)}, at position "
            f"{batch.positions[row]} (token id {batch.inputs[row]}). "
            f"{_describe_skip(self._job, self._step)} If later steps fail too, training has "
            "diverged: resume from an earlier step with a lower optimizer.learning_rate"
        )
        first_token = batch.inputs[row - batch.document_positions[row]]
        if first_token == parse_architecture(self._job.model.config).padding_index:
            message += (
                f". The sample starts with pad_token_id = {first_token}, whose embedding starts at "
                "zero, so each norm amplifies its gradient: remove pad_token_id from the config"
            )
        return GradientOverflowError(message)

    def _describe_sample(self, context: PassContext, row: int) -> str:
        index = int(context.batch.sample_indices[row])
        if context.mode is Mode.TRAINING:
            schedule = SampleSchedule(self._job)
            sample = next(
                sample
                for sample in schedule.get_step(self._step)
                if (sample.epoch_key, sample.index) == (context.batch.epochs[row], index)
            )
            (label,) = schedule.list_labels([sample])
            name = f"sample {label[1]} of epoch {label[0]}"
            name += "".join(f" of source {source_name!r}" for source_name in label[2:])
        else:
            sample = get_validation_sample(int(context.batch.epochs[row]), index)
            name = f"validation sample {index}"
        url, offset = JobReader(self._job, context.mode).locate_sample(sample)
        return f"{name} (from token {offset} of {url})"


def build_update_error(
    job: Job, metrics: StepMetrics, parameter: Parameter
) -> GradientOverflowError:
    """Return the error for an update that made a weight or moment of `parameter` non-finite."""
    settings = job.optimizer
    return GradientOverflowError(
        f"step {metrics.step}: after the update, the weights or moments of parameter "
        f"{_get_stored_name(job, parameter)} are not finite. The gradient norm over all samples is "
        f"{metrics.gradient_norm:.3g}. Lower optimizer.learning_rate = {settings.learning_rate:g} "
        f"or weight_decay = {settings.weight_decay:g}, or clip with max_gradient_norm (now "
        f"{settings.max_gradient_norm:g}). {_describe_skip(job, metrics.step)}"
    )


def _describe_skip(job: Job, step: int) -> str:
    steps = ",".join(map(str, sorted({*job.skip_steps, step})))
    return (
        f"To continue without this step, pass --set 'training.skip_steps=[{steps}]' to "
        "`soapstone update`, `train` or `reference`."
    )


def _get_stored_name(job: Job, parameter: Parameter) -> str:
    """Return the name that Transformers gives `parameter`."""
    tensors = list_stored_tensors(parse_architecture(job.model.config))
    return next((t.name for t in tensors if parameter.name in t.parameters), parameter.name)


def _find_largest_row(matrices: Sequence[Matrix]) -> int:
    """Return the index of the first row with NaN, or else of that with the largest magnitude."""
    return int(np.max([np.abs(matrix).max(axis=1) for matrix in matrices], axis=0).argmax())
