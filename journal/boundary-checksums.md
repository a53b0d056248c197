# Checksums at each step boundary

An [interrupted exit](step-boundaries.md) must prove that the parameters equal those of the last `finish_step`. It cannot know
which step is the last, so every step pays. The targets were no device synchronization, a number of operations that does not
depend on the tensor count, no second model in device memory, and 95% of a CPU loop's bare step rate.

## Options

`alternatives/boundary_checksums.py cpu WIDTH LAYER_COUNT`, median CPU milliseconds of 15 calls, on one core of a busy AMD EPYC:

| Option | 3.6M parameters, 96 tensors | 605M, 576 tensors | Missed edits | Operations |
|---|---|---|---|---|
| 32-bit sum of each tensor | 1.35 | 263 | Halving, negation, swapped rows | By tensor |
| 64-bit sum of each tensor | 0.67 | 188 | Swapped rows | By tensor |
| `_foreach_norm` | 0.64 | 234 | Negation, swapped rows, one bit | 1 |
| 256 elements of each tensor | 0.02 | 0.3 | Any edit of other elements | 1 |
| One `cat` and a sum | 2.54 | 2,494 | Swapped rows | 2, with a whole copy |
| **16 `cat`s, each summed in 1,021 columns: accelerators** | 2.14 | 2,567 | None | 32 for each dtype |
| **XXH3 of each tensor's memory: CPU** | 0.67 | 148 | None | 0 |

The first plan was the 64-bit sum. Any plain sum ignores order, so the accelerator's path sums a prime number of columns in
the same single reduction. Its views are cached by address, and its temporary is a sixteenth of the parameters. On a CPU that
path was 17 times slower at 605M, and XXH3 is the fastest of the complete reads, at 16 to 21 GB/s.

Rejected without timing:

- **Version counters**, alone or with samples. An edit through `.data`, as in PEFT's merge, does not count, and an exact undoing does.
- **A background thread.** It may read an edit that follows the boundary, and so certify it.
- **A custom kernel with a table of addresses** would read each byte once in one launch, but needs a compiler at each site and a GPU to test it.

Buffers are copied, by one `_foreach_copy_` for each dtype, because an unfinished forward pass changes statistics. Integer
buffers of over 65,536 elements get a checksum instead: they hold packed weights, whose copy would be a second model.

`test_device_operations_do_not_depend_on_the_tensor_count` finds the same 34 operations, besides views, for 8 and 2,048 parameters
on the meta device, where any read by the host raises. CUDA's `cat` and `_foreach_copy_` split a long list into several launches, so
the launch count can still grow slowly. **Nothing was measured on a GPU;** the script does that with `cuda`.

## The step rate misses its target with small batches

`python -m benchmarks.step_overhead 384 150 BATCH_SIZE`, three pairs each, at a load average of about 30 on 32 cores:

| Code | Batch size | Bare step | Share of the bare step rate |
|---|---|---|---|
| 0.3.1 | 64 | 44-51 ms | 94.7, 94.7, 95.0% |
| With checksums | 64 | 51-52 ms | **89.3, 89.7, 89.9%** |
| With checksums | 256 | 123-140 ms | 95.8, 96.7, 97.2% |

Median parts of one step of 37.9 ms, with 64 examples: the optimizer hooks, mostly the check for stale weights, 1.69 ms; the
hashes 1.08 ms; listing the module's tensors 0.36 ms; checking the signal handlers 0.14 ms, when it ran twice. The hooks alone use the 5%, and
one pass over the parameters takes 3% of such a step, so no complete checksum can meet the target there. Samples would come close, at the
price of sending sparse temporary edits. A cached list of tensors could gain 1% at most, and must notice every replaced
parameter and submodule. Neither was adopted.
