"""Jobs that are hard for reduced precision, and the error of each matrix's gradient in them."""

import numpy as np
import torch
from msgspec.structs import replace

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule
from soapstone.jobs.resolve import resolve_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.mode import Mode
from tests.support import transformers_peer as peer
from tests.support.commands import write_job_file
from tests.support.jobs import FAMILY_CONFIGS, SPARSE_FAMILIES, generate_tokens
from tests.support.token_files import write_megatron

PAD_TOKEN_ID = 100
CASES = (
    "plain",
    "padding",
    "tied_padding",
    "few_targets",
    "mixture",
    "clipping",
    "large_scores",
    "large_logits",
)


def _build_config(family, case, layer_count):
    config = {"n_layer" if family == "gpt2" else "num_hidden_layers": layer_count}
    if family == "gpt2":
        config |= {"attn_pdrop": 0.0, "embd_pdrop": 0.0, "resid_pdrop": 0.0, "n_positions": 2048}
    if family in SPARSE_FAMILIES:
        # With all experts selected, rounding cannot decide a near-tie in a router differently.
        count_key = "num_local_experts" if family == "mixtral" else "num_experts"
        config |= {count_key: 3, "num_experts_per_tok": 3, "router_aux_loss_coef": 0.0}
    config["pad_token_id"] = PAD_TOKEN_ID if "padding" in case else None
    return config | ({"tie_word_embeddings": True} if case == "tied_padding" else {})


def _write_documents(path, length, count, is_padded=False):
    documents = generate_tokens(count * (length + 1), PAD_TOKEN_ID).reshape(count, -1)
    if is_padded:
        documents[::2, 0] = documents[::4, :3] = documents[:, 20] = PAD_TOKEN_ID
        documents[::3, 30:50] = PAD_TOKEN_ID  # These runs are longer than a sliding window.
    return write_megatron(path, list(documents))


