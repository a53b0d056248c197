"""Random steps of `tests.control.study_model`. Run it from the repository's root, with seeds."""

import random
import sys
import tempfile
import traceback
from pathlib import Path

from tests.control.study_model import Study

ENCODINGS = [
    ("float32", "float32"),
    ("ternary", "ternary"),
    ("masked", "ternary"),
    ("int8", "int8"),
    ("bfloat16", "int4"),
    ("masked", "float32"),
    ("int4", "ternary"),
]
STEP_WEIGHTS = {
    "set_hyperparameter": 2,
    "submit_updates": 7,
    "fetch_stale_base": 3,
    "submit_stale_update": 3,
    "close_round": 3,
    "finish_study": 3,
    "resume_study": 4,
    "restart_leader": 1,
    "void_round": 2,
    "extend_model": 2,
    "roll_back": 1.5,
    "restore_backup": 1,
    "evaluate_version": 2,
}

for seed in map(int, sys.argv[1:]):
    generator, steps, encodings = random.Random(seed), [], ENCODINGS[seed % len(ENCODINGS)]
    with (
        tempfile.TemporaryDirectory() as path,
        Study(Path(path), *encodings, generator.choice([1, 3])) as study,
    ):
        try:
            for name in generator.choices(list(STEP_WEIGHTS), STEP_WEIGHTS.values(), k=50):
                arguments = [generator.choice([2, 3])] if name == "submit_updates" else []
                if name in ("roll_back", "evaluate_version"):
                    arguments = [generator.choice(list(study.versions))]
                if name != "extend_model" or not study.is_masked:
                    steps.append(f"{name}{arguments or ''}")
                    getattr(study, name)(*arguments)
            study.check_version()
            print(seed, encodings, "passed at version", study.number, flush=True)
        except BaseException:
            print(seed, encodings, "failed after", *steps, traceback.format_exc(3), flush=True)
