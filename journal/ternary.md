# Ternary transfers

## The criterion, fixed before any result

The task is `benchmarks/learning/ternary/language_model.py`: a transformer of 21.0M parameters, from scratch, at 14 sites, for 30 rounds
of 20 AdamW steps, with seeds 0, 1 and 2. A seed fixes the initial values, the batches and the absences. The learning rate was not tuned.

- *Seed noise* is the sample standard deviation `s` of float32's final held-out loss over the three seeds.
- For a format, `d` is its final loss minus float32's with the same seed.
- A format is *within seed noise* if the mean of `d` is at most `s`, and no `d` exceeds `2 s`.
- The study is valid only if float32's loss falls by more than `2 s` in the last five rounds, and if the control (uploads of the largest 3.1% of the
  values, with a residual; one seed) has `d > 2 s`.
- On the reference task, each seed's pathology AUC must be within 0.01 of float32's.
- A residual is *needed* if the format passes with it and fails without it.

## A fifth format, fixed after eight runs and before its own

With `s = 0.021`, the first differences were +0.033 to +0.035 with the server's residual, whether or not sites had one. So the four planned
formats will probably fail. One more gets the same test, with the same seeds and limits, and no other will: uploads without a residual whose scale is
enlarged by at most 1.5 (`ternary+gain`), and downloads with a residual. It must also pass on the reference task, and with Nesterov momentum of 0.5
on a small model, where an unbounded gain in both directions had failed.

## Results

| Upload / download | `d` for seeds 0, 1, 2 | Within seed noise |
|---|---|---|
| ternary / ternary | +0.101, +0.106, +0.095 | No |
| With the site's residual | +0.087, +0.085, +0.078 | No |
| With the server's | +0.033, +0.035, +0.023 | No |
| With both | +0.035, +0.032, +0.027 | No |
| **With the gain, and the server's residual** | -0.042, -0.040, -0.045 | Yes |