def _write_large_scores(directory, config, has_large_logits):
    """Save a model in whose last layer one feature adds about 5,000 to the scores of each head.

    With `has_large_logits`, one feature of the head adds the same large term to all logits.
    """
    model = peer.create_peer_model(directory, config)
    head_count = config.get("num_attention_heads") or config["n_head"]
    parameters = dict(model.named_parameters())
    for suffix in ("c_attn.bias", "query_key_value.bias", "q_proj.bias", "k_proj.bias"):
        for bias in [item for name, item in parameters.items() if name.endswith(suffix)][-1:]:
            if suffix == "c_attn.bias":
                bias.data.view(3, head_count, -1)[:2, :, -1] = 150.0
            elif suffix == "query_key_value.bias":
                bias.data.view(head_count, 3, -1)[:, :2, -1] = 150.0
            else:
                bias.data.view(-1, config["hidden_size"] // head_count)[:, -1] = 150.0
    model.get_output_embeddings().weight.data[:, 0] += 60 * has_large_logits
    model.save_pretrained(directory)


def has_case(family, case):
    """Return whether `case` applies to `family`."""
    if case.startswith("large"):
        return family in ("gpt2", "gpt_neox", "qwen2")
    return "padding" not in case or family not in ("gpt2", "gpt_neox")


def resolve_case(directory, family, case, precision, layer_count=16, step_count=4):
    """Write and resolve the job of one of `CASES`."""
    directory.mkdir(parents=True, exist_ok=True)
    config = _build_config(family, case, layer_count)
    length = 2048 if case in ("few_targets", "mixture") else 64
    path = _write_documents(directory / "long.bin", length, 16, "padding" in case)
    data = {"paths": [path.name], "sequence_length": length, "packing": "document"}
    settings = {"steps": step_count, "optimizer": {"learning_rate": 3e-4, "schedule": "constant"}}
    batch_size = 2 if case == "few_targets" else 8
    if case == "few_targets":
        np.tile(np.arange(length + 1) > length - 2, 16).astype(np.uint8).tofile(f"{path}.loss")
    elif case == "mixture":
        _write_documents(directory / "short.bin", 4, 16)
        weights = {"long": 0.0, "short": 1.0}
        data["sources"] = [
            {"name": name, "paths": [f"{name}.bin"], "weight": weights[name]} for name in weights
        ]
        settings["phases"] = [{"start_step": step_count + 1, "weights": {"long": 1.0}}]
        settings["steps"] += 1
    elif case == "clipping":
        settings["optimizer"]["max_gradient_norm"] = 1e-5
    elif case.startswith("large"):
        config |= {"rope_theta": 1e12} if family == "qwen2" else {}
        _write_large_scores(
            directory / "initial", FAMILY_CONFIGS[family] | config, case == "large_logits"
        )
        settings["model"] = {"init_from": "initial"}
    training = {
        "global_batch_size": batch_size,
        "token_block": min(length, 512),
        "feature_block": 128,
        "precision": precision,
    }
    path = write_job_file(
        directory, family, config=config, data=data, training=training, **settings
    )
    if "model" in settings:
        path.write_text(path.read_text().replace('config = "config.json"', ""))
    if "sources" in data:
        path.write_text(path.read_text().replace('paths = ["long.bin"]', "", 1))
    return replace(resolve_job(path, reads_tokenizer=False), last_step=step_count)


def resolve_deep_job(directory, precision):
    """Write and resolve a job whose late query and key gradients nearly cancel in steps 6 to 20."""
    config = {
        "num_hidden_layers": 24,
        "hidden_size": 128,
        "intermediate_size": 256,
        "num_attention_heads": 4,
        "num_key_value_heads": 2,
        "head_dim": 32,
    }
    path = _write_documents(directory / "long.bin", 64, 400)
    path = write_job_file(
        directory,
        "qwen3",
        config=config,
        data={"paths": [path.name], "sequence_length": 64, "packing": "document"},
        training={"global_batch_size": 8, "token_block": 64, "precision": precision},
        steps=45,
        optimizer={"learning_rate": 1e-3, "schedule": "constant"},
    )
    return resolve_job(path, reads_tokenizer=False)


def convert_to_stored(job):
    """Return `job` as the fourth release resolved it."""
    return replace(job, gradient_version=2, float32_attention_layers=(), has_float32_head=False)


def _compute_peer_gradients(model, samples):
    """Return the gradient of the mean loss of the unmasked targets of `samples`, by name."""
    model.zero_grad()
    target_count = sum(sample.count_targets() for sample in samples)
    for sample in samples:
        tokens = torch.from_numpy(sample.tokens.astype(np.int64))
        logits = model(tokens[None, :-1], attention_mask=torch.ones(1, len(tokens) - 1)).logits
        losses = torch.nn.functional.cross_entropy(logits[0], tokens[1:], reduction="none")
        mask = slice(None) if sample.token_mask is None else sample.token_mask[1:].copy()
        (losses[mask].sum() / target_count).backward()
    return {name: item.grad for name, item in model.named_parameters() if item.ndim > 1}


def _clear_padding_gradient(_, inputs):
    """Drop the gradient of zero rows. It adds zero to each matrix, or NaN once it overflows."""
    (stream,) = inputs
    stream.register_hook(lambda gradient: gradient * stream.any(-1, keepdim=True))


def measure_errors(job, directory, thread_count=1, dtype=torch.float32):
    """Train `job`, and yield each step's relative errors against PyTorch, by matrix."""
    trainer = ReferenceTrainer(job, thread_count)
    model = peer.create_peer_model(directory / "peer", job.model.config)
    model.to(dtype)
    if job.model.config["model_type"] == "gemma3_text":
        for layer in model.model.layers:
            layer.input_layernorm.register_forward_pre_hook(_clear_padding_gradient)
    reader = JobReader(job, Mode.TRAINING)
    for step in range(1, job.last_step + 1):
        weights = [state.weights for state in trainer.states]
        tensors = peer.export_tensors(job, trainer.graph, weights, directory / "export")
        model.load_state_dict(tensors, strict=False)
        samples = reader.read_samples(SampleSchedule(job).get_step(step))
        expected = _compute_peer_gradients(model.eval(), samples)
        trainer.run_step(step)
        actual = peer.export_tensors(job, trainer.graph, trainer.gradients, directory / "export")
        yield {
            name: float((actual[name].double() - gradient).norm() / gradient.double().norm())
            for name, gradient in expected.items()
        }
