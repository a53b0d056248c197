# A new module passed for a killed job's newest step, and replaced the private blocks

**Found by** `python -m benchmarks.loop_faults DIRECTORY 300 7407`, run by a model: 509 violations, all lost private steps of one site.

**How it showed.** A job was killed with 19 unsaved steps. The next job's module had its initial zeros, and logged that "the module's newer values are kept". Its first save replaced all earlier private training.

**Cause.** A step's fingerprint hashes each tensor's wrapping 32-bit sum of its float32 bits. One unsaved step had 512 ones, and 512 × 0x3F800000 is 0 modulo 2³², like the sum of zeros. Release 0.4.0 has the same checksum.
A bfloat16 tensor leaves only 16 bits of that sum, so by reasoning a random collision is not negligible if it is the only private parameter.

**Fix.** A module with the first job's initial values never displaces saved training, whatever `private.steps` says. A true checkpoint whose checksum equals the initial one now loses its unsaved steps instead.

**Open.** A new random initialization can still collide, and so can an older checkpoint: an independent test, by a model, lost 516 steps that way. It computed the README's chances from 20,000 initializations of each size.
Only the first has an expected failure. A 64-bit sum would make that far rarer, but changes the stored fingerprints and the cost of every step; it was not tried.

**Cost.** One comparison with the saved tensors, only after such a match.

**Test.** `test_new_module_with_the_checksum_of_an_unsaved_step_loads_the_file`, whose second case is a strict expected failure.
