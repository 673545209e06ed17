"""Transformers with torch.optim.AdamW: the independent check of the mathematics."""

import json
import math

import torch
import transformers

from soapstone.data.reader import SampleReader
from soapstone.models.export import write_model
from tests.support.sample_order import list_sample_ids

torch.set_num_threads(1)
transformers.logging.disable_progress_bar()


def create_peer_model(directory, config):
    """Return a model of the raw `config`, with no constant vector, so that every one matters."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "config.json").write_text(json.dumps(config))
    torch.manual_seed(0)
    parsed = transformers.AutoConfig.from_pretrained(directory)
    model = transformers.AutoModelForCausalLM.from_config(parsed, dtype=torch.float32)
    with torch.no_grad():
        for parameter in model.parameters():
            if parameter.ndim == 1:
                parameter += 0.02 * torch.randn_like(parameter)
    return model


def compute_peer_loss(model, samples, z_loss=0.0):
    """Return the mean loss over the targets of `samples`. Padding follows them and is ignored.

    `z_loss` and the balancing loss of a sparse model change only its gradient.
    """
    tokens = [torch.from_numpy(sample) for sample in samples]
    inputs = torch.nn.utils.rnn.pad_sequence([t[:-1] for t in tokens], batch_first=True)
    targets = torch.nn.utils.rnn.pad_sequence([t[1:] for t in tokens], True, padding_value=-100)
    logits = model(inputs, attention_mask=torch.ones_like(inputs)).logits
    loss = torch.nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten())
    if z_loss:
        penalty = z_loss * logits.logsumexp(-1)[targets >= 0].square().mean()
        loss = loss + (penalty - penalty.detach())
    if coefficient := getattr(model.config, "router_aux_loss_coef", 0):
        penalty = coefficient * compute_peer_balancing_loss(model, samples)
        loss = loss + (penalty - penalty.detach())
    return loss


def compute_peer_balancing_loss(model, samples):
    """Return the mean of Transformers' loss for each sample alone, weighted by its targets."""
    inputs = [torch.from_numpy(sample[None, :-1]) for sample in samples]
    losses = [ids.numel() * model(ids, output_router_logits=True).aux_loss for ids in inputs]
    return sum(losses) / sum(ids.numel() for ids in inputs)


def read_step_samples(job, step):
    """Return the tokens of each sample of `step`."""
    reader = SampleReader(job.data)
    sample_ids = list_sample_ids(job.seed, job.data.sample_count, job.get_positions(step))
    return [reader.read_tokens(index) for _, index in sample_ids]


def train_peer(model, job):
    """Train `model` at the job's constant learning rate; yield each (loss, gradient norm)."""
    settings = job.optimizer
    parameters = list(model.parameters())
    groups = [
        {"params": [p for p in parameters if p.ndim > 1], "weight_decay": settings.weight_decay},
        {"params": [p for p in parameters if p.ndim == 1], "weight_decay": 0.0},
    ]
    optimizer = torch.optim.AdamW(groups, settings.learning_rate, settings.betas, settings.epsilon)
    for step in range(1, job.last_step + 1):
        optimizer.zero_grad()
        loss = compute_peer_loss(model.train(), read_step_samples(job, step), job.z_loss)
        loss.backward()
        norm = torch.nn.utils.clip_grad_norm_(parameters, settings.max_gradient_norm)
        optimizer.step()
        yield loss.item(), norm.item()


def export_tensors(job, graph, arrays, directory):
    """Return the flat `arrays`, one for each chunk, as tensors under Transformers' names."""
    write_model(job, graph, lambda chunk: arrays[chunk.number], directory)
    model = load_model(directory)
    return {name: parameter.detach() for name, parameter in model.named_parameters()}


def load_model(directory):
    """Return the model in `directory`, of whose tensors none may be missing or unexpected."""
    model, report = transformers.AutoModelForCausalLM.from_pretrained(
        directory, output_loading_info=True
    )
    assert not any(report.values()), report
    return model


def compute_relative_error(actual, expected):
    """Return the L2 norm of the difference over that of `expected`, over all named tensors."""
    assert actual.keys() == expected.keys()
    difference = sum(((actual[n].double() - expected[n].double()) ** 2).sum() for n in expected)
    return math.sqrt(difference / sum((t.double() ** 2).sum() for t in expected.values()))
