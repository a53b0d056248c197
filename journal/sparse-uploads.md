# Sparse uploads were not built

A site with 1.1 GB needs 23 s for its ternary transfers at 50 Mbit/s. Keeping only the largest 3.1% of an upload's values, and 12.5% of a download's,
would take 6 s. The ratios below are calculated; no codec was built. The quality comes from simulations at 3615de7d, without tuning of the learning rate.

| Upload | Smaller by | Pathology AUC at round 40, against float32, three seeds | At round 120, one seed |
|---|---|---|---|
| float32 | 1 | 0.910, 0.898, 0.913 | 0.921 |
| Ternary | 15 | 0.000, -0.004, 0.000 | Not run |
| Top 3.1%, with a residual at the site | 117 | -0.010, -0.029, -0.018 | 0.920 |
| Top 3.1%, with enlarged magnitudes | 117 | -0.009, -0.003, -0.010 | 0.903 |

- **They hurt the rare block.** With a residual, the block of 14 sites learns about 20 rounds late. Without one, it stops short.
- **They expose single sites.** In a fine-tuning run with 14 sites, 79-82% of the positions that any site sent came from exactly one, against under 0.1% with ternary.
  A published step would show that site's sign and approximate magnitude, so K would no longer hold for each value.
- Masks cancel only at shared positions, so secure aggregation is incompatible. A size that depends on the values defeats `fixed_upload_size`.
