"""Builds variants of the lossless decoder, and times them alternately. Needs AVX-512 with VBMI2.

Run it from the repository's root, at commit 054de0b. See ../one-decoding.md.
"""

import importlib.util
import shutil
import statistics
import subprocess
import sysconfig
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

from blockfed.transport.runtime import tune_process

VALUE_COUNT = 1 << 19
ROW_LOOP = "    FOR_EACH_ROW(row) {\n        __builtin_prefetch((const void *)((uintptr_t)cursor"
EARLY_LOADS = """#if WIDTH == 16
    Words loaded[8], row_widths[8], row_counts[8];
    __mmask16 masks[8];
    FOR_EACH_ROW(row) {
        row_widths[row] = COPY_BYTE(formats[row % 2][0].widths, row / 2, LOW_BYTE);
        row_counts[row] = counts[0], counts[0] -= row_widths[row];
        masks[row] = _mm512_movepi32_mask((__m512i)counts[0]), counts[0] &= 31;
        loaded[row] = (Words)_mm512_loadu_si512(cursor);
        cursor += 4 * (size_t)_mm_popcnt_u64(masks[row]);
        __asm__ volatile("" : "+v"(loaded[row]));
    }
#endif
"""
ROW_START = "            Words widths = COPY_BYTE(format.widths"
LOADED_ROW = """#if WIDTH == 16
    Words widths = row_widths[row], words =
        (Words)_mm512_mask_expand_epi32((__m512i)last_words[v], masks[row], (__m512i)loaded[row]);
    Words bits = SHIFT_LEFT(last_words[v], 32 - row_counts[row]) | words >> row_counts[row];
    last_words[v] = words;
#else
"""
SHIFTS = "SHIFT_LEFT(last_words[v], 32 - counts[v]) | words >> counts[v];"
FUNNEL = "(Words)_mm512_shrdv_epi32((__m512i)words, (__m512i)last_words[v], (__m512i)counts[v]);"
PRAGMA = '#pragma GCC optimize("schedule-insns", "sched-pressure")\n'
VARIANTS = {
    "unchanged": {},
    "funnel shift": {
        SHIFTS: f"\n#if WIDTH == 16\n{FUNNEL}\n#else\n{SHIFTS}\n#endif",
        "avx512dq,popcnt": "avx512dq,avx512vbmi2,popcnt",
    },
    "early loads": {
        ROW_LOOP: EARLY_LOADS + ROW_LOOP + " + 40 * row",
        ROW_START: LOADED_ROW + ROW_START,
        "remaining & 31;\n": "remaining & 31;\n#endif\n",
    },
    "scheduling": {"#if __BYTE_ORDER__": PRAGMA + "#if __BYTE_ORDER__"},
    "large tile": {"TILE_GROUPS = 32": "TILE_GROUPS = 64"},
    "no expansion": {"_mm512_mask_expand_epi32(last": "_mm512_mask_mov_epi32(last"},
}


def build_module(replacements, directory):
    shutil.copytree("src/blockfed/codec", directory)
    for old, new in replacements.items():
        (path,) = (p for p in directory.glob("_lossless*.[ch]") if old in p.read_text())
        path.write_text(path.read_text().replace(old, new))
    command = ["gcc", "-O3", "-ffp-contract=off", "-shared", "-fPIC", "_lossless.c", "-ovariant.so"]
    subprocess.check_call([*command, "-I", sysconfig.get_paths()["include"]], cwd=directory)
    spec = importlib.util.spec_from_file_location("_lossless", directory / "variant.so")
    return importlib.util.module_from_spec(spec)


def main():
    tune_process()
    with tempfile.TemporaryDirectory() as root:
        modules = {name: build_module(edits, Path(root, name)) for name, edits in VARIANTS.items()}
    weights, noise = np.random.default_rng(0).standard_normal((2, VALUE_COUNT), np.float32)
    values = 0.04 * weights + 3e-4 * noise - 0.04 * weights
    content = modules["unchanged"].encode(values.data.cast("B"))
    terms, seconds = [(np.array(content).data, 1.5) for _ in range(100)], defaultdict(list)
    for _ in range(40):
        for name, module in modules.items():
            terms, started_at = terms[25:] + terms[:25], time.thread_time()
            module.fold(values, None, tuple(terms[:25]), True)
            seconds[name, "fold with norms"].append((folded_at := time.thread_time()) - started_at)
            for _ in range(25):
                module.compute_squared_norm(content, VALUE_COUNT)
            seconds[name, "norm"].append(time.thread_time() - folded_at)
    for (name, operation), samples in seconds.items():
        print(f"{name}, {operation}: {statistics.median(samples) / 25e-6:.0f} us")


if __name__ == "__main__":
    main()
