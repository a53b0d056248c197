"""Recover planted rare words from two versions of a federation, as any member could.

Three sites fine-tune all-MiniLM-L6-v2 for one round through a local cluster, with the draft
configuration. Each planted word occurs once, at one site. A word is recovered if it is among the
24 candidates with the highest scores. Prints one JSON object for each setting and seed.

Run: pip install transformers && python -m benchmarks.token_recovery SENTENCES.txt
"""

import argparse
import json
import random
import tempfile
from pathlib import Path

import torch

from blockfed import Client
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model

MODEL_NAME = "sentence-transformers/all-MiniLM-L6-v2"
TABLE_NAME = "bert.embeddings.word_embeddings.weight"
FIRST_LAYER_NAMES = [
    f"bert.encoder.layer.0.attention.self.{name}.weight" for name in ("query", "key", "value")
]
SITE_COUNT, PLANTED_COUNT, BATCH_SIZE, TIMEOUT_SECONDS = 3, 12, 16, 300
PLANTED_SENTENCE, PLANTED_POSITION = "patient {} was admitted", 2
# By name: whether the table trains, the threshold (None: the default), and the examples per site.
SETTINGS = {
    "trained table": (True, 0, 128),
    "constant table, no threshold": (False, 0, 16),
    "defaults, below the threshold": (False, None, 16),
    "defaults, at the threshold": (False, None, 1024),
}


def score_rows(table_step):
    return table_step.norm(dim=1)


def score_inputs(layer_step, candidate_inputs):
    """A linear layer's step lies near the span of its inputs. Score the share of each inside it."""
    _, singular_values, basis = torch.linalg.svd(layer_step.double())
    shares = torch.nn.functional.normalize(candidate_inputs.double() @ basis.T).square()
    return -(shares / singular_values.clamp(min=1e-12)).sum(1)


def count_recovered(scores, candidates, planted_tokens):
    """Tied scores, as from a step of zero, recover nothing."""
    cutoff = scores.topk(2 * len(planted_tokens) + 1).values[-1]
    return len(set(candidates[scores > cutoff].tolist()) & set(planted_tokens))


def run_round(cluster, model, site_directories, train_functions):
    """Return what a member that trained nothing sees: the difference of two versions."""
    with Client(
        cluster.enroll_site(f"observer-{cluster.operator.get_status().latest.number}")
    ) as client:
        old_tensors = client.fetch_version(timeout=TIMEOUT_SECONDS).tensors
        for directory, train_model in zip(site_directories, train_functions, strict=True):
            for training_round in join_federation(model, directory, timeout=TIMEOUT_SECONDS):
                assert training_round.submit({"report": train_model()})
                break
        cluster.close_round(TIMEOUT_SECONDS)
        new_tensors = client.fetch_version(timeout=TIMEOUT_SECONDS).tensors
    return {name: torch.tensor(new_tensors[name] - old_tensors[name]) for name in new_tensors}


def start_federation(model, directory, trained_table):
    """Return a cluster with the draft configuration, in which `trained_table` may train."""
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    write_initial_model(model, model_path, config_path)
    if trained_table:
        text = f'[model]\ntrained_tables = ["{trained_table}"]'
        config_path.write_text(config_path.read_text().replace("[model]", text))
    return LocalCluster(config_path, model_path, directory, replica_count=1, worker_count=1)


def enroll_sites(cluster, allowed_table):
    directories = [cluster.enroll_site(f"hospital-{index}") for index in range(SITE_COUNT)]
    for directory in directories if allowed_table else ():
        (directory / "policy.toml").write_text(f'allowed_lookup_tables = ["{allowed_table}"]')
    return directories


def set_threshold(cluster, threshold):
    change = SettingsChange(values={"rounds.min_table_examples": threshold})
    cluster.operator.call(CHANGE_SETTINGS, change, TIMEOUT_SECONDS)


def measure_setting(setting, seed, sentences, directory):
    from transformers import AutoModelForSequenceClassification, AutoTokenizer

    is_trained, threshold, example_count = SETTINGS[setting]
    rng = random.Random(seed)
    torch.manual_seed(seed)
    tokenizer = AutoTokenizer.from_pretrained(MODEL_NAME)
    model = AutoModelForSequenceClassification.from_pretrained(MODEL_NAME, num_labels=2)
    used_tokens = set().union(*tokenizer([*sentences, PLANTED_SENTENCE]).input_ids)
    words = {
        token: word
        for word, token in sorted(tokenizer.vocab.items())
        if token not in used_tokens and word.isascii() and word.isalpha() and len(word) > 4
    }
    candidates, planted_tokens = torch.tensor(list(words)), rng.sample(list(words), PLANTED_COUNT)
    with torch.no_grad():
        positions = torch.tensor([[PLANTED_POSITION]])
        inputs = model.eval().bert.embeddings(candidates[:, None], position_ids=positions)[:, 0]
    background = iter(rng.sample(sentences, SITE_COUNT * example_count))

    def create_train_function(site_index):
        texts = [PLANTED_SENTENCE.format(words[t]) for t in planted_tokens[site_index::SITE_COUNT]]
        texts += [next(background) for _ in range(example_count - len(texts))]
        rng.shuffle(texts)

        def train_model():
            optimizer = torch.optim.AdamW(model.train().parameters(), 5e-5, fused=True)
            for start in range(0, len(texts), BATCH_SIZE):
                batch = tokenizer(
                    texts[start : start + BATCH_SIZE],
                    padding=True,
                    truncation=True,
                    max_length=32,
                    return_tensors="pt",
                )
                optimizer.zero_grad()
                model(**batch, labels=torch.randint(2, (BATCH_SIZE,))).loss.backward()
                optimizer.step()
            return len(texts)

        return train_model

    trained_table = TABLE_NAME if is_trained else None
    with start_federation(model, directory, trained_table) as cluster:
        set_threshold(cluster, threshold)
        train_functions = [create_train_function(index) for index in range(SITE_COUNT)]
        steps = run_round(cluster, model, enroll_sites(cluster, trained_table), train_functions)
        hold_reason = cluster.operator.get_status().blocks["bert"].last_round.hold_reason
    layer_step = torch.cat([steps[name] for name in FIRST_LAYER_NAMES])
    layer_scores = score_inputs(layer_step, inputs) if layer_step.any() else torch.zeros(len(words))
    row_scores = score_rows(steps[TABLE_NAME][candidates])
    return {
        "setting": setting,
        "seed": seed,
        "candidate_count": len(candidates),
        "hold_reason": hold_reason,
        "recovered_from_table": count_recovered(row_scores, candidates, planted_tokens),
        "recovered_from_first_layer": count_recovered(layer_scores, candidates, planted_tokens),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sentences", type=Path, help="at least 3,072 lines of English text")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    arguments = parser.parse_args()
    sentences = arguments.sentences.read_text().splitlines()
    for seed in arguments.seeds:
        for setting in SETTINGS:
            with tempfile.TemporaryDirectory() as directory:
                result = measure_setting(setting, seed, sentences, Path(directory))
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
