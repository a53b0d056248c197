"""Fine-tunes a pretrained encoder at 14 small sites, and compares it with pooled training."""
