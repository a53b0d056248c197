# The reported epsilon was too low at a very small delta

**Found by** an independent test of differential privacy, by a model, as a difference from `dp-accounting` that either side
could have caused. A third computation decided it: an FFT of the exponentially tilted loss, which has no cancellation in the tail.

| Noise 1; sample rate and steps | Delta | Tilted FFT | Reported |
|---|---|---|---|
| 0.01; 30,000 | 1e-5 | 11.838 | 11.849 |
| 0.01; 30,000 | 1e-10 | 16.966 | 16.969 |
| 0.01; 30,000 | 1e-11 | 17.819 | **17.787** |
| 0.01; 30,000 | 1e-12 | 18.634 | 21.728 |
| 0.002; 300,000 | 1e-10 | 9.881 | **9.852** |

**Cause.** Opacus's PRV accountant bounds its discretization, but not the rounding of its FFT. Both low rows correspond to an error
in delta of about 4e-17 for each step.

**Fix.** The accountant and the calibration get delta less ten times that error. If that is half of delta or more, both use the RDP
accountant, which works with logarithms. The allowance is measured, not proved. At delta 1e-5 and 30,000 steps, it is 1.3e-6 of delta.

**Test.** `test_epsilon_is_an_upper_bound_at_a_small_delta`.
