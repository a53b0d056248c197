"""The parts of DP-SGD behind `blockfed.torch.dp`."""
